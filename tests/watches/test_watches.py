"""Watches on a running consortium, through HTTP and both SDK clients."""

import asyncio
from itertools import count

import pytest

from tenbridge import AsyncClient
from tenbridge.errors import InvalidRequestError, LimitExceededError, NotFoundError, PermissionDeniedError
from tenbridge.node.watches.registry import SEARCH_BYTES_PER_LIST_PAGE
from tenbridge.protocol.watches import MAX_BASELINE_MATCHES
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.process.support import repeat_in_background
from tests.security.support import open_http_client
from tests.support import LocalCluster
from tests.support.waiting import wait_until
from tests.watches.support import SHARD_COUNT, create_watch, expect_events, get_delays, list_events

OWN, NORTH, SOUTH = "site-00", "site-01", "site-02"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 3, "shards": SHARD_COUNT, "replicas": 1, "nodes_per_site": 1}
    settings = {"min_coverage": 0.6, "encoder_buckets": 4096}
    with LocalCluster(tmp_path_factory.mktemp("watches"), settings, **topology) as cluster:
        yield cluster


@pytest.fixture
def analyst(cluster):
    analyst = cluster.create_client(OWN)
    yield analyst
    for watch in analyst.list_watches():
        analyst.delete_watch(watch.watch_id)


@pytest.fixture
def north(cluster):
    return cluster.create_client(NORTH, "loader")


@pytest.fixture
def north_admin(cluster):
    admin = cluster.create_client(NORTH, "admin")
    yield admin
    admin.change_policy(
        released_fields=[], unblock_sites=[OWN], quotas={OWN: None}, require_purpose=False, share_filters={}
    )


def test_event_for_each_document_that_starts_to_match(cluster, analyst, north):
    text = "payment to GB29 NWBK 6016 1331 9268 19"
    own = cluster.create_client(OWN, "loader")
    north.put_document("old", text)
    north.put_document("updated", "nothing yet")
    north.put_document("later-shared", text, private=True)
    watch = create_watch(analyst, "GB29NWBK60161331926819")

    north.put_document("old", f"{text}, rewritten")
    north.put_document("updated", text)
    north.put_document("later-shared", text, private=False)
    north.put_document("private", text, private=True)
    north.put_document("other-account", "payment to GB94 BARC 1020 1530 0934 59")
    north.put_document("unreleased-field", "note", {"account": "GB29NWBK60161331926819"})
    north.put_document("record", chunks=["first part", text, text])
    own.put_document("own-private", text, private=True)
    own.put_document("own-field", "note", {"account": "GB29NWBK60161331926819"})
    expected = [(NORTH, each) for each in ("updated", "later-shared", "record#chunk=2")]
    expected += [(OWN, "own-private"), (OWN, "own-field")]
    expect_events(cluster, analyst, watch, text, expected)

    north.put_document("updated", f"{text}, again")
    north.put_document("record", chunks=[text, "last part"])
    north.delete_document("later-shared")
    north.put_document("later-shared", text)
    expect_events(cluster, analyst, watch, text, expected)


def test_conditions_are_those_of_a_search(cluster, analyst):
    own = cluster.create_client(OWN, "loader")
    options = {"terms": ["money mule", "rotterdam"], "filter": {"site": OWN, "country": ["DE", "NL"]}}
    watch = create_watch(analyst, **options)
    own.put_document("phrase", "A Money Mule in Rotterdam", {"country": "NL"})
    own.put_document("words-apart", "money for a mule in Rotterdam", {"country": "NL"})
    own.put_document("other-country", "money mule in Rotterdam", {"country": "FR"})
    cluster.create_client(NORTH, "loader").put_document(
        "elsewhere", "money mule rotterdam", {"country": "NL"}
    )

    assert [hit.id for hit in analyst.search("mule", **options).hits] == ["phrase"]
    expect_events(cluster, analyst, watch, "money mule rotterdam", [(OWN, "phrase")], [OWN])


