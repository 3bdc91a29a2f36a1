"""Patches the server processes of a test cluster, so that the product needs no test switches.

Python imports this module at start-up when its directory is on PYTHONPATH; see `support.apply_patches`.
"""

import errno
import os
import random
import shutil
import sys
import time
from functools import partial
from pathlib import Path


def disable_deduplication():
    from tenbridge.storage.document_store import DocumentStore

    DocumentStore.read_result = lambda self, key_epoch, key: None


def shorten_key_epochs():
    """Idempotency keys expire within a second."""
    from tenbridge.node.state import write_keys

    write_keys.KEY_LIFETIME_S = 0.3


def embed_locally():
    """A node embeds a small new version itself, also without searches and when it lags behind its peers."""
    if "tenbridge.node" in sys.orig_argv:
        from tenbridge.node.builds import local_backfill

        local_backfill.MIN_SEARCH_RATE = local_backfill.MIN_DONE_SHARE = 0
        local_backfill.JOB_ROWS = 100
        local_backfill.MAX_WAITING_SHARE = float("inf")


def share_backfills():
    """No node embeds a new version itself, however recently it has served searches."""
    if "tenbridge.node" in sys.orig_argv:
        from tenbridge.node.builds import local_backfill

        local_backfill.MIN_SEARCH_RATE = float("inf")


def hold_vector_writes():
    """A worker writes no vectors while its node has a file `hold-vectors`, and creates `vectors-held`."""
    if "tenbridge.node.worker.main" in sys.orig_argv:
        from tenbridge.node.worker import stored_rows

        write_vectors = stored_rows.write_uncommitted_vectors

        def write_when_released(path, rows, vectors):
            while (path.parents[2] / "hold-vectors").exists():
                (path.parents[2] / "vectors-held").touch()
                # The node reports a worker that uses no CPU time as stalled.
                sum(range(20_000))
                time.sleep(0.01)
            return write_vectors(path, rows, vectors)

        stored_rows.write_uncommitted_vectors = write_when_released


def delay_parent_scan():
    """Listing a shard's legacy chunks outlasts one attempt to end its recovery, as with millions of them."""
    from tenbridge.node.documents import restore, revived_chunks

    scan_parent_ids = revived_chunks.scan_parent_ids

    def scan_slowly(snapshot):
        time.sleep(restore.CALL_TIMEOUT_S + 1)
        yield from scan_parent_ids(snapshot)

    revived_chunks.scan_parent_ids = scan_slowly


def pause_policy_copies():
    """A gateway offers no copy of the policy while its data directory has a file named `pause-copies`."""
    from tenbridge.gateway.witnesses import PolicyWitness

    update_copy = PolicyWitness._update_copy

    async def update_unless_paused(self):
        if not self._file.path.with_name("pause-copies").exists():
            await update_copy(self)

    PolicyWitness._update_copy = update_unless_paused


def retain_readers():
    """Keep every reader alive, as a reference cycle does until it is collected."""
    from tenbridge.storage.document_store import DocumentStore

    open_reader, readers = DocumentStore.open_reader, []

    def open_retained_reader(self):
        readers.append(reader := open_reader(self))
        return reader

    DocumentStore.open_reader = open_retained_reader


def hold_erasure_pass():
    """A node starts no pass while its data directory holds a file named `hold-erasure`."""
    from tenbridge.node.maintenance.erasure_pass import Eraser

    run_pass = Eraser.run_pass

    async def run_held_pass(self, *arguments):
        await self._wait_for_removal("the test", [self._directory / "hold-erasure"])
        return await run_pass(self, *arguments)

    Eraser.run_pass = run_held_pass


def hold_word_selection():
    """A node takes the sample of a round, and never finishes that step."""
    import asyncio

    from tenbridge.node.builds.training import TrainingService

    write_sample = TrainingService._write_sample

    async def write_sample_and_wait(self, active):
        await write_sample(self, active)
        await asyncio.Event().wait()

    TrainingService._write_sample = write_sample_and_wait


def backdate_watch_events():
    """Events are dated 100 days back, and expire only after a restart without this patch."""
    from tenbridge.node.watches import registry
    from tenbridge.storage import watches

    watches.EVENT_RETENTION_S += 100 * 86_400
    command_type = registry.UpdateLaneCommand
    registry.UpdateLaneCommand = lambda update, now: command_type(update, now - 100 * 86_400)


def shorten_catch_up():
    """A leader retains its log for a silent follower for one second only."""
    from tenbridge.replication.settings import Timing

    Timing.catch_up_timeout_s = property(lambda self: 1.0, lambda self, value: None)


def shorten_log():
    """Flush the database and truncate the log after kilobytes, so that a small shard needs snapshots."""
    from tenbridge.replication import host

    host.LogLimits = partial(host.LogLimits, checkpoint_bytes=16_384, segment_bytes=16_384)


def simulate_disk_faults():
    """An fsync under `DIR` waits while `DIR.hang-fsync` exists, and fails if `DIR.fail-fsync` does.

    `DIR.delay-fsync` delays it by one millisecond per byte of that file.
    """

    def sync_file(sync, file):
        descriptor = file if isinstance(file, int) else file.fileno()
        directories = Path(f"/proc/self/fd/{descriptor}").readlink().parents
        while any(Path(f"{directory}.hang-fsync").exists() for directory in directories):
            time.sleep(0.1)
        if any(Path(f"{directory}.fail-fsync").exists() for directory in directories):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        for directory in directories:
            if (delay_path := Path(f"{directory}.delay-fsync")).exists():
                time.sleep(delay_path.stat().st_size / 1000)
        sync(file)

    os.fsync, os.fdatasync = partial(sync_file, os.fsync), partial(sync_file, os.fdatasync)


