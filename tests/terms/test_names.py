"""Which spellings of a name match, in a text and through the term index."""

import random
import string
from itertools import product

import pytest

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.protocol.documents import Document
from tenbridge.terms.names import NameMatch, encode_names, match_names, select_name_rows

TOKENS = 'Maria Rossi Dr. Jr A. S.A. Ltd Co the de & and e , ; / ( ) " née aka Bank Müller 王 7'
EXACT, VARIANT, FUZZY = NameMatch.EXACT, NameMatch.VARIANT, NameMatch.FUZZY
CASES = [
    ("Maria Rossi", "Paid to Maria Rossi.", EXACT),
    ("Maria Rossi", "MARÍA   ROSSI's account", EXACT),
    ("Maria Rossi", "maria\nrossi", EXACT),
    ("Maria Rossi", "Maria **Rossi**", VARIANT),
    ("Maria Rossi", "> > to Maria\n> > Rossi", VARIANT),
    ("Maria Rossi", "Maria > Rossi", 0),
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
    ("Ann Abel", "ANNABEL", 0),
    ("Ann Abel", "AbelAnn", FUZZY),
    ("Smith Jones", "smithjones@example.com", FUZZY),
    ("Ann Smith-Jones", "Ann SmithJones", VARIANT),
    ("Sean ODWYER", "Sean O\u00b4Dwyer", VARIANT),
    ("Dr. Maria Rossi", "Dr. Maria Rossi", EXACT),
    ("Dr. Maria Rossi", "Maria Rossi", VARIANT),
    ("Prof. Dr.-Ing. Maria Rossi, PhD", "Rosi, Maria", FUZZY),
    ("Rossi, Dr Maria", "Maria Rossi", VARIANT),
    ("Dr. Maria Rossi", "Dr. Rossi", 0),
    ("Dr. Rossi", "Rossi", 0),
    ("Berg Jr., Paul", "Paul Berg", VARIANT),
    ("PAUL BERG III", "Paul Berg", VARIANT),
    ("Maria Rossi", "Rossi, Mrs. Maria", VARIANT),
    ("Paul Berg", "Berg Jr., Paul", VARIANT),
    ("J. Edgar Hoover", "Edgar Hoover", VARIANT),
    ("ROSSI MARIA ANNA", "Paid Maria Rossi", VARIANT),
    ("ROSSI MARIA ANNA", "TRANSFER MARIA ROSSI INVOICE 7", VARIANT),
    ("ROSSI MARIA ANNA", "Customer Rossi Maria withdrew cash", VARIANT),
    ("ROSSI MARIA ANNA", "Sent Rossi, Maria A.", VARIANT),
    ("ROSSI MARIA ANNA", "Maria A. Rossi", VARIANT),
    ("ROSSI MARIA A.", "Maria Rossi", VARIANT),
    ("ROSSI MARIA ANNA", "Rossi, Maria Luisa", 0),
    ("ROSSI MARIA ANNA", "Maria Anna", 0),
    ("DE LUCA MARCO ANTONIO", "Marco De Luca", VARIANT),
    ("DE LUCA MARCO ANTONIO", "Mr De Luca", 0),
    ("Maria Anna Rossi", "Maria Anna Kowalska", 0),
    ("Maria Anna Rossi", "MARIA ANNA KOWALSKA", 0),
    ("Maria Anna Rossi", "Kowalska, Maria Anna", 0),
    ("Maria Anna Rossi", "Anna Maria Kowalska", 0),
    ("Maria A. Rossi", "Maria A.", 0),
    ("Juan Carlos García López", "Mr Juan García called", VARIANT),
    ("García López, Carlos", "Carlos García", VARIANT),
    ("van der Berg, Peter", "Peter Berg", VARIANT),
    ("Maria Anna Luisa Rossi", "Maria Rossi", VARIANT),
    ("Maria Anna Luisa Rossi", "Maria A. L. Rossi", VARIANT),
    ("Maria Rossi", "Maria A.L. Rossi", VARIANT),
    ("Peter Berg", "Peter J. van der Berg", VARIANT),
    ("Maria Rossi", 'Maria "Mia" Rossi', VARIANT),
    ("Maria Rossi", "17 | Maria Anna | Rossi | Milan", VARIANT),
    ("Victor Price", "The victor named a price", 0),
    ("Frank Cash", "he was frank about cash", 0),
    ("Maria Rossi; Paul Berg", "Paul Berg", VARIANT),
    ("Maria Rossi, Paul Berg", "Maria Rossi", VARIANT),
    ("Maria Rossi / Paul Berg", "Berg, Paul", VARIANT),
    ("Maria Rossi e Paolo Neri", "Paolo Neri", VARIANT),
    ("Maria Rossi and Paul Berg", "Maria Berg", 0),
    ("Mr Paul & Mrs Maria Rossi", "Paul Rossi", VARIANT),
    ("Mr and Mrs Paul Berg", "Paul Berg", VARIANT),
    ("Rossi, Maria und Paul", "Paul Rossi", VARIANT),
    ("Rossi; Maria", "Maria Rossi", VARIANT),
    ("Rossi; Maria", "Maria", 0),
    ("Mr J & Mrs M Smith", "Smith, J.", VARIANT),
    ("王小明、李伟", "客户李伟的账户", VARIANT),
    ("Estate of the late Paul Berg", "Paul Berg", VARIANT),
    ("Priv.-Doz. Rainer Stoltz", "Rainer Stoltz", VARIANT),
    ("Mr. K. Venkatesan", "K Venkatesan", VARIANT),
    ("OOO Severstroy Invest", "Severstroy Invest LLC", VARIANT),
    ("Delta Shipping GmbH", "Delta Air Shipping", 0),
    ("Tan Nee Wah", "Mr Tan", 0),
    ("José Ortega y Gasset", "Jose Gasset", VARIANT),
    ("García López, Carlos Alberto", "Carlos Alberto Ruiz", 0),
    ("Maria Rossi née Neri", "Maria Neri", VARIANT),
    ("Maria Rossi (geb. Neri)", "Maria Rossi", VARIANT),
    ("Maria Rossi a.k.a. Mia Ross", "Mia Ross", VARIANT),
    ("Maria Rossi (joint account)", "Maria A. Rossi", VARIANT),
    ("Maria Rossi (joint account)", "a joint account", 0),
    ("Jürgen Müller", "JUERGEN MUELLER", FUZZY),
    ("Juergen Mueller", "Jürgen Müller", FUZZY),
    ("Harbour Lane Trading Ltd", "Harbour Lane Trading Limited", VARIANT),
    ("Harbour Lane Trading Ltd", "12 Harbour Lane", 0),
    ("Northern Steel Holdings", "Northern Holdings", 0),
    ("Nordvik Limited", "NORDVIK LTD", VARIANT),
    ("Nordvik Ltd", "Nordvik", 0),
    ("Nordvik SA", "Nordvik S. A.", VARIANT),
    ("Nordvik S. A.", "Nordvik SA", VARIANT),
    ("Nordvik GmbH & Co. KG", "Nordvik GmbH & Co. KG", EXACT),
    ("João Pedro Sá", "Joao Sa", VARIANT),
    ("Marks & Spencer", "Marks and Spencer", VARIANT),
    ("Marks and Spencer plc", "Marks & Spencer", VARIANT),
    ("Marks and Spencer", "Spencer", 0),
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
    assert list(match_names(text, encode_names(["Paul Other", name]))[:2]) == [0, expected]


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


def test_any_value_matches_itself_exactly():
    generator = random.Random(4)
    tokens = TOKENS.split()
    for _ in range(5_000):
        name = generator.choice([" ", " ", ""]).join(generator.choices(tokens, k=generator.randint(1, 7)))
        if any(map(str.isalnum, name)):
            assert match_names(name, encode_names([name]))[0] == EXACT, name


def test_the_longest_names_match():
    for name in (
        "a" * 127,
        " ".join(a + b for a, b in zip(string.ascii_lowercase + "abcde", "x" * 26 + "y" * 5, strict=True)),
    ):
        assert match_names(name, encode_names([name]))[0] == EXACT


@pytest.mark.parametrize("suffix", ["General Trading LLC", "bin Ali bin Saud Al Saud"])
@pytest.mark.parametrize("mention_count", [1, 1_000])
def test_names_that_share_words_are_decided(suffix, mention_count):
    syllables = (["Bak", "Dum", "Fol", "Gir"], ["ane", "iso", "otu", "ury"], ["lt", "mp", "ng", "sk"])
    names = [f"{''.join(each)} {suffix}" for each in product(*syllables)]
    text = f"Paid to Oasis {suffix}. " * mention_count + f"Then to {names[40]}."
    matches = match_names(text, encode_names(names))[: len(names)]
    assert {index: match for index, match in enumerate(matches) if match} == {40: EXACT}


def test_many_steps_change_no_match():
    """The matcher then excludes the names whose words the text lacks."""
    for name, text, expected in CASES:
        table = encode_names(["Zork Blip Quux", name])
        assert match_names("Zork Blip! " * 2_000 + "\n7 ! " + text, table)[1] == expected, name


@pytest.mark.parametrize("seed", range(4))
def test_list_of_names_that_repeat_words_matches_each_as_if_it_were_alone(seed):
    """The matcher then excludes names block by block. The further text starts anywhere in a block."""
    generator = random.Random(seed)
    syllables = (["Bak", "Dum", "Fol", "Gir"], ["ane", "iso", "otu", "ury"], ["lt", "mp", "ng"])
    names = [f"{''.join(each)} bin Ali bin Saud Al Saud" for each in product(*syllables)]
    cases = generator.sample(CASES, 6)
    mentions = [generator.sample(each.split(), generator.randint(5, 7)) for each in names[40:]]
    text = ", ".join([*names[:40], *map(" ".join, mentions)])
    text += "".join(f"\n{'7 ' * generator.randrange(16)}! {case_text}" for _, case_text, _ in cases)
    names += [name for name, _, _ in cases]
    matches = match_names(text, encode_names(names))[: len(names)]
    assert set(matches[:40]) == {EXACT}
    assert list(matches) == [match_names(text, encode_names([name]))[0] for name in names]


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
        for index in [*generator.choices(range(len(damaged)), k=3_000), *generator.choices(range(128), k=2)]:
            if index >= 8 or generator.random() < 0.1:
                damaged[index] = (
                    generator.randrange(256) if index < 128 or (index - 128) % 12 >= 8 else damaged[index]
                )
        try:
            select_name_rows(shard.terms.get_view(), shard.rows, bytes(damaged))
        except InvalidRequestError:
            refusal_count += 1
        else:
            assert max(match_names(text, bytes(damaged)), default=0) <= EXACT
    assert 0 < refusal_count < 500