def test_names_identifiers_and_excluded_terms(cluster, analyst, north):
    others = [analyst.create_watch(names=[f"Absent {word}"]) for word in ("Person", "Company")]
    options = {
        "names": ["Maria Rossi", "Jan de Vries"],
        "identifiers": ["77120934"],
        "exclude_terms": ["case closed"],
    }
    watch = create_watch(analyst, **options)
    matches = {
        "reordered": "ROSSI, Maria",
        "misspelt": "Maria Rosssi",
        "second": "Jan de Vries",
        "number": "7712 0934",
    }
    others_texts = {
        "apart": "Maria met Rossi",
        "excluded": "Maria Rossi, case closed",
        "absent": "Absent Company",
    }
    north.put_documents({"id": key, "text": text} for key, text in (matches | others_texts).items())

    wait_until(lambda: {hit.id for hit in analyst.search("customer", **options).hits} == matches.keys())
    expect_events(cluster, analyst, watch, "Maria Rossi", [(NORTH, each) for each in matches])
    wait_until(lambda: list_events(analyst, *others) == [(NORTH, "absent")])


def test_many_matches_are_paged_without_loss(cluster, analyst, north):
    north.put_documents({"id": f"earlier-{index}", "text": "bulk smurfing"} for index in range(2_500))
    watch = create_watch(analyst, terms=["bulk smurfing"])
    ids = [f"{prefix}-{index}" for index in range(2_500) for prefix in ("earlier", "later")]
    north.put_documents({"id": each, "text": "more bulk smurfing"} for each in ids)

    expected = [(NORTH, each) for each in ids if each.startswith("later")]
    expect_events(cluster, analyst, watch, "bulk smurfing", expected, [NORTH])


def test_http_shapes_retries_and_deletion(cluster, analyst, north):
    access, search = cluster.state.get_site(OWN), {"query": "account 48213907", "k": 10}
    with open_http_client(cluster) as http:
        http.base_url, http.headers = (
            access.gateway_urls[0],
            {"Authorization": f"Bearer {access.tokens['analyst']}"},
        )
        cursor = http.get("/v1/watch-events").json()["next_cursor"]
        while (page := http.get("/v1/watch-events", params={"cursor": cursor}).json())["events"]:
            cursor = page["next_cursor"]
        assert page["next_cursor"] == cursor
        headers = {"Idempotency-Key": "first"}
        first, retry = (http.post("/v1/watches", json={"search": search}, headers=headers) for _ in range(2))
        watch_id = first.json()["watch_id"]
        assert (first.status_code, retry.status_code, retry.json()["watch_id"]) == (201, 201, watch_id)
        watches = http.get("/v1/watches").json()["watches"]
        assert [(each["watch_id"], each["search"]) for each in watches] == [(watch_id, search)]

        north.put_document("http", "secret words about 4821 3907")
        (event,) = wait_until(lambda: http.get(f"/v1/watch-events?cursor={cursor}").json()["events"])
        assert event.keys() == {"event_id", "watch_id", "site", "id", "detected_at"}
        assert (event["watch_id"], event["site"], event["id"]) == (watch_id, NORTH, "http")

        statuses = [http.delete(f"/v1/watches/{watch_id}", headers=headers).status_code for _ in range(2)]
        assert statuses == [200, 200]
        assert http.delete(f"/v1/watches/{watch_id}").status_code == 404
        assert http.post("/v1/watches", json={"search": search}, headers=headers).status_code == 409
        assert http.get("/v1/watch-events?cursor=x").status_code == 400
    witness = create_watch(analyst, "48213907")
    north.put_document("after-deletion", "48213907")
    expect_events(cluster, analyst, witness, "48213907", [(NORTH, "after-deletion")])
    events = analyst.list_watch_events(cursor).events
    assert [event.id for event in events if event.watch_id == watch_id] == ["http"]


@pytest.mark.parametrize(
    ("search", "message"),
    [
        ({"query": "only ranked words"}, "needs terms, names, or an identifier"),
        ({"filter": {"country": "DE"}}, "needs terms, names, or an identifier"),
        ({"terms": ["launder*"]}, "wildcard"),
        ({"terms": ["!"]}, "no letter or digit"),
        ({"terms": ["x"], "filter": {"site": "nowhere"}}, "no members"),
        ({"terms": ["x"], "cursor": "y"}, "cursor"),
        ({"terms": ["x"], "term": "y"}, "term"),
    ],
)
def test_invalid_search_is_refused(analyst, search, message):
    with pytest.raises(InvalidRequestError, match=message):
        analyst.create_watch(**search)
    assert analyst.list_watches() == []


