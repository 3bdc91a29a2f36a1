"""Which spellings of a name match, in a text and through the term index."""

import random
import string

import pytest

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.protocol.documents import Document
from tenbridge.terms.names import NameMatch, encode_names, match_names, select_name_rows

EXACT, VARIANT, FUZZY = NameMatch.EXACT, NameMatch.VARIANT, NameMatch.FUZZY
CASES = [
    ("Maria Rossi", "Paid to Maria Rossi.", EXACT),
    ("Maria Rossi", "MARÍA   ROSSI's account", EXACT),
    ("Maria Rossi", "maria\nrossi", EXACT),
    ("Maria Rossi", "Rossi, Maria and Maria Rosi and Maria Rossi", EXACT),
    ("Rossi, Maria", "ROSSI,MARIA", EXACT),
    ("Maria Rossi", "Mar\u200bia\u200bRossi", FUZZY),
    ("Maria Rossi", "Maria\u200bRossi", EXACT),
    ("Maria Rossi", "Rossi, Maria", VARIANT),
    ("Maria Rossi", "ROSSI/MARIA", VARIANT),
    ("Maria Rossi", "17 | Maria | Rossi | Milan", VARIANT),
    ("Maria Rossi", "Rossi | Maria Luisa | Milan", VARIANT),
    ("Maria Rossi", "maria.rossi@example.com", VARIANT),
    ("Maria Rossi", "Maria A. Rossi", VARIANT),
    ("Maria Rossi", "maria a rossi", VARIANT),
    ("Maria Rossi", "Maria Anne-Marie Rossi", VARIANT),
    ("Maria Rossi", "Maria de Rossi", VARIANT),
    ("Maria Rossi", "Rossi, Maria Luisa", VARIANT),
    ("Maria Anna Rossi", "Maria Rossi", VARIANT),
    ("Maria Anna Rossi", "Maria A. Rossi", VARIANT),
    ("Maria Anna Rossi", "Rossi, Anna Maria", VARIANT),
    ("Maria A. Rossi", "Maria Anna Rossi", VARIANT),
    ("Maria A. Rossi", "Rossi Maria", VARIANT),
    ("Rossi, Maria Anna", "Maria Rossi", VARIANT),
    ("Sean O'Dwyer", "SEAN ODWYER", VARIANT),
    ("Sean O'Dwyer", "Sean O Dwyer", VARIANT),
    ("Sean O'Dwyer", "Sean O\u2019Dwyer", EXACT),
    ("Sean ODwyer", "O'Dwyer, Sean", VARIANT),
    ("Luca Dangelo", "luca d'angelo", VARIANT),
    ("Jean-Pierre Martin", "Jean Pierre Martin", VARIANT),
    ("Jean-Pierre Martin", "Martin, Jeanpierre", VARIANT),
    ("Jeanpierre Martin", "Jean-Pierre Martin", VARIANT),
    ("Jean Pierre Martin", "Jean-Pierre Martin", VARIANT),
    ("Ann Smith Jones", "Ann Smith-Jones", VARIANT),
    ("Nordvik S.A.", "Nordvik SA", VARIANT),
    ("Nordvik SA", "Nordvik S.A.", VARIANT),
    ("Yahoo! Holdings", "Yahoo! Holdings", EXACT),
    ("An Do", "Mr Do, An", VARIANT),
    ("王小明", "客户王小明的账户", EXACT),
    ("김 민수", "김민수는", EXACT),
    ("Maria Rossi", "Maria Rosi", FUZZY),
    ("Maria Rosi", "Maria Rossi", FUZZY),
    ("Maria Rossi", "Mariah Rossi", FUZZY),
    ("Maria Rossi", "maria rsosi", FUZZY),
    ("Maria Rossi", "Russi, Maria A.", FUZZY),
    ("Maria Rossi", "Maria B. Rossis", FUZZY),
    ("Anna Wills", "Anna Wells", FUZZY),
    ("Anna Thier", "anna their", FUZZY),
    ("Sean ODwyer", "Sean O'Dwier", FUZZY),
    ("Sean O'Neil", "Sean O'Neal", FUZZY),
    ("Ann Smith-Jones", "Ann Smith-Jomes", FUZZY),
    ("Ann Smith-Jones", "Ann Smithjomes", FUZZY),
    ("Marco De Luca", "DeLuca, Marco", FUZZY),
    ("Ian McDonald", "IAN MC DONALD", FUZZY),
    ("Ian McDonald", "Ian Mc Donalt", 0),
    ("Ann Abel", "Annabel", 0),
    ("Иван Петров", "ПЕТРОФ Иван", FUZZY),
    ("Νίκος Παππάς", "Νίκος Παπάς", FUZZY),
    ("محمد الرشيد", "محمد الرشيت", FUZZY),
    ("Maria Rossi", "Mario Rosso", 0),
    ("Maria Rossi", "Maria Russo", 0),
    ("Anna Berg", "Anna Burg", 0),
    ("Maria Rossi", "Maria", 0),
    ("Maria Rossi", "M. Rossi", 0),
    ("Maria Rossi", "Maria paid Rossi", 0),
    ("Maria Rossi", "MARIA AND ROSSI", 0),
    ("Maria Rossi", "Maria's Rossi", 0),
    ("Maria Rossi", "Maria 12 Rossi", 0),
    ("Maria Rossi", "We called Maria. Rossi answered.", 0),
    ("Maria Rossi", "Maria; Rossi", 0),
    ("Maria Rossi", "Maria\n\nRossi", 0),
    ("Maria Rossi", "Maria Bianchi, Rossi Paolo", 0),
    ("Maria Rossi", "Maria Bianchi | Rossi Paolo", 0),
    ("Maria Rossi", "Maria Anna Luisa Rossi", 0),
    ("Maria Anna Rossi", "Maria Luisa Rossi", 0),
    ("Maria Anna Rossi", "Maria B. Rossi", 0),
    ("Maria Anna Rossi", "Anna Rossi", 0),
    ("Rossi, Maria Anna", "Anna Rossi", 0),
    ("Ann Smith-Jones", "Ann Smith", 0),
    ("Ann Abel", "Anna Bel", 0),
    ("Ali Ali", "Ali Khan", 0),
    ("王小明", "王明", 0),
    ("王小明", "明小王", 0),
    ("Fund 123456", "Fund 123457", 0),
]


