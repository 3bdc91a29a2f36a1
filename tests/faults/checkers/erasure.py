"""An erasure ends, and its receipt means that no node's files hold the deleted or overwritten text."""

from tests.faults.checkers.deadlines import is_site_affected

# In addition to `round_timeout_s`, for which a pass may wait for a training round.
MAX_PASS_DURATION_S = 30


def check_erasures(analysis):
    erasures = analysis.history.select("erasure")
    faults = sorted(analysis.history.select("fault", "skipped_fault"), key=lambda fault: fault.start)
    for record in erasures:
        site_faults = [
            fault
            for fault in faults
            if fault.start < record.end and record.start < fault.end and is_site_affected(fault, record.site)
        ]
        wait_s = compute_longest_wait_s(record, site_faults)
        if "receipt" not in record.response:
            yield f"an erasure at site={record.site} has no receipt at the end of the run", [record]
        elif faults and wait_s > analysis.parameters.round_timeout_s + MAX_PASS_DURATION_S:
            yield f"an erasure at site={record.site} waited for {wait_s:.0f} s without a fault", [record]
        # The harness itself may have written the text back, after that node's pass.
        restored_nodes = {
            name
            for fault in site_faults
            if fault.request["type"] == "roll_back_node_disk"
            for name in fault.response["names"]
        }
        for node, paths in record.response.get("paths_after", {}).items():
            if paths and node not in restored_nodes:
                yield f"paths={paths} hold the text of id={record.request['id']} after the receipt", [record]
    analysis.figures["erasures"] = {
        "receipts": sum("receipt" in record.response for record in erasures),
        "canaries_found_before": sum(any(record.response["paths_before"].values()) for record in erasures),
        "max_duration_s": round(max((record.end - record.start for record in erasures), default=0), 1),
    }


def compute_longest_wait_s(record, faults):
    """Return the longest interval within `record` that overlaps none of the sorted `faults`."""
    longest_s, start = 0, record.start
    for fault in faults:
        longest_s, start = max(longest_s, fault.start - start), max(start, fault.end)
    return max(longest_s, record.end - start)