def test_watches_and_events_belong_to_their_owner(cluster, analyst, north):
    state = cluster.state
    token = cluster.create_client(OWN, "admin").create_token("colleague", "analyst").secret
    urls = state.get_site(OWN).gateway_urls
    watch = create_watch(analyst, terms=["ownership"])
    north.put_document("owned", "ownership")
    wait_until(lambda: list_events(analyst, watch))

    async def use_async_client():
        async with AsyncClient(urls, token, state.ca_file) as colleague:
            assert await colleague.list_watches() == []
            assert (await colleague.list_watch_events()).events == []
            with pytest.raises(NotFoundError):
                await colleague.delete_watch(watch.watch_id)
            own_watch = await colleague.create_watch(terms=["ownership"])
            assert [each.watch_id for each in await colleague.list_watches()] == [own_watch.watch_id]
            await colleague.delete_watch(own_watch.watch_id)

    asyncio.run(use_async_client())
    assert [each.watch_id for each in analyst.list_watches()] == [watch.watch_id]


def test_block_delays_events_and_keeps_the_creation_time(cluster, analyst, north, north_admin):
    early = create_watch(analyst, terms=["embargo"])
    north_admin.change_policy(block_sites=[OWN])
    north.put_document("between", "embargo")
    late = analyst.create_watch(terms=["embargo"])
    north.put_document("blocked", "embargo")
    wait_until(lambda: get_delays(analyst, early) == get_delays(analyst, late) == {NORTH: "refused"})
    expect_events(cluster, analyst, early, "embargo", [], [SOUTH])

    north_admin.change_policy(unblock_sites=[OWN])
    expect_events(cluster, analyst, early, "embargo", [(NORTH, "between"), (NORTH, "blocked")])
    expect_events(cluster, analyst, late, "embargo", [(NORTH, "blocked")])
    wait_until(lambda: get_delays(analyst, early) == get_delays(analyst, late) == {})


@pytest.mark.parametrize("is_late", [False, True])
def test_old_match_gives_an_event_only_if_it_starts_to_match_again(
    cluster, analyst, north, north_admin, is_late
):
    """While the site blocks the watcher, no poll sees the intermediate versions."""
    name, prefix = ("Ida Belated", "late") if is_late else ("Ida Punctual", "early")
    text, other_text = f"about {name}", name.replace(" ", " met ")
    shared = {"text": text, "metadata": {"country": "DE"}, "private": False}
    histories = {
        "rewritten": [shared | {"text": f"{text}, again"}, shared],
        "shortened": [shared],
        "edited": [shared | {"text": other_text}, shared, shared],
        "resolved": [shared | {"text": f"{text}, resolved"}, shared],
        "hidden": [shared | {"private": True}, shared],
        "filtered": [shared | {"metadata": {"country": "FR"}}, shared],
        "deleted": [None, shared],
    }
    north_admin.change_policy(share_filters={OWN: {"country": "DE"}})
    north.put_documents({"id": f"{prefix}-{key}", **shared} for key in histories)
    north.put_document(f"{prefix}-shortened", chunks=["first", "second", text], metadata={"country": "DE"})
    options = {"names": [name], "exclude_terms": ["resolved"]}
    watch = None if is_late else create_watch(analyst, **options)
    north_admin.change_policy(block_sites=[OWN])
    watch = watch or analyst.create_watch(**options)
    for key, versions in histories.items():
        for version in versions:
            if version is None:
                north.delete_document(f"{prefix}-{key}")
            else:
                north.put_document(f"{prefix}-{key}", **version)
    north_admin.change_policy(unblock_sites=[OWN])
    expected = [(NORTH, f"{prefix}-{key}") for key in histories.keys() - {"rewritten", "shortened"}]
    expect_events(cluster, analyst, watch, text, expected, [NORTH])

    # Another released field makes the site scan every row again.
    north_admin.change_policy(released_fields=["country"])
    expect_events(cluster, analyst, watch, text, expected, [NORTH])


