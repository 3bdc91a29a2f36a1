"""P6 and P7: committed versions and rounds."""

import numpy as np
import safetensors.numpy
from numpy.lib.stride_tricks import sliding_window_view

# A round changes the table by an L2 norm of at most 32, and a row by at most 0.35. The rest is for rounding.
MAX_UPDATE_NORM = 32 * 1.05
MAX_ROW_UPDATE_NORM = 0.35 * 1.05
MAX_ROW_NORM = 1.2
# Training clips up to half of the rows. Features are hashed, so those rows are not consecutive.
CLIPPED_ROW_NORM = 0.3
MASKED_ROW_COUNT = 48
MAX_SITE_SAMPLE_COUNT = 2048
STATISTICS_DECAY = 0.9
# The harness and the coordinator are scheduled independently on a loaded machine.
ROUND_TIMEOUT_MARGIN_S = 2


def list_digest_claims(analysis):
    """Return (record, version, digest) for every statement about the weights of a committed version."""
    history = analysis.history
    claims = []
    for record in history.select_successes("models"):
        models = [model for model in record.response["models"] if model["state"] != "rejected"]
        claims += [(record, model["version"], model["sha256"]) for model in models]
    for record in history.select_successes("site_status"):
        claims += [(record, build["version"], build["sha256"]) for build in record.response["builds"]]
    for record in history.select_successes("weights"):
        claims.append((record, record.request["version"], record.response["sha256"]))
    for record in history.select_successes("upload"):
        claims.append((record, record.response["model_version"], record.request["sha256"]))
    for record in history.select_successes("rollback"):
        digest = analysis.weight_files[record.request["version"]].name
        claims.append((record, record.response["model_version"], digest))
    return sorted(claims, key=lambda claim: claim[0].end)


def check_committed_versions(analysis):
    """Once a version has been reported, it keeps its weights, stays listed and stays downloadable."""
    history = analysis.history
    first_claims = {}
    for record, version, digest in list_digest_claims(analysis):
        first_record, first_digest = first_claims.setdefault(version, (record, digest))
        if digest != first_digest:
            yield f"version={version} has sha256={first_digest} and sha256={digest}", [first_record, record]
    first_records = {version: record for version, (record, _) in first_claims.items()}
    analysis.figures["committed_versions"] = len(first_records)
    for record in history.select_successes("models"):
        listed = {model["version"] for model in record.response["models"] if model["state"] != "rejected"}
        for version in first_records.keys() - listed:
            if first_records[version].end < record.start:
                yield f"version={version} is no longer listed", [first_records[version], record]
    for record in history.select("weights", statuses=(404,)):
        yield f"the weights of version={record.request['version']} are not found", [record]
    yield from check_unique(history.select_successes("rollback", "upload"), "model_version")


def check_unique(records, field_name):
    first_records = {}
    for record in records:
        first_record = first_records.setdefault(record.response[field_name], record)
        if first_record is not record:
            yield f"{field_name}={record.response[field_name]} was issued twice", [first_record, record]


def check_rounds(analysis):
    """A round has one number, ends in time, and commits at most one mean of distinct sites' updates."""
    history = analysis.history
    starts = history.select_successes("start_round")
    yield from check_unique(starts, "round")
    start_records = {record.response["round"]: record for record in starts}
    commits = {}
    for record in sorted(history.select("round", statuses=(200, 404)), key=lambda record: record.end):
        number, state = record.request["round"], record.response.get("state")
        elapsed_s = record.start - start_records[number].end
        if state == "running" and elapsed_s > analysis.parameters.round_timeout_s + ROUND_TIMEOUT_MARGIN_S:
            yield f"round={number} is running after {elapsed_s:.1f} s", [start_records[number], record]
        if number in commits and commits[number].end < record.start:
            fields = ("state", "model_version", "contributors", "statistics_contributors")
            if any(record.response.get(name) != commits[number].response[name] for name in fields):
                yield f"the result of the committed round={number} has changed", [commits[number], record]
        elif state == "committed":
            commits.setdefault(number, record)
    analysis.figures["rounds_started"], analysis.figures["rounds_committed"] = len(starts), len(commits)
    for record in commits.values():
        yield from check_committed_round(analysis, record)
    for record in history.select_successes("models"):
        models = [model for model in record.response["models"] if model["round"] is not None]
        if len({model["round"] for model in models}) < len(models):
            yield "one round has produced two versions", [record]
        for model in models:
            commit = commits.get(model["round"])
            result = commit and (commit.response["model_version"], commit.response["contributors"])
            if commit and result != (model["version"], model["contributors"]):
                yield f"version={model['version']} differs from the result of its round", [commit, record]


