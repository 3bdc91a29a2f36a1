"""Reads the text of a DOCX file: its body with tables and shapes, then notes, comments and margins.

Only the known inline elements join their neighbours. Any other element separates words.
"""

import math
import re
import zipfile
from collections.abc import Iterator
from typing import Any

from tenbridge.loading.extraction.attachments import AttachmentReader
from tenbridge.loading.extraction.checks import join_parts
from tenbridge.loading.extraction.covers import may_cover_text
from tenbridge.loading.extraction.office import (
    POINT_EMU,
    is_true,
    open_office_archive,
    parse_part,
    read_drawing_lines,
    read_relationships,
)
from tenbridge.loading.extraction.omissions import MIN_PICTURE_AREA_SHARE
from tenbridge.loading.extraction.word_styles import VALUE, WORD_NAMESPACE, RunStyles, find_child, get_value
from tenbridge.loading.options import InputFormat

_RELATIONSHIP_NAMESPACE = "{http://schemas.openxmlformats.org/officeDocument/2006/relationships}"
_TEXT_PARTS = ("footnotes", "endnotes", "comments", "header", "footer")
_A4_AREA_EMU = 7_560_000 * 10_692_000
_VML_SIZE = re.compile(r"(?<![\w-])(width|height):(\d+(?:\.\d+)?)pt")
_INLINE_ELEMENT = re.compile(
    r"r|hyperlink|ins|moveTo|smartTag|sdt|sdtContent|fldSimple|fldChar|ffData|customXml|bdo|dir|ruby|rubyBase"
    r"|Choice|Fallback|body|txbxContent|softHyphen|lastRenderedPageBreak|proofErr|annotationRef"
    r"|\w+Start|\w+End"
)
# Properties, and the instructions of fields.
_SKIPPED_ELEMENT = re.compile(r"\w+Pr|\w*[iI]nstrText|fldData|textInput|name|enabled|calcOnExit")
_BOXED_VALUE = re.compile(r"(?:\w\W?){6}")
_CHARACTERS = {"br": "\n", "cr": "\n", "tab": "\t", "ptab": "\t", "noBreakHyphen": "-"}
_NOTE_REFERENCES = ("footnoteReference", "endnoteReference", "commentReference")
_NOTES = ("footnote", "endnote", "comment")
# These are shown beside the paragraph that holds them, so their text follows it.
_FLOATING_ELEMENTS = ("drawing", "pict", "object", "rt")


def read_docx(attachments: AttachmentReader) -> str:
    """Read `attachments.request`."""
    archive = open_office_archive(attachments.request.content, InputFormat.DOCX)
    main_part = dict(read_relationships(archive, "").values()).get("officeDocument")
    if main_part is None or (root := parse_part(archive, main_part)).tag != f"{WORD_NAMESPACE}document":
        raise ValueError("the archive holds no Word document")
    return join_parts(
        dict.fromkeys(_DocumentReader(archive, main_part, root, attachments).list_texts()), "\n\n"
    )


