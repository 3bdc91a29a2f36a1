"""A workbook gives the values that a spreadsheet program shows, and shares nothing that it hides."""

import csv
import io

import pytest
import xlsxwriter
from PIL import Image

from tenbridge.loading.options import HiddenContent
from tests.loading.memory_site import MemorySite
from tests.loading.office_files import convert_to_strict, create_email, create_xlsx, replace_in_archive
from tests.loading.support import get_structural_error, map_input, read_file, write_file

HEADER = ["id", "text", "private", "branch"]
SHEET_PART = "xl/worksheets/sheet1.xml"


def create_workbook(rows, change=lambda workbook, sheet: None):
    with xlsxwriter.Workbook(output := io.BytesIO()) as workbook:
        sheet = workbook.add_worksheet("Notes")
        for index, row in enumerate(rows):
            sheet.write_row(index, 0, row)
        change(workbook, sheet)
    return output.getvalue()


@pytest.fixture
def write_workbook(tmp_path):
    return lambda *arguments: write_file(tmp_path / "a.xlsx", create_workbook(*arguments))


@pytest.mark.parametrize("row", [["a", "Cash", '=D2="SAR"', "SAR"], ['="a"', "Cash"], ["a", '=D2&""']])
def test_placeholder_of_a_formula_refuses_the_input(write_workbook, row):
    assert "was not calculated" in get_structural_error(write_workbook([HEADER, row])).cause


@pytest.mark.parametrize(
    ("cell", "is_calculated", "expected"),
    [
        ('<c r="C2" t="str"><f>D2</f></c>', True, "without a stored result"),
        ('<c r="C2" t="b"><f>D2</f><v/></c>', True, "without a stored result"),
        ('<c r="C2" t="str"><f>D2</f><v>no</v></c>', False, "was not calculated"),
        ('<c r="C2" t="str"><f>D2</f><v/></c>', False, "was not calculated"),
        ('<c r="C2" t="str"><f>D2</f><v/></c>', True, None),
        ('<c r="C2" t="b"><f>D2</f><v>0</v></c>', True, False),
    ],
)
def test_false_flag_of_a_formula_needs_a_calculated_result(tmp_path, cell, is_calculated, expected):
    content = create_workbook([HEADER, ["a", "Cash", 7]])
    content = replace_in_archive(content, SHEET_PART, b'<c r="C2"><v>7</v></c>', cell.encode())
    if is_calculated:
        content = replace_in_archive(content, "xl/workbook.xml", b' fullCalcOnLoad="1"', b"")
    path = write_file(tmp_path / "a.xlsx", content)
    if isinstance(expected, str):
        assert expected in get_structural_error(path).cause
    else:
        assert map_input(path)[0][0].get("private") is expected


def test_strict_workbook_is_read(tmp_path):
    path = write_file(tmp_path / "a.xlsx", convert_to_strict(create_workbook([HEADER, ["a", "Cash", True]])))
    assert map_input(path) == ([{"id": "a", "text": "Cash", "private": True}], [])


@pytest.mark.parametrize(
    ("part", "old", "new"),
    [
        ("xl/_rels/workbook.xml.rels", b"sheet1.xml", b"absent.xml"),
        (SHEET_PART, b"spreadsheetml/2006", b"spreadsheetml/2099"),
        (SHEET_PART, b'<row r="2"', b'<row r="1"'),
    ],
)
def test_sheet_or_row_that_the_library_would_skip_refuses_the_input(tmp_path, part, old, new):
    content = replace_in_archive(create_workbook([HEADER, ["a", "Cash", True]]), part, old, new)
    assert "is damaged" in get_structural_error(write_file(tmp_path / "a.xlsx", content)).cause


def hide_sheet(workbook, sheet):
    workbook.add_worksheet().activate()
    sheet.very_hidden()


