"""Documents that a load or a deletion cannot identify."""

from contextlib import suppress

import pytest

from tenbridge.errors import ConflictError, InvalidRequestError
from tenbridge.loading import spellings
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.loading.memory_site import MemorySite, create_chunks
from tests.loading.support import read_file, write_file
from tests.loading.test_pdf_files import LETTER, SECRET, draw_pdf, show_text, write_pdf
from tests.loading.test_word_files import create_with_element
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


@pytest.mark.xfail(reason="a DOCX file has no positions of text", raises=KnownIssueError, strict=True)
def test_text_under_a_shape_is_not_shared(tmp_path):
    shape = '<w:pict><x:rect style="position:absolute;width:400pt;height:20pt" fillcolor="black"/></w:pict>'
    text, _ = read_file(tmp_path, ".docx", create_with_element(shape))
    with detect_known_issue():
        assert "Varga" not in text


@pytest.mark.xfail(reason="stored rows have LF", raises=KnownIssueError, strict=True)
def test_quoted_carriage_return_is_stored(tmp_path):
    text, _ = read_file(tmp_path, ".csv", 'id,text\r\n1,"first\r\nsecond"\r\n')
    with detect_known_issue():
        assert text == "first\r\nsecond"


@pytest.mark.xfail(reason="a footer is text like any other", raises=KnownIssueError, strict=True)
def test_footer_divides_no_name(tmp_path):
    def draw_page(canvas):
        canvas.drawString(60, 80, "Paid to Ilona")
        canvas.drawString(280, 30, "Page 1")

    text, _ = read_file(tmp_path, ".pdf", draw_pdf(draw_page, lambda each: each.drawString(60, 760, "Varga")))
    with detect_known_issue():
        assert "Ilona\nVarga" in text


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


@pytest.mark.xfail(reason="it is taken for an OCR layer", raises=KnownIssueError, strict=True)
def test_unpainted_text_over_other_text_is_not_shared(tmp_path):
    def read_with_unpainted_text(y):
        content = show_text(LETTER) + "3 Tr " + show_text(SECRET, y)
        return read_file(tmp_path, ".pdf", write_pdf(content))[0]

    assert read_with_unpainted_text(600) == LETTER
    text = read_with_unpainted_text(700)
    with detect_known_issue():
        assert "Varga" not in text


@pytest.mark.xfail(reason="the table is taken for a form", raises=KnownIssueError, strict=True)
@pytest.mark.parametrize("delimiter", ["\t", " | "])
def test_embedded_table_with_plain_headers_shares_no_private_row(tmp_path, delimiter):
    def read_table(flag):
        rows = [("Customer", "Finding", "Private"), ("Rossi", "Cleared", "No"), ("Varga", "Informant", flag)]
        return read_file(tmp_path, ".txt", "\n".join(map(delimiter.join, rows)))[0]

    assert read_table("true").startswith("rejected: the file holds a table")
    text = read_table("Yes")
    with detect_known_issue():
        assert "Varga" not in text


@pytest.mark.xfail(reason="only the first ids give the widths", raises=KnownIssueError, strict=True)
def test_row_with_an_unsampled_id_width_gets_no_second_copy(monkeypatch):
    monkeypatch.setattr(spellings, "_SAMPLED_IDS", 1)
    site = MemorySite()
    site.load_rows({"id": "007", "text": "sampled"})
    site.load_rows({"id": "000902", "text": "unsampled"})
    with suppress(InvalidRequestError):
        site.load_rows({"id": "7", "text": "sampled"})
    assert len(site.documents) == 2
    with suppress(InvalidRequestError):
        site.load_rows({"id": "902", "text": "unsampled"})
    with detect_known_issue():
        assert len(site.documents) == 2
