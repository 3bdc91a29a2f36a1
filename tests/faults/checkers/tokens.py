"""A named token works at every gateway from its creation to its revocation, and never afterwards."""

from collections import Counter, defaultdict

REVOKED_WITHIN_S = 3


def check_tokens(analysis):
    history, figures = analysis.history, Counter()
    revocations = defaultdict(list)
    for record in history.select("token_revocation"):
        revocations[record.request["name"]].append(record)
        if record.status == 404:
            yield f"the acknowledged token name={record.request['name']} is unknown", [record]
    for record in history.select("token_use", statuses=(200, 401)):
        name = record.request["name"]
        is_valid = all(record.end < each.start for each in revocations[name])
        # At the gateway that has acknowledged it, a revocation applies at once.
        is_revoked = any(
            each.status == 200
            and each.end + (0 if each.url == record.url else REVOKED_WITHIN_S) < record.start
            for each in revocations[name]
        )
        figures.update(valid_uses=is_valid, revoked_uses=is_revoked)
        if record.status == 401 and is_valid:
            yield f"the valid token name={name} was refused", [record]
        if record.status == 200 and is_revoked:
            yield f"the revoked token name={name} was accepted", [*revocations[name], record]
        if record.status == 200 and (record.response["name"], record.response["roles"]) != (
            name,
            ["analyst"],
        ):
            yield f"the token name={name} has another identity", [record]
    if history.select("token_creation"):
        analysis.figures["tokens"] = dict(figures)
        if not (figures["valid_uses"] and figures["revoked_uses"]):
            yield "the run lacks the use of a valid or of a revoked token", []
