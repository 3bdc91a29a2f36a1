"""Documents that a load or a deletion cannot identify."""

from contextlib import suppress

import pytest

from tenbridge.errors import ConflictError, InvalidRequestError
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.loading.memory_site import MemorySite, create_chunks
from tests.loading.support import read_file, write_file
from tests.loading.test_pdf_files import LETTER, SCAN, SECRET, draw_card, draw_letter, draw_pdf, draw_scan
from tests.loading.test_word_files import WHITE, create_with_element, create_with_shape
from tests.loading.test_workbooks import create_workbook
from tests.support.commands import run_command


@pytest.mark.xfail(reason="earlier releases did not mark such a row", raises=KnownIssueError, strict=True)
def test_case_deletion_keeps_a_caseless_row_of_an_earlier_release(start_cluster):
    client = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE).create_client(role="loader")
    client.put_documents({"id": each, "text": "text", "metadata": {"case_id": "7"}} for each in ("7", "note"))
    with suppress(ConflictError):
        client.delete_cases(["7"])
    with detect_known_issue():
        assert client.read_documents(["7"])


@pytest.mark.xfail(reason="nothing relates the two rows", raises=KnownIssueError, strict=True)
def test_private_row_with_a_new_id_and_a_new_text_is_not_shared():
    site = MemorySite()
    site.load_rows({"id": "old", "text": "The informant is a teller.", "private": True})
    site.load_rows({"id": "new", "text": "A teller is the informant."})
    with detect_known_issue():
        assert not site.shared_texts


@pytest.mark.xfail(reason="the chunk equals a row of its own", raises=KnownIssueError, strict=True)
def test_private_row_hides_its_unmarked_chunk_without_an_option():
    site = MemorySite()
    site.store_unmarked_row("note", create_chunks("old", 2), {"case_id": "A"})
    with pytest.raises(InvalidRequestError, match="--legacy-chunks"):
        site.load_rows({"id": "note", "case_id": "B", "text": "Withdrawn", "private": True})
    with detect_known_issue():
        assert all(private for _, private in site.list_contents())


@pytest.mark.xfail(reason="release 0.1.0 stored no source", raises=KnownIssueError, strict=True)
def test_first_releases_file_is_found_through_another_directory(tmp_path):
    site, path = MemorySite(), write_file(tmp_path / "a/b/notes.txt", "secret")
    site.store_unmarked_row("a/b/notes", ["secret"], {"case_id": "a/b/notes"})
    site.load_paths(path, default_flag=True)
    with detect_known_issue():
        assert site.list_contents() == [("secret", True)]