def hide_cell(**properties):
    def format_cells(workbook, sheet):
        sheet.write("B2", "Cash", workbook.add_format({"font_color": "white", "bg_color": "navy"}))
        sheet.write("D2", "secret", workbook.add_format(properties))

    return format_cells


HIDING_CHANGES = {
    "sheet": (hide_sheet, []),
    "row": (lambda _, sheet: sheet.set_row(1, options={"hidden": True}), []),
    "column": (
        lambda _, sheet: sheet.set_column("D:XFD", options={"hidden": True}),
        [{"id": "a", "text": "Cash"}],
    ),
    "format": (hide_cell(num_format=";;;"), [{"id": "a", "text": "Cash"}]),
    "fill format": (hide_cell(num_format='**;**;"";[Red]**'), [{"id": "a", "text": "Cash"}]),
    "white font": (hide_cell(font_color="white"), [{"id": "a", "text": "Cash"}]),
    "black fill": (hide_cell(bg_color="black"), [{"id": "a", "text": "Cash"}]),
}


@pytest.mark.parametrize("name", HIDING_CHANGES)
def test_hidden_content_of_a_table_needs_a_decision(write_workbook, name):
    change, expected_documents = HIDING_CHANGES[name]
    private_document = {"id": "b", "text": "Wire", "private": True, "metadata": {"branch": "north"}}
    path = write_workbook([HEADER, ["a", "Cash", None, "secret"], ["b", "Wire", True, "north"]], change)
    error, warnings = get_structural_error(path), []
    assert "is hidden" in error.cause and error.line == 2
    documents, _ = map_input(path, warnings.append, hidden_content=HiddenContent.SKIP)
    assert documents == [*expected_documents, private_document] and len(warnings) == 1
    document = {"id": "a", "text": "Cash", "metadata": {"branch": "secret"}}
    assert map_input(path, hidden_content=HiddenContent.LOAD) == ([document, private_document], [])
    assert map_input(path, default_flag=True) == ([document | {"private": True}, private_document], [])


@pytest.mark.parametrize("name", HIDING_CHANGES)
def test_hidden_content_of_a_text_is_left_out(tmp_path, name):
    def change_workbook(workbook, sheet):
        HIDING_CHANGES[name][0](workbook, sheet)
        workbook.add_worksheet("Cover").insert_textbox("B2", "Paid to\nIlona Varga")
        sheet.write_comment("A1", "secret note")

    content = create_workbook([["Date"], ["a", "Cash", None, "secret"]], change_workbook)
    text, warnings = read_file(tmp_path, ".xlsx", content, workbooks_as_text=True)
    assert "secret" not in text and "Paid to\nIlona Varga" in text and "hidden content" in warnings
    text, warnings = read_file(
        tmp_path, ".xlsx", content, workbooks_as_text=True, hidden_content=HiddenContent.LOAD
    )
    assert text.count("secret") == 2 and not warnings


def test_option_that_names_hidden_content_selects_it(write_workbook):
    rows = [HEADER, ["a", "Cash", None, "north"]]
    assert map_input(write_workbook(rows, hide_sheet), sheets=("Notes",))[0]
    path = write_workbook(rows, HIDING_CHANGES["column"][0])
    assert map_input(path, metadata_columns=("branch",))[0][0]["metadata"] == {"branch": "north"}


def test_skipped_column_is_still_checked_for_a_flag(write_workbook):
    path = write_workbook(
        [["id", "text", "a", "is_private"], ["a", "Cash", 1, 1]], HIDING_CHANGES["column"][0]
    )
    assert "resembles 'private'" in get_structural_error(path, hidden_content=HiddenContent.SKIP).cause


def write_table(tmp_path, suffix, rows):
    text = "".join(",".join(row) + "\n" for row in rows)
    return write_file(tmp_path / f"a.{suffix}", text if suffix == "csv" else create_xlsx(rows))


