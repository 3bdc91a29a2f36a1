"""Runs the checkers on a recorded history, prints the result and writes report.json."""

import os

import msgspec

from tests.faults.analysis import Analysis
from tests.faults.checkers import CHECKERS
from tests.faults.checkers.audit_trail import check_audit_trail
from tests.faults.checkers.shared_lists import check_shared_lists
from tests.faults.checkers.sharing import check_sharing
from tests.faults.checkers.watches import check_watches
from tests.faults.deaths import check_repairs
from tests.faults.demotion import check_demotion
from tests.faults.failover import check_failover
from tests.faults.history import load_history
from tests.faults.registers import SEARCHABLE_WITHIN_S

SAVED_VIOLATION_COUNT = 20
PRINTED_VIOLATION_COUNT = 3
MAX_PROCESS_COUNT = 8
# The others need the documents and searches of the usual workload.
WATCH_RUN_CHECKERS = ("P5", "P6", "P10", "audit_trail", "moves", "upgrades", "recovery")


def check_history(output_directory, staleness_s=SEARCHABLE_WITHIN_S):
    """Return whether every checker has passed."""
    process_count = min(MAX_PROCESS_COUNT, len(os.sched_getaffinity(0)))
    analysis = Analysis(load_history(output_directory), process_count=process_count, staleness_s=staleness_s)
    results = {}
    checkers = CHECKERS | {"failover": check_failover, "demotion": check_demotion, "repairs": check_repairs}
    if analysis.history.select("sharing_write"):
        checkers = {
            "sharing": check_sharing,
            "shared_lists": check_shared_lists,
            "audit_trail": check_audit_trail,
        }
    if analysis.history.select("watch_write"):
        checkers = {"watches": check_watches} | {name: CHECKERS[name] for name in WATCH_RUN_CHECKERS}
    for name, checker in checkers.items():
        violations = [{"message": message, "records": records} for message, records in checker(analysis)]
        results[name] = {"violation_count": len(violations), "violations": violations[:SAVED_VIOLATION_COUNT]}
        print(f"{name}: {len(violations)} violations")
        for violation in violations[:PRINTED_VIOLATION_COUNT]:
            times = ", ".join(f"{record.start:.3f}" for record in violation["records"])
            print(f"    {violation['message']} (start times: {times})")
    for name, value in analysis.figures.items():
        print(f"{name}: {value}")
    report = msgspec.json.encode({"figures": analysis.figures, "results": results})
    (output_directory / "report.json").write_bytes(msgspec.json.format(report))
    return not any(result["violation_count"] for result in results.values())
