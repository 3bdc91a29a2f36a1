"""Reads the text of a DOCX file: its body with tables and text boxes, then notes, comments and margins."""

import io
from collections.abc import Iterator
from typing import Any

import docx
from docx.opc.constants import RELATIONSHIP_TYPE
from docx.oxml.ns import qn
from docx.oxml.parser import parse_xml

from tenbridge.loading.extraction.checks import join_parts, open_office_archive
from tenbridge.loading.extraction.messages import UnreadableFileError
from tenbridge.loading.options import InputFormat

# The code of libxml2.
_XML_ERR_NO_MEMORY = 2
_FURTHER_PARTS = (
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
    open_office_archive(content, InputFormat.DOCX)
    try:
        main_part = docx.Document(io.BytesIO(content)).part
    except SyntaxError as error:
        if getattr(error, "code", None) == _XML_ERR_NO_MEMORY:
            raise MemoryError from error
        raise
    elements = [main_part.element] + [
        parse_xml(relationship.target_part.blob)
        for part_type in _FURTHER_PARTS
        for relationship in main_part.rels.values()
        if relationship.reltype == part_type
    ]
    return join_parts(dict.fromkeys("".join(_list_texts(element)) for element in elements), "\n\n")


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
