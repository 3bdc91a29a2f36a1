"""A spelling of a name that a rule can recognise gives a hit or a possible match."""

import msgspec
import pytest

from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.documents import Document
from tenbridge.terms import matching
from tenbridge.terms.filters import create_selection
from tenbridge.terms.matching import RowMatcher
from tenbridge.terms.row_sets import list_live_rows
from tests.search.support import run_steps
from tests.terms.support import TermShard

HIT, POSSIBLE, MISS = "hit", "possible", "miss"


@pytest.fixture(scope="module")
def shard(tmp_path_factory):
    return TermShard(tmp_path_factory.mktemp("names"))


def search_names(shard, names, released_fields=None, **options):
    """Return the number of hits, and the names with a possible match."""
    selection, reader = create_selection(SearchRequest("", names=names, **options)), shard.open_reader()
    matcher = RowMatcher(
        selection,
        {0: shard.rows},
        {0: shard.terms.get_view()},
        {0: reader},
        released_fields,
        finds_possible_names=True,
    )
    rows = list_live_rows(run_steps(matcher.select_candidates()))
    hit_count = sum(matcher.verify_terms(each, reader.read_documents([each[1]])[0]) for each in rows)
    run_steps(matcher.probe_conditions())
    first_index = len(selection.phrases) + len(selection.clauses)
    return hit_count, [names[index - first_index] for index in sorted(matcher.possible_conditions)]


def classify_name(shard, name, text="", metadata=None, released_fields=None):
    shard.put_text(text, metadata)
    hit_count, possible_names = search_names(shard, ["Other Person", name], released_fields)
    assert possible_names in ([], [name]) and not (hit_count and possible_names)
    return HIT if hit_count else POSSIBLE if possible_names else MISS


@pytest.mark.parametrize(
    ("name", "text", "expected"),
    [
        ("Maria Rossi", "Paid to Maria Rossi, or M. Rossi.", HIT),
        ("Maria Rossi", "Transfer M. Rossi", POSSIBLE),
        ("Maria Rossi", "Maria called. The payee is Rossi, M.", POSSIBLE),
        ("Maria Rossi", "SEPA CREDIT M ROSSI RENT", POSSIBLE),
        ("ROSSI MARIA", "paid to M. Rossi today", POSSIBLE),
        ("ROSSI MARIA", "SEPA CREDIT M ROSSI RENT", POSSIBLE),
        ("ROSSI MARIA ANNA", "paid to M. Rossi today", POSSIBLE),
        ("Dr. Maria Anna Rossi", "paid to M. A. Rossi today", POSSIBLE),
        ("Maria Anna Rossi", "paid to M.A. Rossi today", POSSIBLE),
        ("John Smith", "paid to Mr J.R. Smith today", POSSIBLE),
        ("John Robert Smith", "paid to Smith, J.R., today", POSSIBLE),
        ("John Robert Smith", "CREDIT MR JR SMITH", POSSIBLE),
        ("Maria Garcia Lopez", "paid to M. Garcia today", POSSIBLE),
        ("Jean-Pierre Dubois", "paid to J. Dubois today", POSSIBLE),
        ("van der Berg, Maria", "paid to M. van der Berg today", POSSIBLE),
        ("Maria Rossi", "paid to P. Rossi and M. Bianchi", MISS),
        ("Maria Rossi", "paid to Maria R. Smith", MISS),
        ("Maria Rossi", "paid to M. R. today", MISS),
        *(
            (each, "A small fee. I will take the shop's cash at a price", MISS)
            for each in ("Anna Small", "Ian Will", "Susan Cash", "Amy Price")
        ),
        ("Maria Rossi", "paid to m rossi today", POSSIBLE),
        ("Nordvik Trading Ltd", "paid to N. Trading Ltd", MISS),
        ("Barrister Ngozi Eze", "paid to Ngozi Eze today", POSSIBLE),
        ("Barrister Ngozi Eze", "paid to Chioma Ngozi Eze today", MISS),
        ("POPESCU ION VASILE", "Reference: CREDIT POPESCU ION RENT", POSSIBLE),
        ("Juan Carlos Perez", "paid to Juan Carlos Garcia", MISS),
        ("Maria de la Cruz", "MARIA DE LA TORRE AND JOSE DE LA CRUZ", MISS),
        ("Maria de la Cruz", "MARIA DELA CRUZ", HIT),
        ("Ilona Varga 1975", "paid to Ilona Varga today", POSSIBLE),
        ("Ilona Varga", "paid to Ilona and Peter Varga today", POSSIBLE),
        ("Ilona Varga", ":59F:/123\n1/VARGA\n1/ILONA", POSSIBLE),
        ("['Carla Bianchi', 'Zoe Katzmann']", "paid to Zoe Katzmann", HIT),
        ('["Carla Bianchi","Zoe Katzmann"]', "paid to Carla Bianchi", HIT),
    ],
)
def test_spelling_in_a_text(shard, name, text, expected):
    assert classify_name(shard, name, text) == expected


