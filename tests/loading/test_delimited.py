"""CSV and TSV rows are read as they were written, or the file is refused."""

import csv
import gzip
import io
import tracemalloc
from contextlib import suppress
from itertools import permutations

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tenbridge.loading import records
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.readers import InputReader
from tenbridge.loading.rows import MalformedInputError
from tests.loading.support import get_structural_error, map_input, write_file

RAGGED = {"allow_ragged_rows": True}
with_and_without_ragged_rows = pytest.mark.parametrize("settings", [{}, RAGGED], ids=["strict", "ragged"])


def read_table(directory, content, **settings):
    """Return (id, text, private) of each row."""
    documents, rejections = map_input(write_file(directory / "a.csv", content), **settings)
    assert rejections == []
    return [(document["id"], document["text"], document.get("private")) for document in documents]


def get_table_error(directory, content, **settings):
    return get_structural_error(write_file(directory / "a.csv", content), **settings)


@with_and_without_ragged_rows
@pytest.mark.parametrize(
    ("content", "expected_line"),
    [
        ("id,text,private\nn1,Caller gave account 44556611\nand hung up,true\n", 2),
        ("id,text,private\nn1,Cut sho", 2),
        ("id,text,private\n1,a,\n2,b\n3,c,yes\n", 3),
        ("id,text,private,branch\nn1,Caller\n\nhung up,true,\n", 2),
        ("id,text,private,branch\nn1,Caller,,\nhung up,true,\n", 3),
        ("id,text,branch\nn1,Caller gave,x\nthe account\nand hung up,Leeds\n", 3),
        ("id,text,private,note\nn1,He said, no,true,\nn2,Dear Sir,,true,\n", 2),
        ("id,text,private,note,\nn1,a,no,b\nn2,Dear Sir,,true,\n", 3),
        ("id,text,\nn1,Hello, world,\n", 2),
        ("id,text,private\na,secret,false,\na,secret, closed,true,\n", 3),
        ("id,private,text\na,,secret\na,X,secret, closed\nb,,public\n", 3),
        ("id,text,private\n8,a,no\n9,b,no\n10,one, two,yes\n", 4),
    ],
)
def test_row_with_displaced_cells_is_refused(tmp_path, content, expected_line, settings):
    error = get_table_error(tmp_path, content, **settings)
    assert error.detail.startswith(f"{tmp_path}/a.csv:{expected_line}: the row has ")


@with_and_without_ragged_rows
@pytest.mark.parametrize("damage", [", x", ",x,z"])
@pytest.mark.parametrize("damaged_column", ["text", "name"])
def test_unquoted_delimiter_is_refused_in_any_column_order(tmp_path, damaged_column, damage, settings):
    values = {"id": "a", "name": "Doe", "text": "secret", "private": "true"}
    values[damaged_column] += damage
    for columns in permutations(values):
        content = f"{','.join(columns)}\n{','.join(map(values.get, columns))}\n"
        assert get_table_error(tmp_path, content, **settings).line == 2


@with_and_without_ragged_rows
@pytest.mark.parametrize(
    "text",
    [
        "Caller gave account 44556611,\nand hung up",
        "Asked about account 44556611, no\nanswer",
        "Dear Ms Lopez,\n\nyour account 44556611\nis frozen",
        "Caller gave\nhis name, account 44556611,\nand hung up",
        "First, he gave\nhis name, account 44556611,\nhis age, 45, no\naddress",
    ],
)
@pytest.mark.parametrize("last_columns", ["", ",branch", ",branch,note"])
def test_private_row_with_an_unquoted_line_break_is_refused(tmp_path, text, last_columns, settings):
    text = text.replace(",\n", "," * (1 + last_columns.count(",")) + "\n")
    lines = ["id,text,private", "1,a,", "2,b,no", f"3,{text},true", "4,d,"]
    error = get_table_error(tmp_path, "".join(f"{line}{last_columns}\n" for line in lines), **settings)
    assert 4 <= error.line <= 4 + text.count("\n")


