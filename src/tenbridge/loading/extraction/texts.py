"""Gives the text of a file of any extracted format. Each format's library is imported on first use."""

from functools import partial

from tenbridge.loading.extraction.attachments import AttachmentReader
from tenbridge.loading.extraction.checks import join_parts, report_damage
from tenbridge.loading.extraction.messages import Completion, Request, UnreadableFileError
from tenbridge.loading.extraction.omissions import Omissions
from tenbridge.loading.options import InputFormat

# An e-mail within an e-mail is a level.
MAX_ATTACHMENT_DEPTH = 8


def extract_text(request: Request, depth: int = 0) -> Completion:
    """Raises UnreadableFileError."""
    if depth > MAX_ATTACHMENT_DEPTH:
        raise UnreadableFileError(f"attachments are nested deeper than {MAX_ATTACHMENT_DEPTH} levels")
    if not request.content:
        raise UnreadableFileError("the file is empty")
    omissions = Omissions(request.hidden_content)
    with report_damage(request.input_format):
        text = _read_format(AttachmentReader(request, partial(extract_text, depth=depth + 1), omissions))
    if not text:
        causes = omissions.list_warnings() or ["if it holds scanned images, run OCR on it first"]
        raise UnreadableFileError(f"the file has no text; {'; '.join(causes)}")
    text = text.replace("\0", "").encode(errors="replace").decode()
    return Completion(text, omissions.list_warnings(), omissions.covered_part)


def _read_format(attachments: AttachmentReader) -> str:
    request = attachments.request
    if request.input_format == InputFormat.PDF:
        from tenbridge.loading.extraction.pdf import read_pdf

        return read_pdf(attachments)
    if request.input_format == InputFormat.DOCX:
        from tenbridge.loading.extraction.word import read_docx

        return read_docx(attachments)
    if request.input_format == InputFormat.XLSX:
        from tenbridge.loading.extraction.workbook import list_lines

        return join_parts(list_lines(request.content, request.sheets, attachments.omissions), "\n")
    from tenbridge.loading.extraction.mail import read_email

    return read_email(attachments)
