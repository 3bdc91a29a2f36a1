import asyncio
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

from tenbridge.encoder.process import ProcessEncoder
from tenbridge.node.maintenance.health import WRITE_STALL_CHECK_COUNT, Impairment, NodeHealth
from tests.encoder.test_process import model_path  # noqa: F401
from tests.support import wait_until


def test_paused_encoder_process_is_stalled_only_while_it_has_a_call(model_path):  # noqa: F811
    encoder, tasks = ProcessEncoder(model_path), Mock()
    shards = Mock(replicas={}, record=Mock(models=[Mock(sha256="digest")]))
    health = NodeHealth(shards, Mock(encoders={"digest": encoder}), Mock(problem=None), Mock(), tasks)
    count_waits = tasks.run_periodically.call_args.args[0]

    def is_stalled():
        for _ in range(WRITE_STALL_CHECK_COUNT):
            asyncio.run(count_waits())
        return Impairment.ENCODER_STALLED in health.assess_node()

    with ThreadPoolExecutor() as executor:
        os.kill(encoder.pid, signal.SIGSTOP)
        try:
            assert not is_stalled()
            executor.submit(encoder.encode_documents, ["mule"])
            wait_until(is_stalled)
        finally:
            os.kill(encoder.pid, signal.SIGCONT)
    assert not is_stalled()