@with_and_without_ragged_rows
@pytest.mark.parametrize(
    "content",
    [
        "id,text,private\nn1,Frozen account 4417,\nwe paid, late,true\n",
        "id,text,private\nn1,Frozen account 4417,\n250, he said,true\n",
        "id,text,private\nn1,Frozen account 4417,\nDear Ms Lopez, as discussed,\nit stays frozen,true\n",
        "id,text,private\nn1,Frozen account 4417,\nDear Ms Lopez, as discussed,\nit stays, frozen,true\n",
        "id,text,private\nn1,Frozen account 4417,no\n12,13,\nit stays frozen,true\n",
        "id,text,private\nn1,Frozen account 4417,\nwe paid, late, twice,true\n",
        "id,text,private\n101,secret,no\n250,000 moved,late,again,true\n",
        "id,case_id,text,private\n101,81,secret,no\n102,50 EUR,late,again,true\n",
        "id,private,text\nn1,true,Asked about it\nHe said, no, use 4417\n",
        "id,private,text\nn1,true,Asked about it\n12,no,use 4417\nHe said, no, never\n",
        "id,private,text\nn1,true,Asked about it\n12,no,use 4417\nand hung up\n",
        "id,private,text\n11,true,Asked about it\n12,no,use 4417\nand hung up\n",
        "id,private,text,branch\nn1,true,Caller\nsaid,no\n",
        "id,private,text,note,branch\nn1,true,Caller gave\naccount 4417,,Leeds\n",
        "id,text,private,note\nn1,a,true,Asked about it\nHe said, use 4417, no, never\n",
        "id,text,private\n9001,Frozen account 4417,no\n12,13,\nit stays frozen,true\n",
        pytest.param(
            "id,text,private\nn1,Frozen account 4417,\nn7,late,true\n",
            marks=pytest.mark.xfail(strict=True, reason="the same bytes are a valid export of two rows"),
        ),
    ],
)
@pytest.mark.parametrize("last_row", ["", "n2,no,no\n"], ids=["last", "before a row"])
def test_fragment_that_resembles_a_shared_row_is_refused(tmp_path, content, last_row, settings):
    assert get_table_error(tmp_path, content + last_row, **settings).line >= 2


@with_and_without_ragged_rows
@pytest.mark.parametrize("start", ["250,000 moved", "102,50 EUR", "250, he said", "102,000,000 moved"])
@pytest.mark.parametrize(("column", "cell"), [("", ""), ("case_id,", "81,")])
def test_fragment_before_a_line_that_starts_with_a_number_is_refused(tmp_path, start, column, cell, settings):
    content = f"id,{column}text,private\n100,{cell}a,no\n101,{cell}secret,no\n{start},late,again,true\n"
    assert get_table_error(tmp_path, content, **settings).line in (3, 4)


@pytest.mark.parametrize(
    ("content", "settings"),
    [
        ("id, text, private\nn1, a, \nnote two, b, yes\n", {}),
        ("id,text,private\nn1,a,\nn2, b,yes\n", {}),
        ("id,text,private\nn1,a,\nnote two, b,yes\n", {"quoting": "standard"}),
        ('name,id,text,private\nRossi,n1,a,\n"van Dam, Jo",n2,b,yes\n', {}),
    ],
)
def test_space_after_a_delimiter_is_no_fragment(tmp_path, content, settings):
    assert [row[1:] for row in read_table(tmp_path, content, **settings)] == [("a", None), ("b", True)]


@pytest.mark.parametrize(
    "content",
    [
        "id,text,private\n1,a,yes,\n2,b,no,\n",
        "id,text,private,,\n1,a,1.0\n2,b,0.0,,\n",
        "id,text,private\n--,----,-------\n1,a,1\n2,b,0\n",
        " id | text | private\n----+------+---------\n  1 | a    | t\n  2 | b    | f\n",
        "\ufeffid,text,private\n1,a,yes\n\ufeffID,Text,Private\n2,b,no\n\ufeff",
        '\ufeff"id","text","private"\n1,a,yes\n\ufeff"id","text","private"\n2,b,no\n',
    ],
)
def test_padding_and_repeated_headers_are_ignored(tmp_path, content):
    assert read_table(tmp_path, content) == [("1", "a", True), ("2", "b", False)]