def test_long_history_is_followed_to_its_start(cluster, analyst, north, north_admin):
    north.put_documents([{"id": "reopened", "text": "persistent"}, {"id": "kept", "text": "persistent"}])
    early = create_watch(analyst, terms=["persistent"])
    north_admin.change_policy(block_sites=[OWN])
    late = analyst.create_watch(terms=["persistent"])
    north.put_document("reopened", "closed")
    for index in range(70):
        north.put_documents({"id": each, "text": f"persistent {index // 2}"} for each in ("reopened", "kept"))
    north_admin.change_policy(unblock_sites=[OWN])
    for watch in (early, late):
        expect_events(cluster, analyst, watch, "persistent", [(NORTH, "reopened")], [NORTH])


def test_late_baseline_reports_what_a_policy_change_has_revealed(cluster, analyst, north, north_admin):
    north_admin.change_policy(share_filters={OWN: {"country": "DE"}}, block_sites=[OWN])
    north.put_document("visible", "55120934", {"country": "DE"})
    north.put_document("was-filtered", "55120934", {"country": "FR"})
    north.put_document("was-unreleased", "note", {"country": "DE", "account": "55120934"})
    watch = analyst.create_watch("55120934")
    north_admin.change_policy(share_filters={})
    north_admin.change_policy(released_fields=["account"], unblock_sites=[OWN])
    expected = [(NORTH, "was-filtered"), (NORTH, "was-unreleased")]
    expect_events(cluster, analyst, watch, "55120934", expected, [NORTH])


def test_each_write_is_judged_under_the_policy_of_its_time(cluster, analyst, north, north_admin):
    def put_document(document_id, country):
        north.put_document(document_id, "contemporary", {"country": country})

    for document_id, country in (("tagged", "FR"), ("hidden", "FR"), ("left", "DE")):
        put_document(document_id, country)
    watch = create_watch(analyst, terms=["contemporary"])
    north_admin.change_policy(block_sites=[OWN])
    put_document("tagged", "DE")
    north_admin.change_policy(share_filters={OWN: {"country": "DE"}})
    for document_id, country in (("hidden", "IT"), ("hidden", "DE"), ("left", "FR"), ("left", "DE")):
        put_document(document_id, country)
    north_admin.change_policy(share_filters={OWN: {"country": ["DE", "FR"]}}, unblock_sites=[OWN])
    expect_events(cluster, analyst, watch, "contemporary", [(NORTH, "left")], [NORTH])


def test_write_ends_a_match_whatever_hides_or_reveals_it(cluster, analyst, north, north_admin):
    def put_document(document_id, text, country):
        north.put_document(document_id, text, {"country": country})

    north_admin.change_policy(share_filters={OWN: {"country": ["DE", "FR"]}})
    for document_id, country in (("moved", "DE"), ("edited", "FR"), ("unchanged", "FR")):
        put_document(document_id, "resurfacing", country)
    watch = create_watch(analyst, terms=["resurfacing"])
    put_document("moved", "resurfacing", "IT")
    north_admin.change_policy(share_filters={OWN: {"country": "DE"}})
    put_document("edited", "closed", "FR")
    put_document("unchanged", "resurfacing", "FR")
    north_admin.change_policy(share_filters={})
    put_document("edited", "resurfacing", "FR")
    expect_events(cluster, analyst, watch, "resurfacing", [(NORTH, "moved"), (NORTH, "edited")], [NORTH])


def test_late_baseline_ignores_the_policies_before_its_watch(cluster, analyst, north, north_admin):
    north.put_document("reloaded", "preceding", {"country": "DE"})
    north_admin.change_policy(released_fields=["country"], block_sites=[OWN])
    watch = analyst.create_watch(terms=["preceding"], filter={"country": "DE", "site": NORTH})
    north.put_document("reloaded", "preceding", {"country": "DE"})
    north_admin.change_policy(unblock_sites=[OWN])
    expect_events(cluster, analyst, watch, "preceding", [], [NORTH])