@pytest.mark.parametrize("suffix", ["csv", "xlsx"])
@pytest.mark.parametrize("name", ["(yes/no)", ""])
@pytest.mark.parametrize("title", ["private", "Is Private?"])
def test_flag_column_that_is_named_above_the_header_refuses_the_input(tmp_path, suffix, name, title):
    rows = [["", title, ""], ["id", name, "text"], ["a", "no", "Cash"], ["b", "yes", "Wire"]]
    error = get_structural_error(write_table(tmp_path, suffix, rows))
    assert "above the header" in error.cause and error.line == 4


@pytest.mark.parametrize("suffix", ["csv", "xlsx"])
@pytest.mark.parametrize(
    ("titles", "warning_count"),
    [
        ([["Private and confidential"], ["Exported:", "March"], ["By:", "Ann"]], 0),
        ([["Company", "City"], ["Nordvik", "Oslo"], []], 1),
        ([["Company", "Address 1"], ["Nordvik", "Oslo"], []], 1),
        ([["Nordvik", "Oslo"]], 1),
        ([["Company"], ["Nordvik"], ["Rossi"], ["Meier"]], 1),
    ],
)
def test_table_above_the_header_is_reported_unlike_a_title(tmp_path, suffix, titles, warning_count):
    path, warnings = write_table(tmp_path, suffix, [*titles, ["id", "text"], ["1", "Cash"]]), []
    assert map_input(path, warnings.append) == ([{"id": "1", "text": "Cash"}], [])
    assert len(warnings) == warning_count


@pytest.mark.parametrize("suffix", ["csv", "xlsx"])
@pytest.mark.parametrize("value", ["#REF!", "#DIV/0!", "#NAME?", "#BEZUG!", "#¡REF!", "#NV", "####"])
def test_error_value_is_no_id_case_or_text(tmp_path, suffix, value):
    rows = [
        ["id", "case_id", "text"],
        [value, "K", "a"],
        ["b", value, "b"],
        ["c", "K", value],
        ["#7", "", "#a"],
    ]
    documents, rejections = map_input(write_table(tmp_path, suffix, rows))
    assert documents == [{"id": "#7", "text": "#a"}] and len(rejections) == 3
    assert all("error value" in each.detail for each in rejections)


def test_rows_with_one_merged_id_do_not_replace_each_other(write_workbook):
    site, rows = MemorySite(), [HEADER, [None, "Cash"], [None, "Wire"], ["b", "Cheque"]]
    path = write_workbook(rows, lambda _, sheet: sheet.merge_range("A2:A3", "a"))
    assert [each.line for each in site.load_paths(path)] == [2, 3] and list(site.documents) == ["b"]


def test_column_may_span_merged_cells(write_workbook):
    def merge_cells(_, sheet):
        sheet.merge_range("B1:C1", "text")
        sheet.merge_range("B2:C2", "Cash")

    rows = [["id", None, None, "private"], ["a", None, None, True]]
    assert map_input(write_workbook(rows, merge_cells)) == (
        [{"id": "a", "text": "Cash", "private": True}],
        [],
    )
    path = write_workbook([*rows, ["b", "Wire", "more"]], merge_cells)
    assert "several values below one merged cell" in get_structural_error(path).cause


@pytest.mark.parametrize(
    ("number_format", "value", "expected"),
    [
        (r"000\-00\-0000", 78051120, "078-05-1120"),
        ("00-00-00", 41613, "04-16-13"),
        ('"NO"\\ 0000;@', 12345, "NO 12345"),
        ("[Blue]0000 0000", 481516, "0048 1516"),
        ("00.00", 7, 7),
        ('0" days"', 7, 7),
        ("#,##0", 7, 7),
    ],
)
def test_padded_number_is_stored_as_shown_but_keeps_its_id(write_workbook, number_format, value, expected):
    def write_numbers(workbook, sheet):
        sheet.write_row(
            "A2", [value, "Cash", None, value], workbook.add_format({"num_format": number_format})
        )

    (document,), _ = map_input(write_workbook([HEADER], write_numbers))
    assert (document["id"], document["metadata"]["branch"]) == (str(value), expected)