@pytest.mark.parametrize(
    "content",
    [
        "id,text,private,note\n1,a,yes\n2,b,no\n",
        "id,text,private,note,branch\n1,a,yes,x,y\n2,b,no\n",
        "id,text,private\n1,a,yes,\n2,b,no,,\n",
        "id,text,private\n1,a,yes\n2,b,no,\n",
        "id,text,private\n1,a,yes,\n2,b,no\n",
    ],
)
def test_rows_of_different_widths_need_an_option(tmp_path, content):
    assert "--allow-ragged-rows" in get_table_error(tmp_path, content).cause
    assert read_table(tmp_path, content, **RAGGED) == [("1", "a", True), ("2", "b", False)]


def test_unquoted_line_breaks_in_a_file_without_flags_are_refused(tmp_path):
    content = "id,text,branch\nn1,Caller gave\nthe account\nand hung up,Leeds\n"
    assert get_table_error(tmp_path, content).line == 2
    assert get_table_error(tmp_path, content, **RAGGED).line == 3


@pytest.mark.parametrize("other_row", ["", "n2,b,\n"])
def test_unquoted_delimiter_before_an_empty_last_cell_is_refused(tmp_path, other_row):
    assert "','" in get_table_error(tmp_path, f"id,text,branch\nn1,Hello, world,\n{other_row}").cause


@pytest.mark.parametrize(
    "trailer", ["(2 rows)\n", "T|1\n", "T|2|2024-03-15|250|end", "\n2 rows selected.\n\n|||\n", 'Total: 2"']
)
def test_trailer_needs_an_option(tmp_path, trailer):
    content = f"type|id|text|private\nD|1|a|true\nD|2|b|\n{trailer}"
    assert "--skip-footer" in get_table_error(tmp_path, content).cause
    assert read_table(tmp_path, content, skip_footer=1) == [("1", "a", True), ("2", "b", None)]


def test_footer_option_skips_no_private_row(tmp_path):
    content = 'id,text,private\n1,a,no\n1,"a, b",yes\n\n(2 rows)\n'
    assert get_table_error(tmp_path, content, skip_footer=2).line == 3


@pytest.mark.parametrize(
    "content", ['"Account\nNo",id,text\n007,1,a\n,2,\n', 'id;"Account\nNo";text\n1;007;a\n2;;\n']
)
def test_header_cell_may_have_a_line_break(tmp_path, content):
    documents, (rejection,) = map_input(write_file(tmp_path / "a.csv", content))
    assert documents == [{"id": "1", "text": "a", "metadata": {"account_no": "007"}}]
    assert rejection.line == 4


@pytest.mark.parametrize("delimiter", ",;\t|")
def test_stray_quotes_merge_no_rows(tmp_path, delimiter):
    content = 'id,text,private\n1,"Urgent,no\n2,secret,yes\n3,TV 55",no\n4,d,no\n'.replace(",", delimiter)
    expected_rows = [
        ("1", '"Urgent', False),
        ("2", "secret", True),
        ("3", 'TV 55"', False),
        ("4", "d", False),
    ]
    assert get_table_error(tmp_path, content).cause.startswith("lines 2 to 4 are either")
    assert read_table(tmp_path, content, quoting="none") == expected_rows
    assert [row[0] for row in read_table(tmp_path, content, quoting="standard")] == ["1", "4"]


@pytest.mark.parametrize("delimiter", ",;\t|")
@pytest.mark.parametrize(
    "content",
    [
        'id,text\n1,"Urgent\n2,b\n3,TV 55"\n',
        'id,text,private\n1,"Urgent,\n2,b,\n3,TV 55",\n',
        'id,text,private\nb,"first,false\na,second",true\n',
        'id,text,private\n1,"Urgent,no\n2,secret,X\n3,TV 55",no\n',
        'id,text,private,note\n1,"Urgent,no\n2,secret,yes\n3,TV 55",no\n',
        'id,text,private\n1,"Urgent, he said,no\n2,secret,yes\n3,TV 55",no\n',
        'id,text,private\n1,"Cut off\n2,secret, very,yes\n3,TV 55",no\n',
        'id,private,text\n1,no,"Urgent\n2,yes,secret, very\n3,,TV 55"\n',
        'id,text,private\n1,"Secret, he said,yes\n2,b\n3,TV 55",no\n',
    ],
)
def test_quoted_value_that_may_have_absorbed_rows_is_refused(tmp_path, content, delimiter):
    error = get_table_error(tmp_path, content.replace(",", delimiter))
    assert error.line == 2 and "--quoting" in error.cause


