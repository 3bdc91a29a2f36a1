"""`identifiers` and `identifier_sites`: every holder is named, with a count that the writes allow."""

from tests.faults.corpus import find_identifier


def check_identifiers(analysis):
    for record in analysis.history.select_successes("search"):
        identifier = find_identifier(record.request["query"])
        identifiers, entries = (record.response.get(name, []) for name in ("identifiers", "identifier_sites"))
        if identifiers != ([identifier] if identifier else []) or (entries and not identifier):
            yield (
                f"identifiers={identifiers} or their sites do not agree with identifier={identifier}",
                [record],
            )
        if len({entry["site"] for entry in entries if entry["document_count"] > 0}) < len(entries):
            yield f"identifier_sites={entries} repeats a site or has one without documents", [record]
    figures = analysis.figures["identifier_counts"] = {"checked": 0, "with_one_possible_value": 0}
    for search in analysis.scored_searches:
        if not search.identifier:
            continue
        entries = search.record.response.get("identifier_sites", [])
        counts = {entry["site"]: entry["document_count"] for entry in entries}
        for site in counts.keys() | search.max_match_counts.keys():
            hit_count = sum(hit["site"] == site for hit in search.hits)
            min_count, max_count = search.min_match_counts[site], search.max_match_counts[site]
            min_count, count = max(min_count, hit_count), counts.get(site, 0)
            figures["checked"] += 1
            figures["with_one_possible_value"] += min_count == max_count
            if not min_count <= count <= max_count:
                yield (
                    f"document_count={count} of site={site}, expected {min_count} to {max_count}",
                    [search.record],
                )