@pytest.mark.parametrize(("name", "text", "expected"), CASES)
def test_a_spelling_matches_as_documented(name, text, expected):
    assert list(match_names(text, encode_names(["Paul Other", name]))) == [0, expected]


def find_candidates(shard, names):
    rows = select_name_rows(shard.terms.get_view(), shard.rows, encode_names(names))
    return {int(rows.get_id(row)) for row in rows.find_live_rows()} if rows else set()


@pytest.mark.parametrize("filler_count", [0, 3_000])
def test_the_index_selects_every_match(shard, filler_count):
    """Among many other words, a segment is probed instead of read in sequence."""
    generator = random.Random(1)
    fillers = [
        " ".join("".join(generator.choices("bcdfgkqvwxz", k=9)) for _ in range(40))
        for _ in range(filler_count)
    ]
    texts = [text for _, text, _ in CASES] + fillers
    shard.put_documents([Document(str(index), text) for index, text in enumerate(texts)])
    shard.run_jobs()
    for index, (name, _, expected) in enumerate(CASES):
        candidates = find_candidates(shard, [name])
        assert not expected or index in candidates, CASES[index]
        assert max(candidates, default=0) < len(CASES)
    assert find_candidates(shard, ["Absent Person", "Maria Absent"]) == set()


def measure_distance(left, right):
    """Optimal string alignment."""
    rows = [list(range(len(right) + 1))]
    for i, letter in enumerate(left, 1):
        rows.append([i])
        for j, other in enumerate(right, 1):
            costs = [rows[i - 1][j] + 1, rows[i][j - 1] + 1, rows[i - 1][j - 1] + (letter != other)]
            if i > 1 and j > 1 and (letter, left[i - 2]) == (right[j - 2], other):
                costs.append(rows[i - 2][j - 2] + 1)
            rows[i].append(min(costs))
    return rows[-1][-1]


def test_edits_agree_with_the_edit_distance(shard):
    generator = random.Random(2)
    words = sorted({"".join(generator.choices("bekz", k=generator.randint(4, 6))) for _ in range(400)})
    shard.put_documents([Document(str(index), f"Olga {word}") for index, word in enumerate(words)])
    for word in words[::8]:
        names, candidates = encode_names([f"Olga {word}"]), find_candidates(shard, [f"Olga {word}"])
        for index, other in enumerate(words):
            is_near = max(len(word), len(other)) >= 5 and measure_distance(word, other) == 1
            expected = EXACT if word == other else FUZZY if is_near else 0
            assert (match_names(f"Olga {other}", names)[0], index in candidates) == (expected, bool(expected))


@pytest.mark.parametrize("name", ["", "?!", "a " * 32, "a" * 128])
def test_an_invalid_name_is_refused_by_its_index(name):
    with pytest.raises(InvalidRequestError, match=r"names\[1\]=.* must have 1 to 31 words"):
        encode_names(["Maria Rossi", name])


def test_the_longest_names_match():
    for name in (
        "a" * 127,
        " ".join(a + b for a, b in zip(string.ascii_lowercase + "abcde", "x" * 26 + "y" * 5, strict=True)),
    ):
        assert match_names(name, encode_names([name]))[0] == EXACT


def test_a_name_that_repeats_a_word_fails_instead_of_running_on():
    with pytest.raises(LimitExceededError):
        match_names("ha " * 100, encode_names(["ha " * 20 + "ho"]))


def test_a_damaged_table_is_refused_or_harmless(shard):
    generator = random.Random(3)
    text = "Rossi, Maria A. and Jean-Pierre O'Neil 王小明"
    shard.put_text(text)
    table = encode_names(["Maria Anna Rossi", "Jeanpierre O'Neil", "王小明"])
    refusal_count = 0
    for _ in range(500):
        damaged = bytearray(table[: len(table) - generator.choice([0, 0, 0, 5])])
        for index in [*generator.choices(range(len(damaged)), k=3_000), *generator.choices(range(104), k=2)]:
            if index >= 8 or generator.random() < 0.1:
                damaged[index] = (
                    generator.randrange(256) if index < 104 or (index - 104) % 12 >= 8 else damaged[index]
                )
        try:
            select_name_rows(shard.terms.get_view(), shard.rows, bytes(damaged))
        except InvalidRequestError:
            refusal_count += 1
        else:
            assert max(match_names(text, bytes(damaged)), default=0) <= EXACT
    assert 0 < refusal_count < 500
