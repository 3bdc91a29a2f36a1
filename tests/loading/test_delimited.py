"""CSV and TSV rows are read as they were written, or rejected."""

import csv
import gzip
import io
from itertools import permutations

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tenbridge.errors import InvalidRequestError
from tests.loading.support import map_input, write_file


def read_table(directory, content, **settings):
    """Return (id, text, private) of each document, and the rejected line numbers."""
    documents, rejections = map_input(write_file(directory / "a.csv", content), **settings)
    rows = [(document["id"], document["text"], document.get("private")) for document in documents]
    return rows, [rejection.line for rejection in rejections]


@pytest.mark.parametrize(
    ("content", "expected_lines"),
    [
        ("id,text,private\nn1,Caller gave account 44556611\nand hung up,true\n", [2, 3]),
        ("id,text,private\nn1,Cut sho", [2]),
        ("id,text,private,branch\nn1,Caller\n\nhung up,true,\n", [2, 4]),
        ("id,private,text,branch\nn1,true,Caller\nsaid,no\n", [2, 3]),
        ("id,text,branch\nn1,Caller gave\nthe account\nand hung up,Leeds\n", [2, 3, 4]),
        ("id,text,private,note\nn1,He said, no,true,\nn2,Dear Sir,,true,\n", [2, 3]),
        ("id,text,branch\nn1,Hello, world,\n", [2]),
        ("id,text,\nn1,Hello, world,\n", [2]),
        ("id\ttext\nn1\tcall with\\nMaria\n", [2]),
    ],
)
def test_row_with_displaced_cells_is_rejected(tmp_path, content, expected_lines):
    assert read_table(tmp_path, content) == ([], expected_lines)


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
def test_fragment_of_a_private_row_is_not_shared(tmp_path, text, last_columns):
    text = text.replace(",\n", "," * (1 + last_columns.count(",")) + "\n")
    lines = ["id,text,private", "1,a,", "2,b,no", f"3,{text},true", "4,d,"]
    rows, _ = read_table(tmp_path, "".join(f"{line}{last_columns}\n" for line in lines))
    assert rows == [("1", "a", None), ("2", "b", False), ("4", "d", None)]


@pytest.mark.parametrize(
    "content",
    [
        "id,text,private\nn1,Frozen account 4417,\nwe paid, late,true\n",
        "id,text,private\nn1,Frozen account 4417,\nDear Ms Lopez, as discussed,\nit stays frozen,true\n",
        "id,text,private\nn1,Frozen account 4417,no\n12,13,\nit stays frozen,true\n",
        "id,text,private\nn1,Frozen account 4417,\nwe paid, late, twice,true\n",
        "id,private,text\nn1,true,Asked about it\nHe said, no, use 4417\n",
        "id,private,text\nn1,true,Asked about it\n12,no,use 4417\nand hung up\n",
        "id,private,text\n11,true,Asked about it\n12,no,use 4417\nand hung up\n",
        "id,text,private\n9001,Frozen account 4417,no\n12,13,\nit stays frozen,true\n",
        pytest.param(
            "id,text,private\nn1,Frozen account 4417,\nn7,late,true\n",
            marks=pytest.mark.xfail(strict=True, reason="the same bytes are a valid export of two rows"),
        ),
    ],
)
def test_fragment_with_all_columns_is_not_shared(tmp_path, content):
    rows, _ = read_table(tmp_path, content + "n2,no,no\n")
    assert [row_id for row_id, _, private in rows if not private] == ["n2"]


@pytest.mark.parametrize(
    ("content", "settings"),
    [
        ("id, text, private\nn1, a, \nnote two, b, yes\n", {}),
        ("id,text,private\nn1,a,\nn2, b,yes\n", {}),
        ("id,text,private\nn1,a,\nnote two, b,yes\n", {"quoting": "standard"}),
    ],
)
def test_space_after_a_delimiter_is_no_fragment(tmp_path, content, settings):
    assert read_table(tmp_path, content, **settings)[1] == []


def test_short_row_is_rejected_between_valid_rows(tmp_path):
    content = "id,text,sar\n1,a,\n2,b\n3,c,yes\n4,d,no\n"
    expected_rows = [("1", "a", None), ("3", "c", True), ("4", "d", False)]
    assert read_table(tmp_path, content, private_column="sar") == (expected_rows, [3])


@pytest.mark.parametrize("bad_row", ["A,b", "A,b,maybe", "A,,no"])
def test_rejected_row_keeps_its_number_in_the_case(tmp_path, bad_row):
    content = f"case_id,text,private\n{bad_row}\nA,c,yes\n"
    assert read_table(tmp_path, content) == ([("A/2", "c", True)], [2])


@pytest.mark.parametrize(
    "content",
    [
        "id,text,private,note\n1,a,yes\n2,b,no\n",
        "id,text,private\n1,a,yes,\n2,b,no,,\n",
        "id,text,private,,\n1,a,1.0\n2,b,0.0\n",
        "\ufeffid,text,private\n1,a,yes\n\ufeffID,Text,Private\n2,b,no\n",
        '\ufeff"id","text","private"\n1,a,yes\n\ufeff"id","text","private"\n2,b,no\n',
    ],
)
def test_padding_and_repeated_headers_are_ignored(tmp_path, content):
    assert read_table(tmp_path, content) == ([("1", "a", True), ("2", "b", False)], [])