@pytest.mark.parametrize(
    ("content", "expected_texts"),
    [
        ('id,text\n1,"Dear Sir\nAs agreed, we paid"\n', ["Dear Sir\nAs agreed, we paid"]),
        ('id,text\n1,"Total\n1,000 EUR"\n2,"a, b"\n', ["Total\n1,000 EUR", "a, b"]),
        ('id,text,private\n1,"Dear Sir,\nwe paid, late",no\n', ["Dear Sir,\nwe paid, late"]),
        ('id\ttext\n1\t"a ""b"""\n2\t"c\n\nd"\n', ['a "b"', "c\n\nd"]),
        ('id\ttext\n1\t"a ""b"""\n2\tc\n', ['a "b"', "c"]),
    ],
)
def test_quoted_text_needs_no_option(tmp_path, content, expected_texts):
    assert [text for _, text, _ in read_table(tmp_path, content)] == expected_texts


@pytest.mark.parametrize("delimiter", ",|")
def test_other_quoted_rows_decide_about_prose_but_not_about_absorbed_rows(tmp_path, delimiter):
    start = "id,text,private\n" + "".join(f'{index},"a, b",no\n' for index in range(5))
    prose = '8,"The field\nV(w,x,y,z) is\nconstant\nhere",no\n'
    assert len(read_table(tmp_path, (start + prose).replace(",", delimiter))) == 6
    assert get_table_error(tmp_path, f"id,text,private\n{prose}".replace(",", delimiter)).line == 2
    stray_quotes = '7,"Urgent,no\n8,secret, very,yes\n9,TV 55",no\n'
    assert get_table_error(tmp_path, (start + stray_quotes).replace(",", delimiter)).line == 7


def test_quoted_prose_and_other_flags_are_no_private_row(tmp_path):
    text = "Asked, yes\nThen, on Monday, 1,000 left"
    content = f'id,urgent,text,private,open,new\n1,yes,"{text}",no,yes,yes\n2,yes,"a\nb",no,yes,yes\n'
    assert read_table(tmp_path, content) == [("1", text, False), ("2", "a\nb", False)]


@pytest.mark.parametrize("delimiter", "\t|")
@pytest.mark.parametrize("text", ['"Urgent" said the caller', '"Urgent'])
def test_dump_keeps_its_plain_quotes(tmp_path, text, delimiter):
    texts = ["a", '"Hello"', text, "b", 'a "c" d']
    content = "".join(f"{key}{delimiter}{each}\n" for key, each in [("id", "text"), *enumerate(texts)])
    assert [text for _, text, _ in read_table(tmp_path, content)] == texts


@pytest.mark.parametrize(
    "content", ['id,text\n1,"Urgent\n', 'id;text\n1;"a" b\n', 'id\ttext\n1\t"a" b\n2\t"c\nd"\n']
)
def test_unbalanced_quote_is_refused_unless_the_file_is_a_valid_dump(tmp_path, content):
    error = get_table_error(tmp_path, content)
    assert error.line == 2 and "--quoting none" in error.cause


def test_quoted_row_above_the_limit_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(records, "MAX_BODY_BYTES", 100)
    assert "limit of 100 characters" in get_table_error(tmp_path, "id,text\n1" + ',"a\n"' * 50).cause


@pytest.mark.parametrize("row", ['{},"{}\nx"\n', '{}\t"{}"\n'], ids=["multi-line", "buffered dump"])
def test_memory_does_not_grow_with_the_file(tmp_path, monkeypatch, row):
    monkeypatch.setattr(records, "_MAX_BUFFERED_BYTES", 10_000)
    content = row.format("id", "text").replace("\nx", "") + row.format(1, "a" * 2_000) * 2_000
    reader = InputReader([write_file(tmp_path / "a.csv", content)], LoadOptions(skip_footer=2))
    tracemalloc.start()
    try:
        assert sum(1 for _ in reader.read_rows()) >= 1_998
        assert tracemalloc.get_traced_memory()[1] < len(content) / 4
    finally:
        tracemalloc.stop()


