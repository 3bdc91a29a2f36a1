"""Rounds, rollbacks and uploads, and the requests that observe them."""

import hashlib

import numpy as np
import safetensors.numpy
from safetensors import safe_open

ACTION_INTERVAL_S = 5


class ModelWorkload:
    def __init__(self, client, generator):
        self._client = client
        self._generator = generator
        self._unfinished_rounds = set()
        self.round_numbers = set()
        self.digests = {}

    def list_steps(self):
        """Return (mean interval in seconds, coroutine function, arguments) for each concurrent client."""
        steps = [
            (ACTION_INTERVAL_S, self.change_model, ()),
            (1, self.list_models, ()),
            (0.5, self.poll_rounds, ()),
            (2, self.download_random_version, ()),
        ]
        urls = self._client.cluster.coordinator.urls
        return steps + [(0.4, self._client.get_coordinator_status, (url, 2)) for url in urls]

    async def change_model(self):
        actions = [self.start_round, self.start_rollback, self.upload_model]
        (action,) = self._generator.choices(actions, [7, 2, 1])
        await action()

    async def start_round(self):
        record = await self._client.call_coordinator("start_round", "POST", "/v1/rounds")
        if record.status == 202:
            self.round_numbers.add(record.response["round"])
            self._unfinished_rounds.add(record.response["round"])
        return record

    async def start_rollback(self):
        request = {"version": self._generator.choice(list(self.digests)[-4:] + list(self.digests)[:1])}
        await self._client.call_coordinator("rollback", "POST", "/v1/rollbacks", request, json=request)

    async def upload_model(self):
        """Publish version 1 with permuted table rows, whose scores are unrelated to any other version's."""
        path = self._client.recorder.weights_directory / self.digests[1]
        with safe_open(path, "numpy") as file:
            metadata = file.metadata()
        permute = np.random.default_rng(self._generator.getrandbits(32)).permutation
        tensors = safetensors.numpy.load_file(path)
        tensors = {name: permute(array) if array.ndim == 2 else array for name, array in tensors.items()}
        body = safetensors.numpy.save(tensors, metadata)
        request = {"sha256": hashlib.sha256(body).hexdigest()}
        await self._client.call_coordinator("upload", "POST", "/v1/models", request, data=body)

    async def list_models(self):
        """List the models and download the new ones. Return whether all of that succeeded."""
        record = await self._client.call_coordinator("models", "GET", "/v1/models")
        if record.status != 200:
            return False
        for model in record.response["models"]:
            is_new = model["state"] != "rejected" and model["version"] not in self.digests
            if is_new and not await self.download_version(model["version"]):
                return False
        return True

    async def download_version(self, version):
        path = f"/v1/models/{version}/weights"
        record = await self._client.call_coordinator("weights", "GET", path, {"version": version})
        if record.status == 200:
            self.digests[version] = record.response["sha256"]
        return record.status == 200

    async def download_random_version(self):
        await self.download_version(self._generator.choice(list(self.digests)))

    async def get_round(self, number):
        record = await self._client.call_coordinator(
            "round", "GET", f"/v1/rounds/{number}", {"round": number}
        )
        if record.status == 404 or record.response.get("state") in ("committed", "failed"):
            self._unfinished_rounds.discard(number)
        return record

    async def poll_rounds(self):
        numbers = sorted(self._unfinished_rounds)
        if self.round_numbers:
            numbers.append(self._generator.choice(sorted(self.round_numbers)))
        for number in numbers:
            await self.get_round(number)