def skip_requested_flushes():
    """A killed node leaves the database of one that crashed before a requested flush ended."""
    from tenbridge.replication.storage import ReplicaStorage

    ReplicaStorage.request_flush = lambda self: None


def simulate_fast_disk():
    """No fsync waits for a busy machine's disk. A killed process's writes stay in the page cache."""
    os.fsync = os.fdatasync = lambda file: None


def delay_scans():
    """Every scan takes 6 s longer."""
    from tenbridge.terms.scan import ShardScan

    find_hits = ShardScan.find_hits

    def find_hits_slowly(self, batch):
        for _ in range(60):
            time.sleep(0.1)
            yield
        return (yield from find_hits(self, batch))

    ShardScan.find_hits = find_hits_slowly
    ShardScan.limit_time = lambda *_: None


def hold_scans():
    """A scan creates `scan-held`, and waits while its node has a file `hold-scans`. A stop waits too."""
    if "tenbridge.node" in sys.orig_argv:
        from tenbridge.config import NodeConfig, load_config
        from tenbridge.node.maintenance import restarts
        from tenbridge.terms.scan import ShardScan

        find_hits, directory = (
            ShardScan.find_hits,
            load_config(Path(sys.orig_argv[-1]), NodeConfig).data_directory,
        )

        def find_hits_when_released(self, batch):
            while (directory / "hold-scans").exists():
                (directory / "scan-held").touch()
                time.sleep(0.01)
                yield
            return (yield from find_hits(self, batch))

        ShardScan.find_hits = find_hits_when_released
        ShardScan.limit_time = lambda *_: None
        restarts.DRAIN_TIMEOUT_S = 120


def keep_leftover_shards():
    """No leader confirms the removal of a moved shard."""
    import asyncio

    from tenbridge.node.maintenance.hosting import ShardHosting

    ShardHosting._delete_leftover_shards = lambda self: asyncio.sleep(0)


def simulate_low_disk():
    """A directory that holds a file named `low-disk` reports one free megabyte."""
    read_disk_usage = shutil.disk_usage

    def read_reduced_disk_usage(path):
        usage = read_disk_usage(path)
        return usage._replace(free=1 << 20) if Path(path, "low-disk").exists() else usage

    shutil.disk_usage = read_reduced_disk_usage


def simulate_unreachable_peers():
    """A process cannot call the peer NAME while its data directory holds a file named `unreachable-NAME`."""
    from tenbridge.transport.network import Network
    from tenbridge.transport.peer import Channel, ClientConnection

    initialize, open_connection = Network.__init__, Channel._open_connection
    send_frame, directories = ClientConnection.send_frame, set()

    def is_unreachable(peer):
        return any(Path(directory, f"unreachable-{peer.name}").exists() for directory in directories)

    def record_directory(self, config, *arguments, **options):
        directories.add(config.data_directory)
        initialize(self, config, *arguments, **options)

    async def open_or_refuse_connection(self):
        if is_unreachable(self.peer):
            raise ConnectionRefusedError
        return await open_connection(self)

    def send_frame_or_close(self, header, body):
        if is_unreachable(self._peer):
            self.close()
        else:
            send_frame(self, header, body)

    Network.__init__, Channel._open_connection = record_directory, open_or_refuse_connection
    ClientConnection.send_frame = send_frame_or_close


def simulate_slow_embedding():
    """A put embeds 20,000 characters per second, about the rate of a small transformer, and has 10 s."""
    from tenbridge.gateway.writes import writer
    from tenbridge.node.documents import service

    writer.BULK_WRITE_TIMEOUT_S = writer.WRITE_TIMEOUT_S
    embed_texts = service._embed_texts

    def embed_texts_slowly(encoders, texts):
        time.sleep(sum(map(len, texts)) / 20_000)
        return embed_texts(encoders, texts)

    service._embed_texts = embed_texts_slowly


def add_next_wire_version():
    from tenbridge.transport import frames

    frames.WIRE_VERSIONS = {"tenbridge/99": 99} | frames.WIRE_VERSIONS


def keep_only_next_wire_version():
    from tenbridge.transport import frames

    frames.WIRE_VERSIONS = {"tenbridge/99": 99}


def advance_wall_clock():
    """`time.time` is one hour ahead."""
    read_time = time.time
    time.time = lambda: read_time() + 3_600


def advance_wall_clock_by_months():
    """`time.time` is 100 days ahead."""
    read_time = time.time
    time.time = lambda: read_time() + 100 * 86_400


def skew_node_wall_clock():
    """At each start of a node, `time.time` is wrong by up to an hour."""
    if "tenbridge.node" in sys.orig_argv:
        read_time, offset_s = time.time, random.uniform(-3_600, 3_600)
        time.time = lambda: read_time() + offset_s


def fail_watch_scans():
    """The node's shards cannot be scanned for watches, but serve searches."""
    from tenbridge.errors import UnavailableError
    from tenbridge.node.watches.scans import WatchScanService

    async def refuse_scan(*arguments):
        raise UnavailableError("the shard is down")

    WatchScanService._scan_shard = refuse_scan


def set_back_wall_clock():
    """`time.time` is one hour behind."""
    read_time = time.time
    time.time = lambda: read_time() - 3_600


def delay_shard_count_check():
    """The first comparison of a gateway's shard count with its nodes' takes an hour."""
    import asyncio

    from tenbridge.gateway.shard_count import ShardCountGuard

    ShardCountGuard._read_shard_count = lambda *arguments: asyncio.sleep(3_600)


for patch_name in os.environ.get("TEST_PATCHES", "").split():
    globals()[patch_name]()