def test_second_header_with_other_columns_is_refused(tmp_path):
    with pytest.raises(InvalidRequestError, match="line=3 is a second header"):
        read_table(tmp_path, "id,text,urgent\n1,a,no\nid,text,private\n2,b,yes\n")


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
    assert read_table(tmp_path, content) == (expected_rows[3:], [2, 3, 4])
    assert read_table(tmp_path, content, quoting="none") == (expected_rows, [])
    assert [row[0] for row in read_table(tmp_path, content, quoting="standard")[0]] == ["1", "4"]


@pytest.mark.parametrize("delimiter", ",;\t|")
@pytest.mark.parametrize(
    "content",
    [
        'id,text,private,note\n1,"Urgent,no\n2,secret,yes\n3,TV 55",no\n',
        'id,text,private\n1,"Urgent, he said,no\n2,secret,yes\n3,TV 55",no\n',
        'id,text,private\n1,"Cut off\n2,secret, very,yes\n3,TV 55",no\n',
        'id,private,text\n1,no,"Urgent\n2,yes,secret, very\n3,,TV 55"\n',
        'id,text,private\n1,"Secret, he said,yes\n2,b\n3,TV 55",no\n',
    ],
)
def test_stray_quotes_share_no_private_row_of_another_width(tmp_path, content, delimiter):
    assert read_table(tmp_path, content.replace(",", delimiter)) == ([], [2, 3, 4])


def test_quoted_prose_and_other_flags_are_no_private_row(tmp_path):
    text = "Asked, yes\nThen, on Monday, 1,000 left"
    content = f'id,urgent,text,private,open,new\n1,yes,"{text}",no,yes,yes\n2,yes,"a\nb",no,yes,yes\n'
    assert read_table(tmp_path, content) == ([("1", text, False), ("2", "a\nb", False)], [])


@pytest.mark.parametrize("text", ['"Urgent" said the caller', '"Urgent'])
def test_dump_keeps_its_plain_quotes(tmp_path, text):
    content = f'id\ttext\n1\t{text}\n2\tb\n3\ta "c" d\n'
    assert read_table(tmp_path, content) == (
        [("1", text, None), ("2", "b", None), ("3", 'a "c" d', None)],
        [],
    )


@given(
    st.lists(st.tuples(st.text('a" ', max_size=3), st.text('a" ', max_size=3), st.booleans()), max_size=5),
    st.permutations(["id", "text", "private"]),
)
def test_each_row_of_a_dump_is_rejected_or_keeps_its_flag(tmp_path_factory, rows, columns):
    lines = ["\t".join(columns)]
    for index, (prefix, suffix, private) in enumerate(rows):
        values = {"id": index, "text": f"{prefix}{index}{suffix}", "private": private}
        lines.append("\t".join(str(values[name]) for name in columns))
    saved_rows, rejected_lines = read_table(tmp_path_factory.mktemp("dump"), "\n".join(lines))
    assert [(row_id, text.strip('a" '), private) for row_id, text, private in saved_rows] == [
        (str(index), str(index), row[2]) for index, row in enumerate(rows) if index + 2 not in rejected_lines
    ]


