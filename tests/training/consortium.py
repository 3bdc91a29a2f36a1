"""The round driver and the sites' training services in one process, over real TLS connections."""

import asyncio
import contextlib
import random
import string

import msgspec

from tenbridge.cluster.ports import PortReservation
from tenbridge.config import (
    OPERATOR,
    Consortium,
    CoordinatorEntry,
    NodeConfig,
    NodeEntry,
    ProcessConfig,
    Settings,
    SiteEntry,
)
from tenbridge.coordinator.round_driver import execute_round
from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.node.builds.training import TrainingService
from tenbridge.node.state.models import NodeModels
from tenbridge.protocol.policy import TrainingSettings
from tenbridge.protocol.versions import READ_COORDINATOR_MODEL, Manifest, ModelReference
from tenbridge.security.certificates import encode_certificate, encode_private_key, generate_private_key
from tenbridge.storage.models import ModelStore
from tenbridge.training.jobs import TrainingJob, run_training_job
from tenbridge.training.release_gate import RoundPlan
from tenbridge.training.samples import SiteSample
from tenbridge.transport.network import Network
from tests.training.support import SITES, get_authority, get_authority_pem

# The payload of the weights spans three transfer chunks.
BUCKET_COUNT, DIMENSION = 4096, 64


def create_sample(seed, pair_count=30):
    """Each query is an excerpt of its document."""
    generator = random.Random(seed)
    words = ["".join(generator.choices(string.ascii_lowercase, k=6)) for _ in range(500)]
    documents = [generator.sample(words, 8) for _ in range(pair_count)]
    pairs = [(" ".join(document[:3]), " ".join(document)) for document in documents]
    return SiteSample(pairs, [document for _, document in pairs])


class LocalNode:
    """Stands in for a node's training policy, sampler and worker."""

    def __init__(self, config, consortium, sample):
        self.config = config
        self.sample = sample
        self.job_types = []
        self.job_hook = None
        self._consortium = consortium

    async def start(self):
        self.network = Network(self.config, self._consortium)
        self.models = NodeModels(self.network, self._consortium, self.config.data_directory / "models")
        TrainingService(self.network, self.config, self._consortium, self, self, self, self.models)
        await self.network.listen(self.config.listen_address)

    async def read_settings(self):
        return TrainingSettings(self.config.train, self.config.excluded_terms)

    async def collect_pairs(self, limit):
        return self.sample.pairs[:limit], self.sample.negative_pairs[:limit]

    async def collect_texts(self, limit):
        return self.sample.texts[:limit]

    async def run(self, job, result_type):
        self.job_types.append(type(job))
        if self.job_hook is not None:
            await self.job_hook(job)
        job = msgspec.msgpack.decode(msgspec.msgpack.encode(job), type=TrainingJob)
        result = await asyncio.to_thread(run_training_job, job)
        return msgspec.msgpack.decode(msgspec.msgpack.encode(result), type=result_type)


class LocalConsortium:
    """`nodes[site_index][node_index]` is a `LocalNode`."""

    def __init__(self, directory, ports, site_count, node_count, settings):
        addresses = (f"127.0.0.1:{port}" for port in ports)
        self._directory = directory
        self._coordinator = CoordinatorEntry(name="coordinator", address=next(addresses), url="")
        sites = tuple(
            SiteEntry(
                name=site,
                ca_certificate=get_authority_pem(site),
                shard_count=1,
                nodes=tuple(
                    NodeEntry(name=f"{site}-node-{index}", address=next(addresses), shards=(0,))
                    for index in range(node_count)
                ),
            )
            for site in SITES[:site_count]
        )
        self.consortium = Consortium(
            ca_certificate=get_authority_pem(OPERATOR),
            signing_public_key="",
            coordinators=(self._coordinator,),
            sites=sites,
            settings=settings,
        )
        self.nodes = [
            [self._create_node(site.name, node, create_sample(index)) for node in site.nodes]
            for index, site in enumerate(sites)
        ]
        self.network = Network(
            ProcessConfig(**self._create_credentials(OPERATOR, "coordinator", "coordinator")), self.consortium
        )
        self.models = ModelStore(directory / "coordinator-models")
        self.base = create_hashed_encoder(BUCKET_COUNT, DIMENSION)
        reference = ModelReference(1, self.models.add(self.base.serialize()), DIMENSION)
        self.base_manifest = self.reference_manifest = Manifest(
            model=reference, encoder=self.base.configuration
        )
        self.recorded_phases = []

    async def start(self):
        self.network.register(READ_COORDINATOR_MODEL, self.models.read_chunk)
        await self.network.listen(self._coordinator.address)
        for node in self.list_nodes():
            await node.start()

    def list_nodes(self):
        return [node for site_nodes in self.nodes for node in site_nodes]

    def list_round_files(self):
        return list(self._directory.glob("*/training/*"))

    async def run_round(
        self, round_number=1, phase_hook=None, step_scale=1.0, splits_by_query=False, origin=None
    ):
        async def record_phase(name, timeout_s):
            self.recorded_phases.append(name)
            if phase_hook is not None:
                await phase_hook(name)

        return await execute_round(
            round_number=round_number,
            plan=RoundPlan(self.base_manifest, self.reference_manifest, step_scale, splits_by_query, origin),
            members=[site.name for site in self.consortium.sites],
            network=self.network,
            models=self.models,
            settings=self.consortium.settings,
            record_phase=record_phase,
            running_sums=[],
        )

    def _create_node(self, site, entry, sample):
        credentials = self._create_credentials(site, "node", entry.name)
        return LocalNode(
            NodeConfig(**credentials, site=site, listen_address=entry.address), self.consortium, sample
        )

    def _create_credentials(self, organisation, role, name):
        key = generate_private_key()
        certificate = get_authority(organisation).issue_certificate(
            key.public_key(), role=role, name=name, hosts=["127.0.0.1"]
        )
        certificate_file, key_file = self._directory / f"{name}.crt", self._directory / f"{name}.key"
        certificate_file.write_bytes(encode_certificate(certificate))
        key_file.write_bytes(encode_private_key(key))
        return {
            "name": name,
            "consortium_file": self._directory / "consortium.toml",
            "certificate_file": certificate_file,
            "key_file": key_file,
            "data_directory": self._directory / name,
        }


@contextlib.asynccontextmanager
async def start_consortium(directory, site_count, node_count=1, **settings):
    with PortReservation() as reservation:
        ports = reservation.allocate_ports(1 + site_count * node_count)
        consortium = LocalConsortium(directory, ports, site_count, node_count, Settings(**settings))
        await consortium.start()
        try:
            yield consortium
        finally:
            for member in (consortium, *consortium.list_nodes()):
                member.network.close()
            await asyncio.sleep(0.01)