@given(
    st.lists(st.tuples(st.text('a" ', max_size=3), st.text('a" ', max_size=3), st.booleans()), max_size=5),
    st.permutations(["id", "text", "private"]),
)
def test_dump_is_refused_or_keeps_every_row_and_flag(tmp_path_factory, rows, columns):
    lines = ["\t".join(columns)]
    for index, (prefix, suffix, private) in enumerate(rows):
        values = {"id": index, "text": f"{prefix}{index}{suffix}", "private": private}
        lines.append("\t".join(str(values[name]) for name in columns))
    try:
        saved_rows = read_table(tmp_path_factory.mktemp("dump"), "\n".join(lines))
    except MalformedInputError as error:
        assert "are either separate rows" in error.cause
        return
    assert [(row_id, text.strip('a" '), private) for row_id, text, private in saved_rows] == [
        (str(index), str(index), row[2]) for index, row in enumerate(rows)
    ]


@given(
    st.lists(st.text('a,;" \n', max_size=12), max_size=5),
    st.sampled_from(",;\t|"),
    st.permutations(["id", "text", "private"]),
    st.booleans(),
)
def test_quoted_prose_is_read_unchanged(tmp_path_factory, texts, delimiter, columns, has_quoted_delimiter):
    """A quoted delimiter in the first row rules out the literal reading. Without one, a refusal is valid."""
    texts = [delimiter, *texts] if has_quoted_delimiter else texts
    expected_rows = [(str(index), f"<{text}>", True) for index, text in enumerate(texts)]
    file = io.StringIO()
    writer = csv.DictWriter(file, columns, delimiter=delimiter)
    writer.writeheader()
    writer.writerows(dict(zip(("id", "text", "private"), row, strict=True)) for row in expected_rows)
    try:
        assert read_table(tmp_path_factory.mktemp("quoted"), file.getvalue()) == expected_rows
    except MalformedInputError as error:
        assert not has_quoted_delimiter and "--quoting" in error.cause


def test_line_break_escape_is_loaded_with_one_warning(tmp_path):
    warnings, text = [], "called\\nNo answer"
    rows = read_table(tmp_path, f"id\ttext\n1\t{text}\n2\t{text}\n", on_warning=warnings.append)
    assert [row[1] for row in rows] == [text, text]
    assert [each.partition(": ")[0] for each in warnings] == [f"{tmp_path}/a.csv:2"]


@pytest.mark.parametrize("file_encoding", ["utf-8", "utf-16-le", "utf-16-be", "utf-32-le"])
@pytest.mark.parametrize("settings", [{}, {"encoding": "utf-8"}, {"encoding": "cp1252"}])
def test_byte_order_mark_selects_the_encoding(tmp_path, file_encoding, settings):
    content = gzip.compress("\ufeffid,case_id,text\nn1,c1,café\n".encode(file_encoding))
    documents, _ = map_input(write_file(tmp_path / "a.csv.gz", content), **settings)
    assert [(document["id"], document["text"]) for document in documents] == [("n1", "café")]


@pytest.mark.parametrize(
    ("name", "content", "expected_message"),
    [
        ("a.csv", "id,text\n1,a\n".encode("utf-16-le"), "--encoding"),
        ("a.csv", b"id,text\n" + b"1,a\n" * 5_000 + b"2,caf\xe9\n", "a.csv:5002: the file is not text"),
        ("a.csv", b"PK\x03\x04\x14\x00\xff", "save it as XLSX"),
        ("a.csv.gz", gzip.compress(b"id,text\n1,a\n", mtime=0)[:-8], "invalid gzip"),
    ],
    ids=["utf-16", "cp1252", "workbook", "truncated"],
)
def test_undecodable_file_names_the_cause(tmp_path, name, content, expected_message):
    assert expected_message in get_structural_error(write_file(tmp_path / name, content)).detail


def test_text_file_in_utf_16_without_a_mark_needs_its_encoding(tmp_path):
    path = write_file(tmp_path / "a.txt", "wire".encode("utf-16-le"))
    documents, (rejection,) = map_input(path)
    assert documents == [] and "--encoding" in rejection.detail
    assert map_input(path, encoding="utf-16-le")[0][0]["text"] == "wire"


