"""A quoted CSV value keeps its line ends, as it does in other formats."""

import csv
import io

import pytest

from tenbridge.loading.options import LoadOptions
from tenbridge.loading.readers import InputReader
from tenbridge.screening.customers import read_customers
from tenbridge.terms.names import encode_names, match_names
from tests.loading.memory_site import MemorySite
from tests.loading.support import get_structural_error, map_input, write_file


def write_table(path, rows, delimiter=",", line_end="\r\n"):
    csv.writer(output := io.StringIO(), delimiter=delimiter, lineterminator=line_end).writerows(rows)
    return write_file(path, output.getvalue())


@pytest.mark.parametrize("delimiter", [",", "\t"])
@pytest.mark.parametrize("line_end", ["\r\n", "\n", "\r"])
def test_quoted_line_ends_are_stored(tmp_path, delimiter, line_end):
    text = "first\r\nsecond\nthird\rfourth"
    rows = [["id", "text", "private"], ["1", text, "true"], ["2", "plain", "false"]]
    documents, _ = map_input(write_table(tmp_path / "a.csv", rows, delimiter, line_end))
    assert documents == [
        {"id": "1", "text": text, "private": True},
        {"id": "2", "text": "plain", "private": False},
    ]


@pytest.mark.parametrize("line_end", ["\r\n", "\r"])
def test_stray_quotes_absorb_no_private_row(tmp_path, line_end):
    lines = ["id,text,private", '1,"open,false', "2,secret,true", '3,5",false', ""]
    assert "separate rows" in get_structural_error(write_file(tmp_path / "a.csv", line_end.join(lines))).cause


@pytest.mark.parametrize("key", ["id", "case_id"])
@pytest.mark.parametrize("chunk_size", [None, 100])
def test_row_that_is_stored_with_line_feeds_stays_unchanged(tmp_path, key, chunk_size):
    def load_table(site, line_end, word="word"):
        text = line_end.join(f"{word} {index} of a long note" for index in range(20))
        path = write_table(
            tmp_path / "a.csv", [[key, "text", "address"], ["K", text, f"Main St{line_end}Oslo"]]
        )
        assert not site.load_paths(path, chunk_size=chunk_size, replace_cases=word != "word")
        return [(each.text, each.metadata) for each in site.documents.values()]

    earlier_site, new_site = MemorySite(), MemorySite()
    assert load_table(earlier_site, "\n") == load_table(earlier_site, "\r\n")
    assert "\r\n" in load_table(earlier_site, "\r\n", "edit")[0][0]
    assert load_table(new_site, "\r\n") == load_table(new_site, "\r\n") != load_table(MemorySite(), "\n")


def test_line_ends_change_no_id_case_or_screened_name(tmp_path):
    path = write_table(
        tmp_path / "a.csv", [["id", "case_id", "text"], ["K\r\n1", "C\r2", "Ida Berg\rPaul Huber"]]
    )
    (document,), _ = map_input(path)
    assert (document["id"], document["metadata"]) == ("K\n1", {"case_id": "C\n2"})
    (customer,) = read_customers(InputReader([path], LoadOptions()).read_rows(), ["text"], [])
    assert match_names("Paul Huber paid", encode_names(customer.names))[0]