def test_escaped_characters_are_decoded(write_workbook):
    text = "Ilona\r\nVarga, literally _x000D_ and x005F_"
    assert map_input(write_workbook([HEADER, ["a", text]]))[0][0]["text"] == text


def test_number_that_may_have_lost_digits_gives_one_warning(write_workbook):
    rows, warnings = [HEADER, *([each, "Cash", None, 4417123456789110] for each in "ab")], []
    assert len(map_input(write_workbook(rows), warnings.append)[0]) == 2
    assert len(warnings) == 1 and "column='branch'" in warnings[0]


def test_rounded_number_without_a_plus_sign_is_no_id(tmp_path):
    documents, (rejection,) = map_input(write_file(tmp_path / "a.csv", "id,text\n4.41712E15,a\n4E15,b\n"))
    assert "rounded" in rejection.detail and [each["id"] for each in documents] == ["4E15"]


def test_skipped_row_is_never_deleted(write_workbook):
    path = write_workbook([HEADER, ["a", "Cash"]], HIDING_CHANGES["row"][0])
    options = {"hidden_content": HiddenContent.SKIP, "replace_cases": True, "expected_row_count": 0}
    assert "would delete" in get_structural_error(path, **options).cause


@pytest.mark.parametrize("suffix", [".txt", ".xlsx", ".eml", ".md"])
@pytest.mark.parametrize("flag", ["true", "false"])
def test_text_with_a_private_row_is_rejected(tmp_path, suffix, flag):
    rows = [["id", "note", "text", "Private"], ["1", "", "Cash, no", "no"], ["2", "", "Wire,\nlarge", flag]]
    csv.writer(table := io.StringIO()).writerows(rows)
    message = create_email("It is private, yes\nit is, yes")
    message.add_attachment(table.getvalue(), filename="notes.csv")
    content = {
        ".txt": table.getvalue(),
        ".xlsx": create_xlsx(rows),
        ".eml": bytes(message),
        ".md": f'{{"id": 1, "private": {flag}}}',
    }[suffix]
    text, _ = read_file(tmp_path, suffix, content, workbooks_as_text=True)
    assert text.startswith("rejected: the file holds a table") == (flag == "true")
    for default_flag in (True, False):
        text, warnings = read_file(
            tmp_path, suffix, content, workbooks_as_text=True, default_flag=default_flag
        )
        assert flag in text and ("private row" in warnings) == (flag == "true" and not default_flag)


@pytest.mark.parametrize(
    "text",
    [
        "id,text,private\na,x,NULL\nb,y,maybe\nc,z,yes",
        "Case,Summary,Private\na,x,no\nb,y,yes",
        "case_no | summary | private\nb | y | 1",
        "Case\tSummary\tPrivate\na\tx\tunknown\nb\ty\tTRUE",
    ],
)
def test_private_row_is_recognised_under_any_header(tmp_path, text):
    assert read_file(tmp_path, ".txt", text)[0].startswith("rejected: the file holds a table")


@pytest.mark.parametrize(
    "text",
    [
        "Account type | Private\nIdentity verified | Yes",
        "Account type\tPrivate\nNumber of cards\t1",
        "She is a retail client, private\nAsked about the source of funds, yes",
        "Customer id | 81 | Account type | Private\nCity | Oslo | Verified | Yes",
        "Notes | Private\nCity | Oslo\nVerified | Yes",
    ],
)
def test_form_with_the_value_private_is_no_table_with_a_flag(tmp_path, text):
    assert read_file(tmp_path, ".txt", text) == (text, "")


