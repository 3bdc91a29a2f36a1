"""From the files of a run to its report: response checks, exact search and accuracy."""

from pathlib import Path

import msgspec
import numpy as np

from benchmarks.accuracy import AccuracyChecker
from benchmarks.analysis import analyze_searches
from benchmarks.api import ClusterApi
from benchmarks.attribution import attribute_slowest_searches, compute_time_budgets, list_traced_searches
from benchmarks.ground_truth import (
    REQUEST_FILE_NAME,
    TruthRequest,
    check_truth_files,
    compute_request_digest,
    find_truth_paths,
    select_top_scores,
    write_ground_truth,
)
from benchmarks.history import read_history
from benchmarks.measurement import WINDOW_FILE_NAME, Window
from benchmarks.parallel import create_process_pool
from benchmarks.progress import read_samples
from benchmarks.records import SearchRecord, WriteRecord, read_records
from benchmarks.report import REPORT_FILE_NAME, Report, create_report
from benchmarks.resources import sum_usage

KILL_TIMES_FILE_NAME = "kill-times"
TIMINGS_FILE_NAME = "timings.npy"


class Evaluation:
    """Evaluate a run before the next one starts, because the ground truth depends on the write history."""

    def __init__(self, run_directory: Path, process_count: int) -> None:
        self._directory = run_directory
        self._process_count = process_count
        self._window = msgspec.json.decode((run_directory / WINDOW_FILE_NAME).read_bytes(), type=Window)
        self._history = read_history(run_directory, self._window.dataset.site_sizes)
        self._analysis = analyze_searches(run_directory, self._window, process_count)
        self._request = self._create_truth_request()

    def save_inputs(self, api: ClusterApi) -> None:
        """Save the weights and the truth request; the rest needs no cluster."""
        for version in set(self._request.versions):
            api.download_weights(version, self._directory)
        (self._directory / REQUEST_FILE_NAME).write_bytes(msgspec.json.encode(self._request))

    def write_report(self) -> Report:
        """Compute the ground truth of the sites that supplied none. Then remove the large files."""
        window, directory = self._window, self._directory
        sites = range(window.dataset.site_count)
        digest = compute_request_digest(self._request, directory)
        check_truth_files(directory, digest)
        missing_sites = [site for site in sites if not find_truth_paths(directory, digest, site)]
        write_ground_truth(self._request, directory, missing_sites, self._process_count)
        site_numbers = {name: number for number, name in enumerate(window.site_names)}
        checker = AccuracyChecker(
            window.dataset.get_corpus(), site_numbers, self._history, directory, window.options.ranking
        )
        loaded_scores = select_top_scores(
            [np.load(path) for site in sites for path in find_truth_paths(directory, digest, site)]
        )
        # This process has a BLAS thread per core, and those spin between many small products.
        with create_process_pool(1) as pool:
            accuracy = pool.submit(checker.check_answers, self._analysis.samples, loaded_scores).result()
        writes = read_records(directory.glob("writes-*"), WriteRecord)
        if usage_paths := list(directory.glob("usage-*")):
            window.resources = sum_usage(usage_paths, window.start_time, window.duration_s)
        window.progress += read_samples(directory)
        if window.kill_s is None:
            window.kill_s = self._read_kill_offset()
        np.save(directory / TIMINGS_FILE_NAME, self._analysis.timings)
        report = create_report(window, self._analysis, accuracy, writes)
        if window.options.trace_share:
            searches = list_traced_searches(
                record
                for path in directory.glob("searches-*")
                for record in read_records([path], SearchRecord)
            )
            report.slowest_causes = attribute_slowest_searches(searches)
            report.time_budgets = compute_time_budgets(searches)
        (directory / REPORT_FILE_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(report)))
        if not report.violation_counts:
            for pattern in ("searches-*", "model-*", "truth-*"):
                for path in directory.glob(pattern):
                    path.unlink()
        return report

    def _read_kill_offset(self) -> float | None:
        """Return the offset of the window's first kill on other machines, from a file of Unix times."""
        path, window = self._directory / KILL_TIMES_FILE_NAME, self._window
        times = path.read_text().split() if path.exists() else []
        offsets = (float(text) - window.start_time for text in times)
        return min((offset for offset in offsets if 0 <= offset < window.duration_s), default=None)

    def _create_truth_request(self) -> TruthRequest:
        dataset, samples = self._window.dataset, self._analysis.samples
        excluded_indices: list[list[int]] = [[] for _ in range(dataset.site_count)]
        for site, document_id in self._history.writes:
            if (index := self._history.get_loaded_content(site, document_id)) is not None:
                excluded_indices[site].append(index)
        return TruthRequest(
            dataset=dataset,
            ranking=self._window.options.ranking,
            texts=[sample.record.query.text for sample in samples],
            versions=[sample.response.model_version for sample in samples],
            excluded_indices=[sorted(indices) for indices in excluded_indices],
        )
