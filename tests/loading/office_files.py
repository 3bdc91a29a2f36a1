"""Writes PDF, DOCX, XLSX and e-mail files."""

import io
import re
import zipfile
from email.message import EmailMessage

import docx
import openpyxl
from fpdf import FPDF
from PIL import Image

SCANNED_PAGE = None


def create_pdf(*pages, password=None):
    document = FPDF()
    document.set_font("helvetica")
    if password is not None:
        document.set_encryption("owner", password)
    for text in pages:
        document.add_page()
        if text is SCANNED_PAGE:
            document.image(Image.new("L", (21, 29), 200), 0, 0, 210, 290)
        else:
            document.multi_cell(0, 5, text)
    return bytes(document.output())


def create_docx(*paragraphs, change_document=lambda document: None):
    document = docx.Document()
    for text in paragraphs:
        document.add_paragraph(text)
    change_document(document)
    document.save(output := io.BytesIO())
    return output.getvalue()


def create_xlsx(*tables, change_sheet=lambda sheet: None):
    """The sheets are named `Table 1` and so on. `change_sheet` gets the last."""
    workbook = openpyxl.Workbook()
    for number, rows in enumerate(tables, 1):
        sheet = workbook.create_sheet(f"Table {number}")
        for row in rows:
            sheet.append(row)
    change_sheet(sheet)
    workbook.save(output := io.BytesIO())
    return output.getvalue()


def create_email(body, **content_options):
    message = EmailMessage()
    message["From"], message["To"] = "Zoë Müller <zoe@north.example>", "aml@south.example"
    message["Subject"] = "Rückfrage 81"
    message.set_content(body, **content_options)
    return message


def replace_in_archive(content, member, old, new):
    with (
        zipfile.ZipFile(io.BytesIO(content)) as source,
        zipfile.ZipFile(output := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as target,
    ):
        for name in source.namelist():
            assert name != member or old in source.read(name)
            target.writestr(
                name, source.read(name).replace(old, new) if name == member else source.read(name)
            )
    return output.getvalue()


def convert_to_strict(content):
    """Use the namespaces and relationship types of Strict Open XML."""
    pattern = re.compile(
        rb"schemas\.openxmlformats\.org/(spreadsheetml|wordprocessingml|officeDocument)/2006/"
    )
    with (
        zipfile.ZipFile(io.BytesIO(content)) as source,
        zipfile.ZipFile(output := io.BytesIO(), "w") as target,
    ):
        for name in source.namelist():
            target.writestr(name, pattern.sub(rb"purl.oclc.org/ooxml/\1/", source.read(name)))
    return output.getvalue()