@pytest.mark.xfail(
    strict=True, raises=KnownIssueError, reason="the baseline omits what the policy then hides"
)
def test_old_match_that_is_hidden_during_a_late_baseline_gives_no_event(cluster, analyst, north, north_admin):
    north.put_document("concealed", "concealed", {"country": "FR"})
    north_admin.change_policy(block_sites=[OWN])
    watch = analyst.create_watch(terms=["concealed"])
    north_admin.change_policy(share_filters={OWN: {"country": "DE"}}, unblock_sites=[OWN])
    expect_events(cluster, analyst, watch, "concealed", [], [NORTH])
    north_admin.change_policy(share_filters={})
    with detect_known_issue():
        expect_events(cluster, analyst, watch, "concealed", [], [NORTH])


@pytest.mark.parametrize(("value_count", "change_count"), [(1_000, 8), (1, 70)])
def test_old_match_gives_no_event_after_more_policy_changes_than_the_history_keeps(
    cluster, analyst, north, north_admin, value_count, change_count
):
    term = f"forgotten{'x' * change_count}"
    north.put_document(term, "draft", {"country": "FR"})
    north.put_document(term, term, {"country": "FR"})
    watch = create_watch(analyst, terms=[term])
    for change in range(change_count):
        countries = ["DE", *(f"{change}-{index:040}" for index in range(value_count - 1))]
        north_admin.change_policy(share_filters={OWN: {"country": countries}, SOUTH: {"change": change}})
    expect_events(cluster, analyst, watch, term, [], [NORTH])
    north_admin.change_policy(share_filters={})
    expect_events(cluster, analyst, watch, term, [], [NORTH])


def list_audit_records(cluster, purpose):
    page = cluster.create_client(NORTH, "auditor").query_audit(kind="foreign_watch", limit=1_000)
    return [each.fields for each in page.records if each.fields["purpose"] == purpose]


def list_returned_ids(cluster, purpose):
    ids = [each for record in list_audit_records(cluster, purpose) for each in record["hit_ids"]]
    return sorted(each for each in ids if not each.startswith("marker-"))


def test_record_is_returned_once_for_all_its_chunks(cluster, analyst, north):
    watch = create_watch(analyst, terms=["repetitive"], purpose="chunks")
    north.put_document("statement", chunks=["repetitive"] * 300)
    expect_events(cluster, analyst, watch, "repetitive", [(NORTH, "statement")], [NORTH])
    assert list_returned_ids(cluster, "chunks") == ["statement"]


@pytest.mark.parametrize("term", ["6612093477", "standing order"])
def test_policy_change_returns_only_what_it_reveals(cluster, analyst, north, north_admin, term):
    north_admin.change_policy(share_filters={OWN: {"country": "DE"}})
    north.put_documents({"id": each, "text": term, "metadata": {"country": each}} for each in ("DE", "FR"))
    watch = create_watch(analyst, terms=[term], purpose=term)
    expect_events(cluster, analyst, watch, term, [], [NORTH])
    north_admin.change_policy(released_fields=["country"])
    north_admin.change_policy(share_filters={})
    expect_events(cluster, analyst, watch, term, [(NORTH, "FR")], [NORTH])
    assert list_returned_ids(cluster, term).count("DE") == 1


def test_refused_watch_is_audited_once(cluster, analyst, north_admin):
    north_admin.change_policy(require_purpose=True)
    watch = analyst.create_watch(terms=["unjustified"], purpose="  ")
    wait_until(lambda: get_delays(analyst, watch) == {NORTH: "refused"})
    create_watch(analyst, terms=["unjustified"], purpose="stated")
    north_admin.change_policy(require_purpose=False)
    wait_until(lambda: not get_delays(analyst, watch))
    assert [record["admitted"] for record in list_audit_records(cluster, "  ")] == [False, True]