@with_and_without_ragged_rows
@pytest.mark.parametrize(
    ("content", "expected_line"),
    [
        ("id,text,urgent\n1,a,no\nid,text,private\n2,b,yes\n", 3),
        ("id,text,kind\n1,a,aml\ncase_id,text,private\n2,b,true\n", 3),
        ("id,text,kind\n1,a,aml\nid,body,private\n2,b,true\n", 3),
        ("id,text,kind\n1,a,aml\nid,What did the customer say,private\n2,b,true\n", 3),
        ("id,text,kind\n1,a,aml\nref,body,Private\n2,b,no\n3,c,yes\n", 3),
        ("id,text,kind,branch\n1,a,aml,x\nref,body,text,private\n2,b,c,true\n", 3),
        ("id,text,kind\n1,a,amlid,text,private\n2,b,true\n", 2),
        ("id,text,done,private\n1,a,no,noid,text,private,done\n2,b,yes,no\n", 2),
    ],
)
def test_second_header_with_other_columns_is_refused(tmp_path, content, expected_line, settings):
    error = get_table_error(tmp_path, content, **settings)
    assert error.line == expected_line and "second header" in error.cause


@pytest.mark.parametrize("name", ["Customer was contacted by phone", "2024", "No"])
@pytest.mark.parametrize("last_names", [("private", "private"), ("branch", "PRIVATE_FLG")])
def test_reordered_second_header_is_refused(tmp_path, name, last_names):
    columns = ("id", "text", name, last_names[0])
    for second_columns in set(permutations((*columns[:3], last_names[1]))) - {columns}:
        error = get_table_error(tmp_path, f"{','.join(columns)}\n1,a,b,no\n{','.join(second_columns)}\n")
        assert error.line == 3 and "second header" in error.cause


@pytest.mark.parametrize("values", ["Text,Private", "Text,ID"])
@pytest.mark.parametrize("start", ["n,a,no", "7,a,", "n,The customer asked for a call,"])
def test_line_with_the_values_of_a_row_is_no_header(tmp_path, start, values):
    content = f"id,text,private,channel,kind\n{start},{values}\nm,b,,Mail,Business\n"
    assert len(read_table(tmp_path, content)) == 2


@pytest.mark.parametrize(
    "content",
    [
        "id\ttext\tauthor\nn\ta\tCORP\\n123456\n",
        "id,text,privately_held\nn,a,yes\n",
        "id,text,channel,segment\nn,a,Text,Private\n",
        pytest.param(
            "id,text,channel,kind\nn,a,Text,ID\n",
            marks=pytest.mark.xfail(strict=True, reason="the line is also a valid second header"),
        ),
    ],
)
def test_metadata_that_resembles_a_defect_is_loaded(tmp_path, content):
    assert read_table(tmp_path, content) == [("n", "a", None)]


@with_and_without_ragged_rows
@pytest.mark.parametrize("delimiter", [",", ";", "\t", ", "])
@pytest.mark.parametrize("columns", list(permutations(["id", "text", "private", "branch"])), ids="-".join)
def test_truncation_at_any_character_shares_nothing(tmp_path, columns, delimiter, settings):
    values = {"id": "n1", "text": "secret", "private": "true", "branch": "Leeds"}
    header, row = delimiter.join(columns), delimiter.join(map(values.get, columns))
    for length in range(len(row)):
        with suppress(MalformedInputError):
            documents, _ = map_input(write_file(tmp_path / "a.csv", f"{header}\n{row[:length]}"), **settings)
            assert all(document.get("private") for document in documents)
    assert read_table(tmp_path, f"{header}\n{row}") == [("n1", "secret", True)]


def test_file_that_ends_before_its_last_flag_is_refused(tmp_path):
    error = get_table_error(tmp_path, "id,text,private\n1,a,\n2,b,")
    assert error.line == 3 and "may be truncated; end it with a line break" in error.cause


@pytest.mark.parametrize(
    "content", ["private\n1,a,\n", "private\r1,a,\r", 'private\n1,a,""', "private,note\n1,a,,"]
)
def test_complete_empty_flag_of_the_last_row_is_loaded(tmp_path, content):
    assert read_table(tmp_path, f"id,text,{content}") == [("1", "a", None)]


@pytest.mark.parametrize(
    ("row", "expected"),
    [("a,7", None), ("a, 7", None), ("a,7  ", "7  "), ('a," 7"', " 7"), ('"a",7 ', "7 "), ('a,"7"', None)],
)
def test_padding_of_an_id_is_reported(tmp_path, row, expected):
    (row,) = InputReader([write_file(tmp_path / "a.csv", f"text,id\n{row}\n")], LoadOptions()).read_rows()
    assert (row.values["id"], row.padded_id) == ("7", expected)