@pytest.mark.parametrize(
    "text",
    [
        "Customer\tFinding\tPrivate\nVarga\tInformant\tYes",
        "Customer | Finding | Private\nRossi | Cleared | unknown\nVarga | Informant | 1",
        "Private | Customer\nYes | Varga",
        "Customer\tPrivate\nRossi\tNo\nVarga\tYes",
        "Customer | Day | Finding | Private\nRossi | Monday | Cleared | No\nVarga | Friday | Informant | Yes",
        "Customer, Finding, Private\nRossi, Cleared, No\nVarga, Informant, Yes",
    ],
)
def test_private_row_is_recognised_under_plain_headers(tmp_path, text):
    assert read_file(tmp_path, ".txt", text)[0].startswith("rejected: the file holds a table")


def insert_box(sheet, cell, width=60, height=18, **options):
    sheet.insert_textbox(cell, "", {"width": width, "height": height, "fill": {"color": "black"}, **options})


def insert_picture(sheet, cell):
    Image.new("L", (60, 18)).save(output := io.BytesIO(), "png")
    sheet.insert_image(cell, "picture.png", {"image_data": output})


@pytest.mark.parametrize("insert_cover", [insert_box, insert_picture])
def test_cell_under_a_shape_is_hidden(tmp_path, write_workbook, insert_cover):
    rows = [HEADER, ["a", "Cash", None, "secret"], ["b", "Wire", None, "north"]]
    path = write_workbook(rows, lambda _, sheet: insert_cover(sheet, "D2"))
    assert "cell of column='branch' is hidden" in get_structural_error(path).cause
    text, warnings = read_file(tmp_path, ".xlsx", path.read_bytes(), workbooks_as_text=True)
    assert "a | Cash\nb | Wire | north" in text and "hidden content" in warnings


def test_shape_hides_a_text_that_extends_under_it(tmp_path):
    def change_workbook(workbook, sheet):
        insert_box(sheet, "C1", height=60)
        sheet.write("A3", "A wrapped text does not leave its cell", workbook.add_format({"text_wrap": True}))

    content = create_workbook([["The informant of this case is Ilona Varga"], ["Short"]], change_workbook)
    text, _ = read_file(tmp_path, ".xlsx", content, workbooks_as_text=True)
    assert "Varga" not in text and "Short\nA wrapped text" in text


def test_frame_and_adjacent_shape_hide_no_cell(write_workbook):
    def change_workbook(_, sheet):
        insert_box(sheet, "D2", fill={"none": True})
        insert_box(sheet, "D2", x_offset=60)
        insert_box(sheet, "B2", y_offset=17)

    documents, _ = map_input(write_workbook([HEADER, ["a", "Cash", None, "north"]], change_workbook))
    assert documents == [{"id": "a", "text": "Cash", "metadata": {"branch": "north"}}]


def test_option_that_names_a_column_shares_no_hidden_cell_of_it(write_workbook):
    path = write_workbook([["id", "note"], ["a", "secret"]], lambda _, sheet: insert_box(sheet, "B2"))
    assert "cell of column='note' is hidden" in get_structural_error(path, text_columns=("note",)).cause


def test_number_of_a_text_that_may_have_lost_digits_gives_a_warning(tmp_path):
    content = create_workbook([["Card"], [4417123456789110]])
    assert "may have lost" in read_file(tmp_path, ".xlsx", content, workbooks_as_text=True)[1]


def test_shape_hides_a_merged_or_right_aligned_text_beyond_its_first_cell(tmp_path):
    def change_workbook(workbook, sheet):
        sheet.merge_range("A2:A3", "Ilona")
        insert_box(sheet, "A3")
        sheet.write("C5", "Varga has made a report", workbook.add_format({"align": "right"}))
        sheet.write("C6", "This text extends to the right")
        insert_box(sheet, "B5", height=38)

    text, _ = read_file(
        tmp_path, ".xlsx", create_workbook([["Title"]], change_workbook), workbooks_as_text=True
    )
    assert text.endswith("Title\nThis text extends to the right")


def test_column_of_counts_is_no_flag(tmp_path):
    text = "Branch | Private | Corporate\nYork | 1 | 7\nLeeds | 14 | 3"
    assert read_file(tmp_path, ".txt", text) == (text, "")
