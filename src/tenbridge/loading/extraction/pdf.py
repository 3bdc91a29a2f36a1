"""Reads the text of a PDF file, with the values of its forms."""

import re
import zlib
from collections.abc import Iterator
from contextlib import closing

import pypdfium2
from pypdfium2 import raw

from tenbridge.loading.extraction.checks import join_parts
from tenbridge.loading.extraction.messages import Completion, UnreadableFileError

# A page with no more text than a scanner's stamp, and this much of it under images, counts as scanned.
MAX_STAMP_CHARACTERS = 40
MIN_SCANNED_AREA_SHARE = 0.25
# Viewers look for the end marker in this many last bytes.
_TRAILER_BYTES = 1_024
_MAX_NAMED_PAGES = 10
# A stream that starts with a zlib header. One step expands to at most 16 MiB.
_COMPRESSED_STREAM = re.compile(rb">>\s*stream\r?\n(?=\x78[\x01\x5e\x9c\xda])")
_STREAM_STEP_BYTES = 16 * 1024
# PDFium joins lines at a hyphen, and leaves one of these. The index reads a zero-width space in both ways.
_CHARACTERS = str.maketrans({"\ufffe": "\u200b", "\x02": "\u200b", "\r": None})


def read_pdf(content: bytes, allows_scanned_pages: bool) -> Completion:
    scanned_pages: list[int] = []
    with closing(_open_document(content)) as document:
        text = join_parts(_read_pages(document, scanned_pages), "\n\n")
        page_count = len(document)
    if not scanned_pages:
        return Completion(text)
    detail = (
        f"{len(scanned_pages)} of {page_count} pages are scanned images: {scanned_pages[:_MAX_NAMED_PAGES]}"
    )
    if len(scanned_pages) == page_count:
        raise UnreadableFileError("the file is scanned, and has no text layer; run OCR on it first")
    if not allows_scanned_pages:
        raise UnreadableFileError(
            f"{detail}; run OCR on it, or pass --allow-scanned-pages to load the others"
        )
    return Completion(text, [detail])


def _open_document(content: bytes) -> pypdfium2.PdfDocument:
    # PDFium would repair a truncated file, without the lost pages' text.
    if b"%PDF-" in content[:_TRAILER_BYTES] and b"%%EOF" not in content.rstrip(b"\0 \r\n")[-_TRAILER_BYTES:]:
        raise UnreadableFileError("the file is damaged: it ends before its %%EOF marker")
    try:
        document = pypdfium2.PdfDocument(content)
    except pypdfium2.PdfiumError as error:
        if error.err_code in (raw.FPDF_ERR_PASSWORD, raw.FPDF_ERR_SECURITY):
            raise UnreadableFileError("the file is encrypted; save it without a password") from error
        raise
    if document.get_formtype() == raw.FORMTYPE_XFA_FULL:
        raise UnreadableFileError("the file is a dynamic XFA form, whose pages hold no text; print it to PDF")
    if raw.FPDF_GetSecurityHandlerRevision(document) < 0:
        _verify_streams(content)
    document.init_forms()
    return document


def _verify_streams(content: bytes) -> None:
    """Raise zlib.error for a damaged stream, whose page PDFium would read as blank or shorter."""
    for match in _COMPRESSED_STREAM.finditer(content):
        if b"/FlateDecode" not in content[content.rfind(b"obj", 0, match.start()) : match.start()]:
            continue
        stream = content[match.end() : content.find(b"endstream", match.end())].rstrip(b"\r\n")
        decompressor = zlib.decompressobj()
        for start in range(0, len(stream), _STREAM_STEP_BYTES):
            decompressor.decompress(stream[start : start + _STREAM_STEP_BYTES])


def _read_pages(document: pypdfium2.PdfDocument, scanned_pages: list[int]) -> Iterator[str]:
    """Append the numbers of the scanned pages to `scanned_pages`."""
    for index in range(len(document)):
        page = document[index]
        # This draws form fields and annotations into the page, which shows them once it is loaded again.
        if (
            raw.FPDFPage_GetAnnotCount(page)
            and raw.FPDFPage_Flatten(page, raw.FLAT_NORMALDISPLAY) == raw.FLATTEN_SUCCESS
        ):
            page.close()
            page = document[index]
        with closing(page):
            text = page.get_textpage().get_text_range().translate(_CHARACTERS)
            if len(text.strip()) <= MAX_STAMP_CHARACTERS and _is_covered_by_images(page):
                scanned_pages.append(index + 1)
        yield text


def _is_covered_by_images(page: pypdfium2.PdfPage) -> bool:
    bounds = [image.get_bounds() for image in page.get_objects([raw.FPDF_PAGEOBJ_IMAGE])]
    area = sum((right - left) * (top - bottom) for left, bottom, right, top in bounds)
    return bool(area >= MIN_SCANNED_AREA_SHARE * page.get_width() * page.get_height())
