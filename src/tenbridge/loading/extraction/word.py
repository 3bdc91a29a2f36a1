"""Reads the text of a DOCX file: its body with tables and text boxes, then notes, comments and margins."""

import io
from collections.abc import Iterator
from typing import Any

from docx.opc.constants import CONTENT_TYPE, RELATIONSHIP_TYPE
from docx.opc.pkgreader import PackageReader
from docx.oxml.ns import qn
from docx.oxml.parser import parse_xml

from tenbridge.loading.extraction.checks import join_parts, open_office_archive
from tenbridge.loading.extraction.messages import UnreadableFileError
from tenbridge.loading.options import InputFormat

# The code of libxml2.
_XML_ERR_NO_MEMORY = 2
_TEXT_PARTS = (
    RELATIONSHIP_TYPE.OFFICE_DOCUMENT,
    RELATIONSHIP_TYPE.FOOTNOTES,
    RELATIONSHIP_TYPE.ENDNOTES,
    RELATIONSHIP_TYPE.COMMENTS,
    RELATIONSHIP_TYPE.HEADER,
    RELATIONSHIP_TYPE.FOOTER,
)
_TEXT, _EMBEDDED_FILE = qn("w:t"), qn("w:altChunk")
# What follows the content of these elements.
_SUFFIXES = {
    qn("w:p"): "\n",
    qn("w:br"): "\n",
    qn("w:cr"): "\n",
    qn("w:tab"): "\t",
    qn("w:noBreakHyphen"): "-",
}
# Properties, text that a tracked change has removed, and the second copy of a text box.
_SKIPPED = {
    *map(qn, ("w:pPr", "w:rPr", "w:del", "w:moveFrom")),
    "{http://schemas.openxmlformats.org/markup-compatibility/2006}Fallback",
}
_ROW, _CELL = qn("w:tr"), qn("w:tc")


def read_docx(content: bytes) -> str:
    """`docx.Document` would also parse the styles, which takes longer than a short document's text."""
    open_office_archive(content, InputFormat.DOCX)
    parts = list(PackageReader.from_file(io.BytesIO(content)).iter_sparts())  # type: ignore[no-untyped-call]
    if not any(content_type == CONTENT_TYPE.WML_DOCUMENT_MAIN for _, content_type, _, _ in parts):
        raise ValueError("the archive holds no Word document")
    blobs = [blob for part_type in _TEXT_PARTS for _, _, each, blob in parts if each == part_type]
    return join_parts(dict.fromkeys(map(_read_part, blobs)), "\n\n")


def _read_part(blob: bytes) -> str:
    try:
        return "".join(_list_texts(parse_xml(blob)))
    except SyntaxError as error:
        if getattr(error, "code", None) == _XML_ERR_NO_MEMORY:
            raise MemoryError from error
        raise


def _list_texts(element: Any) -> Iterator[str]:
    for child in element:
        if child.tag == _TEXT:
            yield child.text or ""
        elif child.tag == _ROW:
            yield " | ".join("".join(_list_texts(cell)).strip() for cell in _list_cells(child)) + "\n"
        elif child.tag == _EMBEDDED_FILE:
            raise UnreadableFileError("the file embeds a part in another format; open it in Word and save it")
        elif child.tag not in _SKIPPED:
            yield from _list_texts(child)
            yield _SUFFIXES.get(child.tag, "")


def _list_cells(element: Any) -> Iterator[Any]:
    """A content control may enclose a cell."""
    for child in element:
        yield from [child] if child.tag == _CELL else _list_cells(child)
