"""The worker process: runs its node's heavy jobs at low priority."""

import itertools
import logging
import os
import random
import sys
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from functools import lru_cache, partial
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np

from tenbridge.encoder.base import Encoder, InvalidModelError
from tenbridge.encoder.loading import load_encoder
from tenbridge.errors import TenbridgeError, UnavailableError
from tenbridge.index.assignment import run_assignment_task
from tenbridge.index.jobs import IndexJob, run_index_job
from tenbridge.logs import configure_logging
from tenbridge.node.worker.excerpts import create_query_groups
from tenbridge.node.worker.jobs import (
    BUILD_JOB_THREAD_COUNT,
    EMBED_JOB_THREAD_COUNT,
    JOB_HEADER,
    AssignmentJob,
    BuildJob,
    EmbedJob,
    FeatureJob,
    HelperCall,
    HelperResult,
    JobReply,
    ProjectionJob,
    StoredRowsJob,
)
from tenbridge.node.worker.stored_rows import embed_stored_rows
from tenbridge.protocol.documents import Document
from tenbridge.training.jobs import TrainingJob, run_training_job
from tenbridge.transport.frames import encode_error

logger = logging.getLogger(__name__)

Job = EmbedJob | StoredRowsJob | FeatureJob | ProjectionJob | BuildJob | AssignmentJob | TrainingJob

_decode_job = msgspec.msgpack.Decoder(Job | HelperResult).decode
_decode_document = msgspec.msgpack.Decoder(Document).decode
_load_cached_encoder = lru_cache(maxsize=2)(load_encoder)
_encoder_lock = threading.Lock()


def _get_encoder(model_path: str) -> Encoder:
    """Concurrent jobs share one instance, and so its memory."""
    with _encoder_lock:
        return _load_cached_encoder(model_path)


class _NodeChannel:
    """Any thread may send a reply or call a helper."""

    def __init__(self, output: BinaryIO) -> None:
        self._output = output
        self._lock = threading.Lock()
        self._call_ids = itertools.count()
        self._results: dict[int, Future[bytes]] = {}

    def send_reply(self, job_id: int, reply: JobReply) -> None:
        body = msgspec.msgpack.encode(reply)
        with self._lock:
            self._output.write(JOB_HEADER.pack(len(body), job_id) + body)
            self._output.flush()

    def call_helper(self, job_id: int, helper_index: int, content: bytes) -> bytes:
        call = HelperCall(next(self._call_ids), helper_index, content)
        result = self._results[call.id] = Future()
        self.send_reply(job_id, JobReply(call=call))
        return result.result()

    def deliver_result(self, result: HelperResult) -> None:
        self._results.pop(result.call_id).set_result(result.content)


def _run_job(job_id: int, job: Job, channel: _NodeChannel) -> object:
    if isinstance(job, EmbedJob | FeatureJob):
        texts = [_decode_document(record).text for record in job.records]
        encoder = _get_encoder(job.model_path)
        if isinstance(job, FeatureJob):
            return encoder.compute_features(texts).tobytes()
        return encoder.encode_documents(texts).astype(np.float16).tobytes()
    if isinstance(job, StoredRowsJob):
        return embed_stored_rows(job, _get_encoder(job.model_path))
    if isinstance(job, ProjectionJob):
        if (head := _get_encoder(job.model_path).head) is None:
            raise InvalidModelError(f"model_path={job.model_path} has no head")
        features = np.frombuffer(job.features, np.int8).reshape(-1, len(head.weights))
        return head.project_features(features).astype(np.float16).tobytes()
    if isinstance(job, BuildJob):
        encode_queries = _get_encoder(job.model_path).encode_queries
        sample_queries = encode_queries(job.sample_queries)
        query_groups = list(map(encode_queries, create_query_groups(job.sample_texts, random.Random())))
        helpers = [partial(channel.call_helper, job_id, index) for index in range(job.helper_count)]
        return run_index_job(
            msgspec.msgpack.decode(job.index_job, type=IndexJob),
            sample_queries,
            helpers,
            lambda share: channel.send_reply(job_id, JobReply(progress=share)),
            query_groups,
        )
    if isinstance(job, AssignmentJob):
        return run_assignment_task(Path(job.directory), job.task)
    return run_training_job(job)


def _answer_job(job_id: int, job: Job, channel: _NodeChannel) -> None:
    try:
        reply = JobReply(result=msgspec.msgpack.encode(_run_job(job_id, job, channel)))
    except TenbridgeError as error:
        reply = JobReply(error=encode_error(error))
    except Exception as error:
        if isinstance(error, FileNotFoundError):
            # The node removes the files of a retired version or an ended round without waiting for its jobs.
            # It logs the failure if it still needs the result.
            logger.info("job=%s stopped: %s", type(job).__name__, error)
        else:
            logger.exception("job=%s failed", type(job).__name__)
        failure = UnavailableError(f"job={type(job).__name__} failed with {type(error).__name__}")
        reply = JobReply(error=encode_error(failure))
    channel.send_reply(job_id, reply)


def main() -> None:
    configure_logging(sys.argv[1])
    # Replies get their own descriptor, so that a library that prints cannot corrupt them.
    channel = _NodeChannel(os.fdopen(os.dup(sys.stdout.fileno()), "wb"))
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    executors: dict[type, ThreadPoolExecutor] = {
        **dict.fromkeys(
            (EmbedJob, StoredRowsJob, FeatureJob, ProjectionJob), ThreadPoolExecutor(EMBED_JOB_THREAD_COUNT)
        ),
        BuildJob: ThreadPoolExecutor(BUILD_JOB_THREAD_COUNT),
        AssignmentJob: ThreadPoolExecutor(BUILD_JOB_THREAD_COUNT),
    }
    training_executor = ThreadPoolExecutor(1)
    while len(header := sys.stdin.buffer.read(JOB_HEADER.size)) == JOB_HEADER.size:
        length, job_id = JOB_HEADER.unpack(header)
        if len(body := sys.stdin.buffer.read(length)) < length:
            break
        if isinstance(job := _decode_job(body), HelperResult):
            channel.deliver_result(job)
        else:
            executors.get(type(job), training_executor).submit(_answer_job, job_id, job, channel)
    # The node has ended. A running job must not keep writing into a directory that its successor owns.
    os._exit(0)


if __name__ == "__main__":
    main()
