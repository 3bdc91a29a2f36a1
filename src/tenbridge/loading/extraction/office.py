"""Opens the package of a DOCX or XLSX file, and reads the parts that both formats have."""

import io
import posixpath
import re
import zipfile
from typing import Any, NamedTuple
from urllib.parse import unquote

from lxml import etree

from tenbridge.loading.extraction.messages import MAX_EXPANDED_BYTES, UnreadableFileError
from tenbridge.loading.options import InputFormat

POINT_EMU = 12_700
# An encrypted DOCX or XLSX file has the container of the older Office formats.
_COMPOUND_FILE_SIGNATURE = b"\xd0\xcf\x11\xe0"
# Strict Open XML has the same elements under other namespaces and relationship types.
_STRICT_NAME = re.compile(rb"""((?:xmlns[:\w]*|Type|uri)=["'])http://purl\.oclc\.org/ooxml/(\w+)/""")
_TRANSITIONAL_NAME = rb"\1http://schemas.openxmlformats.org/\2/2006/"
_PARSER = etree.XMLParser(resolve_entities=False, remove_comments=True, remove_pis=True)


class Relationship(NamedTuple):
    """`kind` is the last segment of the relationship's type, such as `header`."""

    kind: str
    part: str


def open_office_archive(content: bytes, input_format: InputFormat) -> zipfile.ZipFile:
    if content.startswith(_COMPOUND_FILE_SIGNATURE):
        raise UnreadableFileError(
            f"the file is encrypted, or has an older Office format; save it as {input_format.upper()} "
            "without a password"
        )
    archive = zipfile.ZipFile(io.BytesIO(content))
    if (size := sum(member.file_size for member in archive.infolist())) > MAX_EXPANDED_BYTES:
        raise UnreadableFileError(
            f"the file expands to {size} bytes, above the limit of {MAX_EXPANDED_BYTES}"
        )
    if not _STRICT_NAME.search(archive.read("_rels/.rels")):
        return archive
    with zipfile.ZipFile(output := io.BytesIO(), "w", zipfile.ZIP_DEFLATED, compresslevel=1) as converted:
        for name in archive.namelist():
            converted.writestr(name, _STRICT_NAME.sub(_TRANSITIONAL_NAME, archive.read(name)))
    return zipfile.ZipFile(output)


def parse_part(archive: zipfile.ZipFile, part: str) -> Any:
    try:
        return etree.fromstring(archive.read(part), _PARSER)
    except etree.XMLSyntaxError as error:
        if error.code == etree.ErrorTypes.ERR_NO_MEMORY:
            raise MemoryError from error
        raise


def read_relationships(archive: zipfile.ZipFile, part: str) -> dict[str, Relationship]:
    """Return the internal relationships of `part` by id. The empty `part` is the package."""
    directory, name = posixpath.split(part)
    if (path := posixpath.join(directory, "_rels", f"{name}.rels")) not in archive.NameToInfo:
        return {}
    return {
        each.get("Id"): Relationship(
            each.get("Type").rpartition("/")[2],
            posixpath.normpath(posixpath.join("/", directory, unquote(each.get("Target")))).lstrip("/"),
        )
        for each in parse_part(archive, path)
        if each.get("TargetMode") != "External"
    }


def is_true(value: str | None) -> bool:
    return value in ("1", "true", "on")


def read_drawing_lines(root: Any) -> list[str]:
    """Return the paragraphs of a shape, diagram or chart, and the labels of a chart."""
    lines = []
    for element in root.iter("{*}p", "{*}strCache", "{*}strLit", "{*}multiLvlStrCache", "{*}strDim"):
        if etree.QName(element).localname == "p":
            lines.append("".join(each.text or " " for each in element.iter("{*}t", "{*}br")))
        else:
            lines.append(" | ".join(filter(None, map(str.strip, element.itertext()))))
    return list(dict.fromkeys(filter(str.strip, lines)))