@given(
    st.lists(st.text('a,;" \n', max_size=12), max_size=5),
    st.sampled_from(",;\t|"),
    st.permutations(["id", "text", "private"]),
)
def test_quoted_prose_is_read_unchanged(tmp_path_factory, texts, delimiter, columns):
    expected_rows = [(str(index), f"<{text}>", True) for index, text in enumerate(texts)]
    file = io.StringIO()
    writer = csv.DictWriter(file, columns, delimiter=delimiter)
    writer.writeheader()
    writer.writerows(dict(zip(("id", "text", "private"), row, strict=True)) for row in expected_rows)
    assert read_table(tmp_path_factory.mktemp("quoted"), file.getvalue()) == (expected_rows, [])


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
        ("a.xlsx", b"PK\x03\x04\x14\x00\xff", "Excel workbook"),
        ("a.csv.gz", gzip.compress(b"id,text\n1,a\n", mtime=0)[:-8], "invalid gzip"),
    ],
    ids=["utf-16", "workbook", "truncated"],
)
def test_undecodable_file_names_the_cause(tmp_path, name, content, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        map_input(write_file(tmp_path / name, content))


def test_text_file_in_utf_16_without_a_mark_needs_its_encoding(tmp_path):
    path = write_file(tmp_path / "a.txt", "wire".encode("utf-16-le"))
    documents, (rejection,) = map_input(path)
    assert documents == [] and "--encoding" in rejection.detail
    assert map_input(path, encoding="utf-16-le")[0][0]["text"] == "wire"


@pytest.mark.parametrize(
    "content",
    [
        "id,text,kind\n1,a,aml\ncase_id,text,private\n2,b,true\n",
        "id,text,kind\n1,a,aml\nid,body,private\n2,b,true\n",
        "id,text,kind\n1,a,amlid,text,private\n2,b,true\n",
        "id,text,done,private\n1,a,no,noid,text,private,done\n2,b,yes,no\n",
    ],
)
def test_second_header_with_other_keys_or_without_a_line_break_is_refused(tmp_path, content):
    with pytest.raises(InvalidRequestError, match="is a second header"):
        read_table(tmp_path, content)


def test_row_with_column_names_as_values_is_no_header(tmp_path):
    assert read_table(tmp_path, "id,text,channel,segment\n1,a,text,private\n") == ([("1", "a", None)], [])


def test_trailer_rejects_no_row_after_a_private_one(tmp_path):
    content = "id,private,text\nn9,true,a\nn10,,b\n(2 rows)\n"
    assert read_table(tmp_path, content) == ([("n9", "a", True), ("n10", "b", None)], [4])


def test_trailer_rejects_no_row_with_an_integer_id(tmp_path):
    assert read_table(tmp_path, "id,private,text\n9,true,a\n10,,b\n(2 rows)\n")[1] == [4]


def test_unquoted_delimiter_in_a_private_row_rejects_no_complete_row(tmp_path):
    assert read_table(tmp_path, "id,text,private\n8,a,no\n9,b,no\n10,one, two,yes\n")[1] == [4]


@pytest.mark.parametrize(
    "content",
    [
        "id\ttext\tauthor\nn\ta\tCORP\\n123456\n",
        "id,text,privately_held\nn,a,yes\n",
        pytest.param(
            "id,text,channel,segment\nn,a,Text,Private\n",
            marks=pytest.mark.xfail(strict=True, reason="the line is also a valid second header"),
        ),
    ],
)
def test_metadata_that_resembles_a_defect_is_loaded(tmp_path, content):
    assert read_table(tmp_path, content) == ([("n", "a", None)], [])


@pytest.mark.parametrize("delimiter", [",", ";", "\t", ", "])
@pytest.mark.parametrize("columns", list(permutations(["id", "text", "private", "branch"])), ids="-".join)
def test_truncation_at_any_character_shares_nothing(tmp_path, columns, delimiter):
    values = {"id": "n1", "text": "secret", "private": "true", "branch": "Leeds"}
    header, row = delimiter.join(columns), delimiter.join(map(values.get, columns))
    for length in range(len(row) + 1):
        rows, _ = read_table(tmp_path, f"{header}\n{row[:length]}")
        assert all(private for _, _, private in rows)
    assert rows == [("n1", "secret", True)]


@pytest.mark.parametrize(
    "content", ["private\n1,a,\n", "private\r1,a,\r", 'private\n1,a,""', "private,note\n1,a,,"]
)
def test_complete_empty_flag_of_the_last_row_is_loaded(tmp_path, content):
    assert read_table(tmp_path, f"id,text,{content}") == ([("1", "a", None)], [])


@pytest.mark.parametrize("start", ["250,000 moved", "102,50 EUR", "250, he said", "102,000,000 moved"])
@pytest.mark.parametrize(("column", "cell"), [("", ""), ("case_id,", "81,")])
def test_fragment_before_a_line_that_starts_with_a_number_is_not_shared(tmp_path, start, column, cell):
    content = f"id,{column}text,private\n100,{cell}a,no\n101,{cell}secret,no\n{start},late,again,true\n"
    assert read_table(tmp_path, content) == ([("100", "a", False)], [3, 4])


@pytest.mark.parametrize("values", ["Text,Private", "Text,ID"])
@pytest.mark.parametrize(
    "start",
    [
        "n,a,no",
        "7,a,",
        pytest.param(
            "n,The customer asked for a call,",
            marks=pytest.mark.xfail(strict=True, reason="a column name may be a sentence too"),
        ),
    ],
)
def test_line_with_the_values_of_a_row_is_no_header(tmp_path, start, values):
    rows, lines = read_table(
        tmp_path, f"id,text,private,channel,kind\n{start},{values}\nm,b,,Mail,Business\n"
    )
    assert (len(rows), lines) == (2, [])


def test_second_header_with_a_long_column_name_is_recognised_by_its_flags(tmp_path):
    with pytest.raises(InvalidRequestError, match="line=3 is a second header"):
        read_table(tmp_path, "id,text,kind\n1,a,aml\nid,What did the customer say,private\n2,b,true\n")


@pytest.mark.parametrize("name", ["Customer was contacted by phone", "2024", "No"])
@pytest.mark.parametrize("last_names", [("private", "private"), ("branch", "PRIVATE_FLG")])
def test_reordered_second_header_is_refused(tmp_path, name, last_names):
    columns = ("id", "text", name, last_names[0])
    for second_columns in set(permutations((*columns[:3], last_names[1]))) - {columns}:
        with pytest.raises(InvalidRequestError, match="line=3 is a second header"):
            read_table(tmp_path, f"{','.join(columns)}\n1,a,b,no\n{','.join(second_columns)}\n")
