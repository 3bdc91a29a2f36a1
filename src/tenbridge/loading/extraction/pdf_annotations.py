"""Reads the annotations and form fields whose appearance on the page lacks or alters their text."""

import ctypes
from collections.abc import Callable
from functools import partial
from typing import Any

from pypdfium2 import raw

from tenbridge.loading.extraction.omissions import Omissions
from tenbridge.loading.extraction.pdf_rendering import Rectangle, overlaps

_PASSWORD_FLAG = 1 << 13


def read_annotations(page: Any, page_number: int, omissions: Omissions) -> list[str]:
    """Return their texts, and hide those that must not be drawn into the page."""
    texts = []
    for index in range(raw.FPDFPage_GetAnnotCount(page)):
        if annotation := raw.FPDFPage_GetAnnot(page, index):
            flags = raw.FPDFAnnot_GetFlags(annotation)
            if not flags & raw.FPDF_ANNOT_FLAG_HIDDEN:
                is_visible = not flags & raw.FPDF_ANNOT_FLAG_NOVIEW
                text, is_drawn = _read_annotation(page, annotation, page_number, omissions)
                if not (is_visible and is_drawn):
                    raw.FPDFAnnot_SetFlags(annotation, flags | raw.FPDF_ANNOT_FLAG_HIDDEN)
                raw.FPDFAnnot_GetRect(annotation, box := raw.FS_RECTF())
                if not (is_visible and overlaps(_normalize_box(box), page.get_bbox())):
                    text = omissions.filter_hidden_text(text, f"invisible text on page={page_number}")
                texts.append(text)
            raw.FPDFPage_CloseAnnot(annotation)
    return texts


def _read_annotation(page: Any, annotation: Any, page_number: int, omissions: Omissions) -> tuple[str, bool]:
    """Return the text that its appearance does not give, and whether that appearance is drawn."""
    subtype, form = raw.FPDFAnnot_GetSubtype(annotation), page.pdf.formenv
    if subtype == raw.FPDF_ANNOT_WIDGET:
        field_type = raw.FPDFAnnot_GetFormFieldType(form, annotation) if form else None
        if field_type == raw.FPDF_FORMFIELD_LISTBOX:
            labels = [
                _read_string(partial(raw.FPDFAnnot_GetOptionLabel, form, annotation, index))
                for index in range(raw.FPDFAnnot_GetOptionCount(form, annotation))
                if raw.FPDFAnnot_IsOptionSelected(form, annotation, index)
            ]
            return "\n".join(labels), False
        if field_type == raw.FPDF_FORMFIELD_TEXTFIELD:
            # The appearance ends where a viewer scrolls, and spaces out the characters of a comb.
            value = _read_string(partial(raw.FPDFAnnot_GetFormFieldValue, form, annotation))
            if raw.FPDFAnnot_GetFormFieldFlags(form, annotation) & _PASSWORD_FLAG:
                return omissions.filter_hidden_text(value, f"a password on page={page_number}"), False
            return value, not value
        return "", True
    if subtype == raw.FPDF_ANNOT_FILEATTACHMENT:
        omissions.add_warning(f"the file that is attached to page={page_number} is not loaded")
    contents = _read_string(partial(raw.FPDFAnnot_GetStringValue, annotation, b"Contents"))
    if subtype == raw.FPDF_ANNOT_FREETEXT:
        has_appearance = bool(raw.FPDFAnnot_HasKey(annotation, b"AP"))
        return "" if has_appearance else contents, has_appearance
    if subtype in (raw.FPDF_ANNOT_LINK, raw.FPDF_ANNOT_POPUP):
        return "", subtype == raw.FPDF_ANNOT_LINK
    return omissions.filter_hidden_text(contents, f"notes on page={page_number}"), True


def _normalize_box(box: Any) -> Rectangle:
    (left, right), (bottom, top) = sorted((box.left, box.right)), sorted((box.bottom, box.top))
    return left, bottom, right, top


def _read_string(read: Callable[[Any, int], int]) -> str:
    """`read` takes a buffer and its size, and returns the size of the terminated UTF-16 text."""
    buffer = ctypes.create_string_buffer(size := max(read(None, 0), 2))
    read(ctypes.cast(buffer, ctypes.POINTER(raw.FPDF_WCHAR)), size)
    return buffer.raw[:-2].decode("utf-16-le", "replace").replace("\r\n", "\n").replace("\r", "\n")
