"""PDF, DOCX, XLSX and e-mail files."""

import datetime
import gzip
import io
from contextlib import closing

import pytest
from docx.oxml.parser import parse_xml

from tenbridge.loading.extraction import process
from tenbridge.loading.extraction.process import Extractor
from tenbridge.loading.options import InputFormat, LoadOptions
from tenbridge.loading.rows import InputFile, MalformedInputError
from tests.loading.office_files import (
    SCANNED_PAGE,
    create_docx,
    create_email,
    create_pdf,
    create_xlsx,
    replace_in_archive,
)
from tests.loading.support import get_structural_error, map_input, read_file_texts, write_file

FORM_PDF = b"""%PDF-1.4
1 0 obj <</Type /Catalog /Pages 2 0 R /AcroForm <</Fields [4 0 R] /NeedAppearances true>>>> endobj
2 0 obj <</Type /Pages /Kids [3 0 R] /Count 1>> endobj
3 0 obj <</Type /Page /Parent 2 0 R /MediaBox [0 0 600 800] /Annots [4 0 R]>> endobj
4 0 obj <</Type /Annot /Subtype /Widget /FT /Tx /T (subject) /V (Maria Rossi) /F 4
  /DA (/Helv 12 Tf 0 g) /Rect [50 700 300 720]>> endobj
trailer <</Root 1 0 R>>
%%EOF
"""


def add_word_features(document):
    document.sections[0].header.paragraphs[0].text = "Case 81"
    cells = document.add_table(1, 2).rows[0].cells
    cells[0].text, cells[1].text = "1234", "5678"
    paragraph = document.add_paragraph("Paid ")
    namespace = 'xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"'
    paragraph._p.append(parse_xml(f"<w:del {namespace}><w:r><w:delText>twice</w:delText></w:r></w:del>"))
    paragraph._p.append(parse_xml(f"<w:ins {namespace}><w:r><w:t>once</w:t></w:r></w:ins>"))


def test_each_format_gives_its_text(tmp_path):
    texts, rejections = read_file_texts(
        tmp_path,
        {
            "pages.PDF": create_pdf("Zoë paid\nin cash", "", "Second page"),
            "compressed.pdf.gz": gzip.compress(create_pdf("Wire fraud")),
            "restricted.pdf": create_pdf("No password is needed to read this", password=""),
            "form.pdf": FORM_PDF,
            "memo.docx": create_docx("Zoë\tpaid", change_document=add_word_features),
            "~$memo.docx": b"lock",
            "statement.xlsx": create_xlsx([["Date", "Card"], [datetime.date(2026, 3, 4), 4417123456789113]]),
        },
        workbooks_as_text=True,
    )
    assert not rejections
    assert texts == {
        "pages": "Zoë paid\nin cash\n\nSecond page",
        "compressed": "Wire fraud",
        "restricted": "No password is needed to read this",
        "form": "Maria Rossi",
        "memo": "Zoë\tpaid\n1234 | 5678\nPaid once\n\nCase 81",
        "statement": "Table 1\nDate | Card\n2026-03-04 | 4417123456789113",
    }


def test_email_gives_its_headers_body_and_attachments(tmp_path):
    message = create_email("Überweisung an Rossi", charset="iso-8859-1", cte="base64")
    message.add_alternative("<style>p {}</style><p>&Uuml;berweisung an <b>Ros</b>si</p>", subtype="html")
    message.add_attachment(create_pdf("Invoice 7"), "application", "octet-stream", filename="invoice.pdf")
    message.add_attachment(create_pdf(SCANNED_PAGE), "application", "pdf", filename="passport.pdf")
    message.add_attachment(create_email("<p>First\nline</p>Second", subtype="html"))
    warnings = []
    texts, _ = read_file_texts(tmp_path, {"mail.eml": bytes(message)}, warnings)
    headers = "From: Zoë Müller <zoe@north.example>\nTo: aml@south.example\nSubject: Rückfrage 81"
    assert texts["mail"].split("\n\n") == [
        headers,
        "Überweisung an Rossi",
        "Attachment: invoice.pdf",
        "Invoice 7",
        "Attachment: passport.pdf",
        headers,
        "First line\nSecond",
    ]
    assert len(warnings) == 1 and "'passport.pdf' is not loaded: the file is scanned" in warnings[0]