@pytest.mark.parametrize(
    ("search", "expected_codes"),
    [
        ({"filter": {"country": "DE"}}, []),
        ({"filter": {"country": "de"}}, ["other_spelling"]),
        ({"filter": {"country": {"gte": 5}}}, ["type_mismatch"]),
        ({"filter": {"contry": "DE"}}, ["unknown_field"]),
        ({"names": ["Ann Lee OR Bob Ray"]}, ["operator_ignored"]),
    ],
)
def test_creation_gives_the_notices_of_a_search(cluster, analyst, search, expected_codes):
    cluster.create_client(OWN, "loader").put_document("noticed", "noticed", {"country": "DE"})
    watch = analyst.create_watch(terms=["noticed"], **search)
    assert [notice.code for notice in watch.notices] == expected_codes


def test_large_watches_are_listed_in_several_pages(cluster, analyst):
    case_ids = [f"{index:060}" for index in range(1_000)]
    search = {"terms": ["voluminous"], "filter": {"case_id": case_ids, "site": NORTH}}
    count = SEARCH_BYTES_PER_LIST_PAGE // len(str(case_ids)) + 3
    watch_ids = [analyst.create_watch(**search).watch_id for _ in range(count)]
    assert [each.watch_id for each in analyst.list_watches()] == watch_ids


def test_admin_lists_and_deletes_the_watches_of_a_user(cluster, analyst):
    admin, name = cluster.create_client(OWN, "admin"), analyst.get_identity().name
    watch_id = analyst.create_watch(terms=["abandoned"]).watch_id
    assert [each.watch_id for each in admin.list_watches(user=name)] == [watch_id]
    with pytest.raises(PermissionDeniedError):
        analyst.list_watches(user="other")
    admin.delete_watch(watch_id)
    assert analyst.list_watches() == []


def test_erasure_directly_after_a_renewed_match_loses_no_event(cluster, analyst, north, north_admin):
    """The poll interval is one second, so without a delay most of these erasures precede the next poll."""
    ids = [f"renewed-{index}" for index in range(3)]
    north.put_documents({"id": each, "text": "garnishment"} for each in ids)
    watch = create_watch(analyst, terms=["garnishment"])
    for document_id in ids:
        north.put_document(document_id, "settled")
        north.put_document(document_id, "garnishment")
        north_admin.erase_deleted_documents()
    expect_events(cluster, analyst, watch, "garnishment", [(NORTH, each) for each in ids], [NORTH])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replaced text is erased")
def test_rewrite_and_erasure_before_a_late_baseline_give_no_event(cluster, analyst, north, north_admin):
    north.put_document("rewritten", "overdue")
    north_admin.change_policy(block_sites=[OWN])
    watch = analyst.create_watch(terms=["overdue"])
    north.put_document("rewritten", "overdue, again")
    north_admin.erase_deleted_documents()
    north_admin.change_policy(unblock_sites=[OWN])
    expect_events(cluster, analyst, watch, "overdue", [], [NORTH])


def test_withheld_field_is_reported_until_it_is_released(cluster, analyst, north, north_admin):
    watch = analyst.create_watch(terms=["customs"], filter={"site": NORTH, "country": "DE"})
    north.put_document("german", "customs", {"country": "DE"})
    north.put_document("french", "customs", {"country": "FR"})
    wait_until(lambda: get_delays(analyst, watch) == {NORTH: "withheld"})
    assert list_events(analyst, watch) == []

    north_admin.change_policy(released_fields=["country"])
    expect_events(cluster, analyst, watch, "customs", [(NORTH, "german")], [NORTH])
    wait_until(lambda: not get_delays(analyst, watch))


def test_share_filter_hides_documents_until_it_is_widened(cluster, analyst, north, north_admin):
    north_admin.change_policy(share_filters={OWN: {"country": "DE"}})
    north.put_documents(
        {"id": f"old-{each}", "text": "lawful", "metadata": {"country": each}} for each in ("DE", "FR")
    )
    watch = create_watch(analyst, terms=["lawful"])
    north.put_documents(
        {"id": f"new-{each}", "text": "lawful", "metadata": {"country": each}} for each in ("DE", "FR")
    )
    expect_events(cluster, analyst, watch, "lawful", [(NORTH, "new-DE")])

    north_admin.change_policy(share_filters={})
    expect_events(
        cluster, analyst, watch, "lawful", [(NORTH, each) for each in ("new-DE", "new-FR", "old-FR")]
    )