@pytest.mark.parametrize(
    ("name", "value", "expected"),
    [
        ("Maria Rossi", "Rossi, Maria", POSSIBLE),
        ("Maria Rossi", "maria.rossi", POSSIBLE),
        ("Mrs Maria Rossi", {"parties": ["Payment of the rent to Maria Anna Rossi in May"]}, POSSIBLE),
        ("Nordvik Trading Ltd", "NORDVIK TRADING", POSSIBLE),
        ("李秀英", "李秀英", POSSIBLE),
        *(
            (each, each, POSSIBLE)
            for each in ("Gazprombank", "3M Company", "maria de los angeles garcia lopez")
        ),
        ("Jan van der Berg", "Mr Jan van der Berg", POSSIBLE),
        ("Sean O'Dwyer", "Sean ODwyer", POSSIBLE),
        ("Maria Rossi", "payment to maria a. b. rossi for rent", POSSIBLE),
        ("Maria Rossi", "Maria Bianchi; Rossi", MISS),
    ],
)
def test_name_in_visible_metadata(shard, name, value, expected):
    assert classify_name(shard, name, "A note", {"customer": value}) == expected
    assert classify_name(shard, name, "A note", {"customer": value}, frozenset(["customer"])) == expected
    assert classify_name(shard, name, "Maria. Rossi", {"customer": value}, frozenset(["kind"])) == MISS


def test_name_in_two_fields_is_a_possible_match(shard):
    metadata = {"family_name": "Rossi", "born": 1975, "given_name": "Maria"}
    assert classify_name(shard, "Maria Rossi", "A note", metadata) == POSSIBLE
    assert classify_name(shard, "Maria Rossi", "A note", metadata, frozenset(["given_name"])) == MISS


def test_possible_match_satisfies_the_other_conditions(shard):
    shard.put_text("cash was paid to M. Rossi", {"kind": "aml"})
    assert search_names(shard, ["Maria Rossi"], terms=["was paid"], filter={"kind": "aml"})[1]
    assert not search_names(shard, ["Maria Rossi"], terms=["paid cash"])[1]
    assert not search_names(shard, ["Maria Rossi"], filter={"kind": "fraud"})[1]


def test_common_name_leaves_no_other_name_undecided(tmp_path, monkeypatch):
    """Only `Maria R` is adjacent in more texts than are read."""
    monkeypatch.setattr(matching, "MAX_PROBE_READ_COUNT", 8)
    monkeypatch.setattr(matching, "MIN_NAME_READ_COUNT", 4)
    texts = [
        *["Peter Smith made a call", "Paul A. Ali; Maria R. Reid"] * 20,
        "Mr K. met Peter Okafor",
        "to Z. Katzmann",
    ]
    (shard := TermShard(tmp_path)).put_documents(
        [Document(str(index), text, msgspec.json.encode({})) for index, text in enumerate(texts)]
    )
    names = ["Anna Smith", "Kemi Okafor", "Zoe Katzmann", "Absent Person", "Maria Rossi"]
    assert search_names(shard, names) == (0, ["Zoe Katzmann", "Maria Rossi"])


def test_frequent_metadata_value_is_no_possible_match_of_a_similar_name(tmp_path, monkeypatch):
    monkeypatch.setattr(matching, "MAX_PROBE_READ_COUNT", 4)
    metadata = msgspec.json.encode({"bank": "Bank of England", "customer": "Maria Rossi"})
    (shard := TermShard(tmp_path)).put_documents([Document(str(index), "", metadata) for index in range(20)])
    assert search_names(shard, ["Bank of Nordvik"]) == (0, [])
    assert search_names(shard, ["ROSSI MARIA ANNA"]) == (0, ["ROSSI MARIA ANNA"])