class _DocumentReader:
    def __init__(self, archive: zipfile.ZipFile, part: str, root: Any, attachments: AttachmentReader) -> None:
        self._archive = archive
        self._attachments = attachments
        self._omissions = attachments.omissions
        self._root = root
        self._relationships = read_relationships(archive, part)
        self._parts_by_kind = {
            kind: name for kind, name in self._relationships.values() if name in archive.NameToInfo
        }
        self._styles = RunStyles(archive, self._parts_by_kind.get("styles"), root, self._omissions)
        self._floating_texts: list[str] = []
        # The notes and comments, by element name and id, whose references are hidden or deleted.
        self._hidden_notes: set[tuple[str, str]] = set()

    def list_texts(self) -> Iterator[str]:
        relationships, unused_ids = self._relationships, self._list_unused_margins()
        yield self._read_block(self._root)
        for kind in _TEXT_PARTS:
            for relationship_id, relationship in relationships.items():
                if relationship.kind == kind:
                    self._relationships = read_relationships(self._archive, relationship.part)
                    text = self._read_block(parse_part(self._archive, relationship.part))
                    is_unused = relationship_id in unused_ids
                    yield self._omissions.filter_hidden_text(text, f"an unused {kind}") if is_unused else text

    def _list_unused_margins(self) -> set[str]:
        """Word keeps the header of first or even pages after that option is switched off."""
        references = list(self._root.iter("{*}headerReference", "{*}footerReference"))
        unused_types = {each.get(f"{WORD_NAMESPACE}type") for each in references} & {"first", "even"}
        if any(is_true(each.get(VALUE, "true")) for each in self._root.iter("{*}titlePg")):
            unused_types.discard("first")
        if "even" in unused_types and (part := self._parts_by_kind.get("settings")):
            is_enabled = is_true(get_value(parse_part(self._archive, part), "evenAndOddHeaders"))
            unused_types -= {"even"} if is_enabled else set()
        ids: dict[bool, set[str]] = {False: set(), True: set()}
        for each in references:
            ids[each.get(f"{WORD_NAMESPACE}type") in unused_types].add(
                each.get(f"{_RELATIONSHIP_NAMESPACE}id")
            )
        return ids[True] - ids[False]

    def _read_block(self, element: Any) -> str:
        """Return the text of the children of `element`, and then that of the shapes among them."""
        outer_texts, self._floating_texts = self._floating_texts, []
        text = self._read_children(element)
        floating_texts, self._floating_texts = self._floating_texts, outer_texts
        return "\n".join([text, *filter(None, map(str.strip, floating_texts))])

    def _read_children(self, element: Any) -> str:
        return "".join(map(self._read_element, element))

    def _read_element(self, element: Any) -> str:
        name = element.tag.rpartition("}")[2]
        if name == "t":
            return element.text or ""
        if name == "r" and self._styles.is_hidden(element):
            self._hide_notes(element)
            text = self._omissions.filter_hidden_text(self._read_block(element), "hidden or invisible text")
            return text or " " * (not is_true(get_value(element, "rPr", "vanish")))
        if name == "p":
            is_joined = find_child(element, "pPr", "rPr", "del") is not None
            text = self._read_block(element)
            return text if is_joined and "\n" not in text else f"{text}\n"
        if _INLINE_ELEMENT.fullmatch(name):
            return self._read_children(element)
        if _SKIPPED_ELEMENT.fullmatch(name) or name in _NOTE_REFERENCES:
            return ""
        if name in _CHARACTERS:
            return _CHARACTERS[name]
        return self._read_special_element(name, element)

    def _read_special_element(self, name: str, element: Any) -> str:
        if name == "tbl":
            return "".join(self._read_row(row) for row in _list_children(element, "tr"))
        if name in ("del", "moveFrom"):
            self._hide_notes(element)
            return ""
        if name == "AlternateContent":
            # The first choice and the fallback are two copies of one shape.
            has_text = [next(each.iter("{*}t", "{*}textpath"), None) is not None for each in element]
            return self._read_element(element[has_text.index(any(has_text))]) if has_text else ""
        if name in _FLOATING_ELEMENTS:
            text = self._read_floating_element(element)
            self._floating_texts.append(text)
            return " " if next(element.iterchildren("{*}inline"), None) is not None else ""
        if name in _NOTES:
            text = self._read_block(element)
            is_hidden = (name, element.get(f"{WORD_NAMESPACE}id")) in self._hidden_notes
            return (
                self._omissions.filter_hidden_text(text, f"the {name} of hidden text") if is_hidden else text
            )
        if name == "ddList":
            entries = [each.get(VALUE, "") for each in element.iterchildren("{*}listEntry")]
            index = int(get_value(element, "result") or get_value(element, "default") or 0)
            return f" {''.join(entries[index : index + 1])} "
        if name == "altChunk":
            part = self._relationships[element.get(f"{_RELATIONSHIP_NAMESPACE}id")].part
            return f"\n{self._attachments.read_attachment(part, self._archive.read(part))}\n"
        if name == "textpath":
            return f" {element.get('string', '')} "
        text = self._read_children(element)
        return f" {text} " if text.strip() else " "

    def _read_row(self, row: Any) -> str:
        cells = [self._read_block(cell).strip() for cell in _list_children(row, "tc")]
        text = " | ".join(cells) + "\n"
        # A form has one box per character. The cells stay, because they may be separate numbers.
        boxes = "".join(each if len(each) == 1 else "\n" if each else " " for each in cells)
        text += "".join(f"{each.strip()}\n" for each in boxes.split("\n") if _BOXED_VALUE.search(each))
        if is_true(get_value(row, "trPr", "hidden")):
            return self._omissions.filter_hidden_text(text, "a hidden table row")
        return "" if find_child(row, "trPr", "del") is not None else text

    def _read_floating_element(self, element: Any) -> str:
        lines = [self._read_block(element).strip()]
        for reference in element.iter("{*}relIds", "{*}chart", "{*}OLEObject", "{*}control"):
            relationship_id = reference.get(f"{_RELATIONSHIP_NAMESPACE}dm") or reference.get(
                f"{_RELATIONSHIP_NAMESPACE}id"
            )
            kind, part = self._relationships.get(relationship_id, ("", ""))
            if kind in ("diagramData", "chart", "chartEx") and part in self._archive.NameToInfo:
                lines += read_drawing_lines(parse_part(self._archive, part))
            else:
                self._omissions.add_warning(f"the embedded object {part!r} is not loaded")
        for extent in element.iterfind("*/{*}extent") if element.find(".//{*}blip") is not None else ():
            if float(extent.get("cx")) * float(extent.get("cy")) >= MIN_PICTURE_AREA_SHARE * _A4_AREA_EMU:
                self._omissions.add_warning("the text of pictures is not loaded")
        for shape in element.iterfind(".//{*}imagedata/.."):
            size = dict(_VML_SIZE.findall(shape.get("style", "")))
            if math.prod(map(float, size.values())) * POINT_EMU**2 >= MIN_PICTURE_AREA_SHARE * _A4_AREA_EMU:
                self._omissions.add_warning("the text of pictures is not loaded")
        text = "\n".join(lines)
        is_hidden = any(is_true(each.get("hidden")) for each in element.iterfind("*/{*}docPr")) or any(
            "visibility:hidden" in each.get("style", "").replace(" ", "") for each in element
        )
        if not is_hidden and may_cover_text(
            element, is_in_body=element.getroottree().getroot() is self._root
        ):
            self._omissions.add_cover("the document")
        return self._omissions.filter_hidden_text(text, "a hidden shape") if is_hidden else text

    def _hide_notes(self, element: Any) -> None:
        for name, reference_name in zip(_NOTES, _NOTE_REFERENCES, strict=True):
            references = element.iter(WORD_NAMESPACE + reference_name)
            self._hidden_notes.update((name, each.get(f"{WORD_NAMESPACE}id")) for each in references)


def _list_children(element: Any, name: str) -> Iterator[Any]:
    """A content control may enclose a row or a cell."""
    for child in element:
        yield from [child] if child.tag == WORD_NAMESPACE + name else _list_children(child, name)
