"""Gives the text of a file of any extracted format. Each format's library is imported on first use."""

from msgspec.structs import replace

from tenbridge.loading.extraction.checks import join_parts, report_damage
from tenbridge.loading.extraction.messages import Completion, Request, UnreadableFileError
from tenbridge.loading.options import InputFormat

# An e-mail within an e-mail is a level.
MAX_ATTACHMENT_DEPTH = 8


def extract_text(request: Request, depth: int = 0) -> Completion:
    """Raises UnreadableFileError."""
    if depth > MAX_ATTACHMENT_DEPTH:
        raise UnreadableFileError(f"attachments are nested deeper than {MAX_ATTACHMENT_DEPTH} levels")
    if not request.content:
        raise UnreadableFileError("the file is empty")
    with report_damage(request.input_format):
        result = _read_format(request, depth)
    if not result.text:
        raise UnreadableFileError("the file has no text; if it holds scanned images, run OCR on it first")
    result.text = result.text.replace("\0", "").encode(errors="replace").decode()
    return result


def _read_format(request: Request, depth: int) -> Completion:
    if request.input_format == InputFormat.PDF:
        from tenbridge.loading.extraction.pdf import read_pdf

        return read_pdf(request.content, request.allows_scanned_pages)
    if request.input_format == InputFormat.DOCX:
        from tenbridge.loading.extraction.word import read_docx

        return Completion(read_docx(request.content))
    if request.input_format == InputFormat.XLSX:
        from tenbridge.loading.extraction.workbook import list_lines

        return Completion(join_parts(list_lines(request.content, request.sheets), "\n"))
    from tenbridge.loading.extraction.mail import read_email

    def read_attachment(input_format: InputFormat, content: bytes) -> Completion:
        return extract_text(
            replace(request, input_format=input_format, content=content, sheets=()), depth + 1
        )

    return read_email(request.content, read_attachment)