def test_unreadable_file_is_rejected_alone_with_its_cause(tmp_path, monkeypatch):
    monkeypatch.setattr(process, "MAX_FILE_BYTES", 100_000)
    truncated_email = create_email("Body")
    truncated_email.add_attachment(b"x" * 900, "application", "pdf", filename="a.pdf")
    altered_pdf = bytearray(create_pdf("First", "Second"))
    altered_pdf[altered_pdf.index(b"stream\n") + 30] ^= 0xFF
    cases = {
        "encrypted.pdf": (create_pdf("Secret", password="user"), "is encrypted"),
        "scanned.pdf": (create_pdf(SCANNED_PAGE), "is scanned"),
        "mixed.pdf": (create_pdf("Cover letter", SCANNED_PAGE), "1 of 2 pages are scanned images: [2]"),
        "truncated.pdf": (create_pdf("First", "Second")[:-300], "is damaged"),
        "altered.pdf": (bytes(altered_pdf), "is damaged"),
        "renamed.pdf": (b"plain text", "is not PDF"),
        "empty.pdf": (b"", "is empty"),
        "large.pdf": (b" " * 100_001, "exceeds the limit of 100000 bytes"),
        "locked.docx": (b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1", "is encrypted"),
        "cut.docx": (create_docx("Text")[:-200], "is damaged"),
        "workbook.docx": (create_xlsx([["Text"]]), "holds no Word document"),
        "blank.docx": (create_docx(), "has no text"),
        "long.docx": (create_docx("word " * 1_800_000), "text exceeds the limit"),
        "sealed.eml": (
            b"From: a@north.example\nContent-Type: application/pkcs7-mime\n\nMIIB",
            "is encrypted",
        ),
        "partial.eml": (bytes(truncated_email)[:-200], "is damaged or truncated"),
        "binary.eml": (bytes(range(256)), "is no e-mail"),
        "mislabelled.eml": (b"From: a@north.example\n\nM\xfcller", "charset='utf-8'"),
    }
    files = {name: content for name, (content, _) in cases.items()} | {"valid.pdf": create_pdf("Valid")}
    texts, rejections = read_file_texts(tmp_path, files)
    assert texts == {"valid": "Valid"}
    for name, (_, expected_cause) in cases.items():
        assert expected_cause in rejections[name.partition(".")[0]]


def test_other_pages_of_a_partly_scanned_file_load_on_request(tmp_path):
    files, warnings = {"mixed.pdf": create_pdf("Cover letter", SCANNED_PAGE)}, []
    assert read_file_texts(tmp_path, files, warnings, allow_scanned_pages=True) == (
        {"mixed": "Cover letter"},
        {},
    )
    assert "[2]" in warnings[0]


@pytest.mark.parametrize(
    ("limits", "expected_cause"),
    [({"max_memory_bytes": 200 * 1024 * 1024}, "memory"), ({"max_cpu_time_s": 1}, "1 s of CPU time")],
)
def test_runaway_file_ends_only_its_own_reading(limits, expected_cause):
    expanding_file = replace_in_archive(
        create_docx(), "word/document.xml", b"<w:body>", b"<w:body>" + b"<w:p/>" * 4_000_000
    )
    file = InputFile("file", {})
    with closing(Extractor(LoadOptions(), **limits)) as extractor:
        with pytest.raises(MalformedInputError, match=expected_cause):
            extractor.read_text(file, io.BytesIO(expanding_file), InputFormat.DOCX)
        assert (
            "Body" in extractor.read_text(file, io.BytesIO(bytes(create_email("Body"))), InputFormat.EML).text
        )


def test_sheets_are_tables_with_the_values_that_a_spreadsheet_shows(tmp_path):
    def format_cells(sheet):
        sheet["D4"].number_format = "00000000"
        sheet.merge_cells("A1:C1")
        sheet.merge_cells("C4:C5")
        sheet.row_dimensions[5].hidden = True

    content = create_xlsx(
        [["id", "text"], ["first", "In another sheet"], [4417123456789110, "Rounded id"]],
        [
            ["Export of March"],
            [],
            ["ID", "Text", "Private", "Account", "Opened", "Amount"],
            [1, " Cash ", True, 481516, datetime.datetime(2026, 3, 4), 0.1 + 0.2],
            [2.0, "Wire", None, "007", datetime.datetime(2026, 3, 4, 9, 30)],
            [],
            [3, "Cheque", "=TRUE()"],
        ],
        change_sheet=format_cells,
    )
    content = replace_in_archive(
        content, "xl/worksheets/sheet3.xml", b"TRUE()</f><v></v>", b"TRUE()</f><v>1</v>"
    )
    content = replace_in_archive(content, "xl/worksheets/sheet3.xml", b'ref="A1:F7"', b'ref="A1:A1"')
    documents, rejections = map_input(write_file(tmp_path / "cases.xlsx", content))
    assert documents == [
        {"id": "first", "text": "In another sheet"},
        {
            "id": "1",
            "text": "Cash",
            "private": True,
            "metadata": {"account": "00481516", "opened": "2026-03-04", "amount": 0.3},
        },
        {
            "id": "2",
            "text": "Wire",
            "private": True,
            "metadata": {"account": "007", "opened": "2026-03-04T09:30:00"},
        },
        {"id": "3", "text": "Cheque", "private": True},
    ]
    (rejection,) = rejections
    assert rejection.file.endswith("cases.xlsx[Table 1]") and rejection.line == 3
    assert "rounded by a spreadsheet" in rejection.detail


HEADER = ["id", "text", "private"]


@pytest.mark.parametrize(
    ("tables", "expected_cause"),
    [
        (
            [[HEADER, ["a", "Cash", '=A2="a"']]],
            "cell C2 of sheet='Table 1' is a formula without a stored result",
        ),
        ([[HEADER, ["a", "Cash", "#N/A"]]], "private='#N/A'"),
        ([[HEADER[:2], ["a", "Cash", True]]], "after the last named column"),
        ([[HEADER, ["a", "Cash"], ["text", "id", "private"]]], "second header"),
        ([[HEADER, ["a", "Cash"]], [["Total", 1]]], "--sheet selects sheets"),
    ],
)
def test_sheet_that_may_hide_a_flag_refuses_the_input(tmp_path, tables, expected_cause):
    assert (
        expected_cause
        in get_structural_error(write_file(tmp_path / "cases.xlsx", create_xlsx(*tables))).cause
    )


def test_cover_sheet_is_skipped_only_beside_a_table(tmp_path):
    cover, warnings = [["Exported on 4 March"]], []
    path = write_file(tmp_path / "cases.xlsx", create_xlsx(cover, [HEADER, ["a", "Cash"]]))
    assert map_input(path, warnings.append) == ([{"id": "a", "text": "Cash"}], [])
    assert "[Table 1]: the sheet holds no table" in warnings[0]
    assert "no column is named" in get_structural_error(write_file(path, create_xlsx(cover))).cause


def test_sheet_option_selects_sheets(tmp_path):
    path = write_file(tmp_path / "cases.xlsx", create_xlsx([["Total", 1]], [HEADER, ["a", "Cash"]]))
    assert map_input(path, sheets=("Table 2",)) == ([{"id": "a", "text": "Cash"}], [])
    assert "no sheet is named 'Notes'" in get_structural_error(path, sheets=("Notes",)).cause