@pytest.mark.xfail(reason="a path without its suffix is an unknown id", raises=KnownIssueError, strict=True)
def test_deletion_of_a_path_without_its_suffix_fails_or_deletes_the_file(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    client = cluster.create_client(role="loader")
    write_file(tmp_path / "files/Rossi/report.txt", "A report")
    run_command("load", tmp_path / "files", "--directory", cluster.directory)
    with pytest.raises(ConflictError):
        client.delete_document("Rossi/report.txt")
    with suppress(ConflictError):
        client.delete_document("Rossi/report")
        remaining_documents = list(client.iterate_documents())
        with detect_known_issue():
            assert not remaining_documents


@pytest.mark.xfail(reason="a DOCX file has no positions of text", raises=KnownIssueError, strict=True)
def test_text_under_a_text_box_is_not_shared(tmp_path):
    content = create_with_shape(f"<a:solidFill>{WHITE}</a:solidFill>", text="Withheld")
    text, _ = read_file(tmp_path, ".docx", content)
    with detect_known_issue():
        assert "Varga" not in text


@pytest.mark.xfail(reason="an OCR program stores its text so", raises=KnownIssueError, strict=True)
def test_unpainted_text_over_a_picture_is_not_shared(tmp_path):
    def draw_page(canvas):
        draw_letter(canvas)
        draw_card(canvas)
        canvas.drawString(120, 350, SECRET, mode=3)

    text, _ = read_file(tmp_path, ".pdf", draw_pdf(draw_page))
    with detect_known_issue():
        assert "Varga" not in text


@pytest.mark.xfail(reason="a redaction by a picture has the same bytes", raises=KnownIssueError, strict=True)
def test_scan_with_margins_above_its_ocr_text_is_loaded(tmp_path):
    def draw_page(canvas):
        canvas.drawString(120, 350, SECRET)
        canvas.drawImage(SCAN, 30, 62, 535, 720)

    text, _ = read_file(tmp_path, ".pdf", draw_pdf(draw_page))
    with detect_known_issue():
        assert "Varga" in text


@pytest.mark.xfail(reason="the same text is a form with two fields", raises=KnownIssueError, strict=True)
def test_embedded_table_with_one_row_and_two_plain_headers_shares_no_private_row(tmp_path):
    text, _ = read_file(tmp_path, ".txt", "Informant\tPrivate\nVarga\tYes")
    with detect_known_issue():
        assert "Varga" not in text


@pytest.mark.xfail(reason="the same text is a table with a private row", raises=KnownIssueError, strict=True)
def test_form_with_three_columns_is_loaded(tmp_path):
    text = "Account type\tPrivate\tverified\nPEP\tNo\tchecked\nResident\tYes\tchecked"
    loaded_text, _ = read_file(tmp_path, ".txt", text)
    with detect_known_issue():
        assert loaded_text == text


@pytest.mark.xfail(reason="a chart usually lies over its own table", raises=KnownIssueError, strict=True)
def test_cell_under_a_chart_is_not_shared(tmp_path):
    def insert_chart(workbook, sheet):
        (chart := workbook.add_chart({"type": "bar"})).add_series({"values": [sheet.name, 0, 0, 0, 0]})
        sheet.insert_chart("A2", chart)

    content = create_workbook([[7], ["Varga"]], insert_chart)
    text, _ = read_file(tmp_path, ".xlsx", content, workbooks_as_text=True)
    with detect_known_issue():
        assert "Varga" not in text


@pytest.mark.xfail(reason="a DOCX file has no positions of text", raises=KnownIssueError, strict=True)
def test_text_under_a_picture_in_a_docx_is_not_shared(tmp_path):
    content = create_with_element(
        '<w:drawing><x:anchor><x:extent cx="1500000" cy="200000"/><x:wrapNone/><a:graphic><a:graphicData>'
        "<x:pic><x:blipFill><a:blip/></x:blipFill></x:pic></a:graphicData></a:graphic></x:anchor></w:drawing>"
    )
    text, _ = read_file(tmp_path, ".docx", content)
    with detect_known_issue():
        assert "Varga" not in text


@pytest.mark.xfail(reason="an e-mail's markup is not laid out", raises=KnownIssueError, strict=True)
def test_text_under_a_picture_in_an_email_is_not_shared(tmp_path):
    content = (
        "From: a@example.com\nSubject: Note\nContent-Type: text/html\n\n<p>The informant is Varga.</p>"
        '<img src="cid:cover" style="position:absolute;top:0;left:0;width:600px;height:80px">'
    )
    text, _ = read_file(tmp_path, ".eml", content)
    with detect_known_issue():
        assert "Varga" not in text


@pytest.mark.xfail(reason="an OCR program stores its text so", raises=KnownIssueError, strict=True)
def test_text_under_a_picture_of_the_whole_page_is_not_shared(tmp_path):
    def draw_page(canvas):
        for index in range(5):
            canvas.drawString(60, 700 - 20 * index, LETTER)
        canvas.drawString(120, 350, SECRET)
        draw_scan(canvas)

    text, _ = read_file(tmp_path, ".pdf", draw_pdf(draw_page))
    with detect_known_issue():
        assert "Varga" not in text


@pytest.mark.xfail(reason="nothing relates the two files", raises=KnownIssueError, strict=True)
def test_private_file_that_is_edited_and_moved_to_another_directory_is_not_shared(tmp_path):
    site, path = MemorySite(), write_file(tmp_path / "files/old.txt", "The informant is a teller.")
    site.load_paths(path.parent, default_flag=True)
    path.unlink()
    site.load_paths(write_file(tmp_path / "other/new.txt", "A teller is the informant.").parent)
    with detect_known_issue():
        assert not site.shared_texts