def test_required_purpose_delays_only_the_watches_without_one(cluster, analyst, north, north_admin):
    blank, stated = (create_watch(analyst, terms=["purposeful"], purpose=each) for each in (" ", "case 9"))
    north_admin.change_policy(require_purpose=True)
    north.put_document("purposeful", "purposeful")
    expect_events(cluster, analyst, stated, "purposeful", [(NORTH, "purposeful")], [NORTH])
    wait_until(lambda: get_delays(analyst, blank) == {NORTH: "refused"})
    assert list_events(analyst, blank) == []

    north_admin.change_policy(require_purpose=False)
    expect_events(cluster, analyst, blank, "purposeful", [(NORTH, "purposeful")], [NORTH])


def test_quota_delays_matches(cluster, analyst, north, north_admin):
    watch = create_watch(analyst, terms=["rationed"])
    north_admin.change_policy(quotas={OWN: 1})
    ids = []

    def put_until_refused():
        ids.append(f"rationed-{len(ids)}")
        north.put_document(ids[-1], "rationed")
        return get_delays(analyst, watch) == {NORTH: "refused"}

    wait_until(put_until_refused)
    north_admin.change_policy(quotas={OWN: None})
    expect_events(cluster, analyst, watch, "rationed", [(NORTH, each) for each in ids])


def test_watched_site_audits_the_watch_and_its_matches(cluster, analyst, north):
    north.put_document("audited-old", "auditable")
    watch = create_watch(analyst, terms=["auditable"], purpose="case 7 review")
    north.put_document("audited-new", "auditable")
    wait_until(lambda: list_events(analyst, watch))

    page = cluster.create_client(NORTH, "auditor").query_audit(kind="foreign_watch")
    records = [each.fields for each in page.records if each.fields["purpose"] == "case 7 review"]
    assert [(each["site"], each["hit_ids"]) for each in records] == [
        (OWN, ["audited-old"]),
        (OWN, ["audited-new"]),
    ]


def test_watch_with_too_many_existing_matches_is_refused_or_reported(cluster, analyst, north):
    north.put_documents(
        {"id": f"common-{index}", "text": "common"} for index in range(MAX_BASELINE_MATCHES + 1)
    )
    south, numbers = cluster.create_client(SOUTH, "loader"), count()
    try:
        with repeat_in_background(lambda: south.put_document(f"concurrent-{next(numbers)}", "common")):
            watch = analyst.create_watch(terms=["common"])
    except LimitExceededError as error:
        assert NORTH in error.detail
        assert analyst.list_watches() == []
        assert [each for each in list_events(analyst) if each[1].startswith("concurrent-")] == []
    else:
        wait_until(lambda: get_delays(analyst, watch) == {NORTH: "too_broad"})
    narrow = create_watch(analyst, terms=["common", "narrow"])
    expect_events(cluster, analyst, narrow, "common narrow", [], [NORTH])


def test_outage_of_a_watched_site(cluster, analyst):
    south = cluster.create_client(SOUTH, "loader")
    early = create_watch(analyst, terms=["outage"])
    south.put_document("before", "outage")
    cluster.kill(f"{SOUTH}-node-0")
    late = analyst.create_watch(terms=["outage"])
    assert [delay.site for delay in late.delays] == [SOUTH]
    wait_until(lambda: get_delays(analyst, early).keys() == {SOUTH})

    # The asking site is down while the other returns, so only the write times tell old from new.
    cluster.kill(f"{OWN}-gateway-0", f"{OWN}-node-0")
    cluster.restart(f"{SOUTH}-node-0")
    south.put_document("after", "outage")
    cluster.restart(f"{OWN}-node-0", f"{OWN}-gateway-0")
    expect_events(cluster, analyst, early, "outage", [(SOUTH, "before"), (SOUTH, "after")])
    expect_events(cluster, analyst, late, "outage", [(SOUTH, "after")])