def check_committed_round(analysis, record):
    number, contributors = record.request["round"], record.response["contributors"]
    parameters = analysis.parameters
    # The abstentions come from the run's parameters, so a coordinator cannot lower the bound by claiming one.
    members = [name for name in parameters.site_names if name not in parameters.abstaining_sites]
    min_count = min(len(parameters.site_names), max(3, 2 * len(members) // 3 + 1))
    statistics_contributors = record.response["statistics_contributors"]
    for sites in (contributors, statistics_contributors or members):
        if len(set(sites) & set(members)) != len(sites) or len(sites) < min_count:
            yield f"round={number} has contributors={sites}", [record]
    if record.response["training_skip_reason"] and contributors != statistics_contributors:
        yield f"round={number} skipped training, but its contributors are not those that counted", [record]
    paths = [
        analysis.weight_files.get(record.response.get(name)) for name in ("base_version", "model_version")
    ]
    if all(paths):
        base, model = map(safetensors.numpy.load_file, paths)
        if record.response["training_skip_reason"] and not np.array_equal(base["table"], model["table"]):
            yield f"round={number} changed the weights although it skipped training", [record]
        for message in (
            *list_step_errors(analysis, base["table"], model["table"]),
            *list_sample_count_errors(analysis, base, model, statistics_contributors),
        ):
            yield f"round={number} {message}", [record]


def list_step_errors(analysis, base_table, table):
    """An update that is added twice, or without its mask removed, leaves a mask in the sum."""
    base_table, table = base_table.astype(np.float32), table.astype(np.float32)
    row_norms = np.linalg.norm(table - base_table, axis=1)
    norm = float(np.linalg.norm(row_norms))
    analysis.figures["max_update_norm"] = max(analysis.figures.get("max_update_norm", 0), round(norm, 2))
    if not norm <= MAX_UPDATE_NORM:
        yield f"changed the weights by norm={norm:.1f}"
    if row_norms.max() > MAX_ROW_UPDATE_NORM:
        yield f"changed a row by norm={row_norms.max():.2f}"
    growth_limits = np.maximum(np.linalg.norm(base_table, axis=1), MAX_ROW_NORM) * 1.005
    if (np.linalg.norm(table, axis=1) > growth_limits).any():
        yield f"let a row grow beyond norm={MAX_ROW_NORM}"
    # Clipping keeps a mask within the norms above, but leaves each masked row near the limit.
    if np.quantile(row_norms, 0.01) > 0.95 * row_norms.max():
        yield "changed all rows equally, as a remaining mask would"
    if sliding_window_view(row_norms > CLIPPED_ROW_NORM, MASKED_ROW_COUNT).all(axis=1).any():
        yield f"clipped {MASKED_ROW_COUNT} consecutive rows, as a remaining mask would"


def list_sample_count_errors(analysis, base, model, contributors):
    """The number of sampled documents is summed like the updates, but is neither scaled nor clipped."""
    if not contributors:
        if model["document_count"] != base["document_count"]:
            yield "changed the statistics although no site contributed to them"
        return
    sample_count = round(float(model["document_count"]) - STATISTICS_DECAY * float(base["document_count"]))
    limits = [min(MAX_SITE_SAMPLE_COUNT, analysis.shared_id_counts[site]) for site in set(contributors)]
    if not 0 < sample_count <= sum(limits):
        yield f"counted {sample_count} sampled documents, but its contributors can sample {sum(limits)}"
    # In such a round, one more update would have exceeded the limit.
    is_detectable = sample_count + sample_count / len(limits) > sum(limits)
    figure_name = "rounds_with_detectable_double_count"
    analysis.figures[figure_name] = analysis.figures.get(figure_name, 0) + is_detectable
