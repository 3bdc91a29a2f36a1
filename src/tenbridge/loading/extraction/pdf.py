"""Reads the text of a PDF file, with the values of its forms."""

import re
import zlib
from collections.abc import Iterator
from contextlib import closing
from itertools import chain

import pypdfium2
from pypdfium2 import raw

from tenbridge.limits import MAX_RECORD_BYTES
from tenbridge.loading.extraction.attachments import AttachmentReader
from tenbridge.loading.extraction.checks import join_parts, restart_cpu_timer
from tenbridge.loading.extraction.messages import PAGES_PER_TIME_LIMIT, UnreadableFileError
from tenbridge.loading.extraction.omissions import Omissions
from tenbridge.loading.extraction.pdf_annotations import read_annotations
from tenbridge.loading.extraction.pdf_margins import Line, join_divided_lines
from tenbridge.loading.extraction.pdf_pages import PageText, read_page
from tenbridge.loading.options import HiddenContent

# Viewers look for the end marker in this many last bytes.
_TRAILER_BYTES = 1_024
_MAX_NAMED_PAGES = 10
# A stream that starts with a zlib header. One step expands to at most 16 MiB.
_COMPRESSED_STREAM = re.compile(rb">>\s*stream\r?\n(?=\x78[\x01\x5e\x9c\xda])")
_STREAM_STEP_BYTES = 16 * 1024
# PDFium does not report these keys of the catalog.
_PORTFOLIO_KEY, _LAYERS_KEY = b"/Collection", b"/OCProperties"


def read_pdf(attachments: AttachmentReader) -> str:
    """Read `attachments.request`."""
    request, omissions = attachments.request, attachments.omissions
    defective_pages: dict[str, list[int]] = {}
    with closing(_open_document(request.content)) as document:
        is_encrypted = raw.FPDF_GetSecurityHandlerRevision(document) >= 0
        catalog_keys = {_LAYERS_KEY} if is_encrypted else _verify_streams(request.content)
        pages = _read_pages(document, omissions, has_layers=_LAYERS_KEY in catalog_keys)
        texts = chain(
            _join_pages(pages, defective_pages),
            _read_embedded_files(document, attachments, is_portfolio=_PORTFOLIO_KEY in catalog_keys),
        )
        text, page_count = join_parts(texts, "\n\n"), len(document)
    detail = "; ".join(
        f"{len(numbers)} of {page_count} pages are {defect}: {numbers[:_MAX_NAMED_PAGES]}"
        for defect, numbers in defective_pages.items()
    )
    if sum(map(len, defective_pages.values())) == page_count:
        remedies = "; ".join(["run OCR on it first", *omissions.list_warnings()])
        raise UnreadableFileError(f"the file is scanned or unreadable: {detail}; {remedies}")
    if detail and not request.allows_scanned_pages:
        raise UnreadableFileError(
            f"{detail}; run OCR on it, or pass --allow-scanned-pages to load the others"
        )
    if detail:
        omissions.add_warning(detail)
    return text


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
    document.init_forms()
    return document


def _verify_streams(content: bytes) -> set[bytes]:
    """Raise zlib.error for a damaged stream, whose page PDFium would read as blank or shorter.

    Return the keys of the catalog that occur in the file. The catalog may be in a compressed stream.
    """
    keys = _find_catalog_keys(content)
    for match in _COMPRESSED_STREAM.finditer(content):
        dictionary = content[content.rfind(b"obj", 0, match.start()) : match.start()]
        if b"/FlateDecode" not in dictionary:
            continue
        stream = content[match.end() : content.find(b"endstream", match.end())].rstrip(b"\r\n")
        decompressor, block = zlib.decompressobj(), b""
        for start in range(0, len(stream), _STREAM_STEP_BYTES):
            block = block[-len(_LAYERS_KEY) :] + decompressor.decompress(
                stream[start : start + _STREAM_STEP_BYTES]
            )
            if b"/ObjStm" in dictionary:
                keys |= _find_catalog_keys(block)
    return keys


def _find_catalog_keys(content: bytes) -> set[bytes]:
    return {key for key in (_PORTFOLIO_KEY, _LAYERS_KEY) if key in content}


def _read_pages(
    document: pypdfium2.PdfDocument, omissions: Omissions, *, has_layers: bool
) -> Iterator[PageText]:
    for index in range(len(document)):
        if index and index % PAGES_PER_TIME_LIMIT == 0:
            restart_cpu_timer()
        page = document[index]
        annotation_texts = read_annotations(page, index + 1, omissions)
        if raw.FPDFPage_GetAnnotCount(page):
            # Flattening would replace the boxes that the page inherits with that of US Letter.
            page.set_mediabox(*(box := page.get_bbox()))
            page.set_cropbox(*box)
            # PDFium creates the missing appearances of annotations when it renders them.
            page.render(scale=1 / max(page.get_size())).close()
            # This draws form fields and annotations into the page, which shows them once it is loaded again.
            if raw.FPDFPage_Flatten(page, raw.FLAT_NORMALDISPLAY) == raw.FLATTEN_SUCCESS:
                page.close()
                page = document[index]
        with closing(page):
            result = read_page(
                page, index + 1, omissions, sum(map(len, annotation_texts)), has_layers=has_layers
            )
        yield result._replace(text="\n".join(filter(None, [result.text.strip(), *annotation_texts])))


def _join_pages(pages: Iterator[PageText], defective_pages: dict[str, list[int]]) -> Iterator[str]:
    """A full page is followed by no paragraph break. Add the page numbers to `defective_pages` by defect.

    The lines that a footer or a header divides are repeated at the end, because a name may span them.
    """
    texts, size, divided_lines = [], 0, []
    previous_lines: list[Line] = []
    for number, page in enumerate(pages, 1):
        divided_lines.append(join_divided_lines(previous_lines, page.lines))
        previous_lines = page.lines if page.is_full else []
        if page.defect:
            defective_pages.setdefault(page.defect, []).append(number)
        texts.append(page.text)
        if (size := size + len(page.text)) > MAX_RECORD_BYTES or not page.is_full:
            yield "\n".join(texts)
            texts, size = [], 0
    yield "\n".join(texts)
    yield from divided_lines


def _read_embedded_files(
    document: pypdfium2.PdfDocument, attachments: AttachmentReader, *, is_portfolio: bool
) -> Iterator[str]:
    """A viewer shows the files of a portfolio instead of its page, and others only on request."""
    for index in range(document.count_attachments()):
        attachment = document.get_attachment(index)
        name = attachment.get_name()
        if is_portfolio or attachments.request.hidden_content == HiddenContent.LOAD:
            yield f"Attachment: {name}"
            yield attachments.read_attachment(name, bytes(attachment.get_data()))
        else:
            attachments.omissions.filter_hidden_text("attachment", f"attachment={name!r}")
