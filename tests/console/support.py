"""Actions on the console's pages."""

import csv
import io
from pathlib import Path


def submit_query(page, query):
    page.get_by_label("Query").fill(query)
    page.get_by_label("Query").press("Enter")


def click_button(page, name):
    page.get_by_role("button", name=name, exact=True).first.click()


def export_rows(page, button_name):
    with page.expect_download() as download:
        click_button(page, button_name)
    return download.value.suggested_filename, read_rows(download.value)


def read_rows(download):
    content = Path(download.path()).read_bytes().decode("utf-8-sig")
    return list(csv.DictReader(io.StringIO(content, newline="")))


def add_filter(page, field, comparison, value):
    click_button(page, "Add filter")
    page.get_by_label("Field").last.fill(field)
    page.get_by_label("Comparison").last.select_option(label=comparison)
    page.get_by_label("Value").last.fill(value)
