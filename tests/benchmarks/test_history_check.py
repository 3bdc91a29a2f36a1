import pytest

from benchmarks.cluster import BenchmarkError
from benchmarks.history import check_history_is_complete


def test_directory_with_a_killed_run_is_refused(tmp_path):
    (tmp_path / "runs/0001").mkdir(parents=True)
    (tmp_path / "runs/0001/writes-0").touch()
    check_history_is_complete(tmp_path)
    (tmp_path / "runs/0002").mkdir()
    with pytest.raises(BenchmarkError, match="0002 has no record of its writes"):
        check_history_is_complete(tmp_path)
