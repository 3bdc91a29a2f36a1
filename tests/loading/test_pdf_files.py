"""A PDF file gives the words that its viewer shows."""

import io

import pytest
from fpdf import FPDF
from PIL import Image
from reportlab.lib.pagesizes import A4
from reportlab.lib.utils import ImageReader
from reportlab.pdfgen.canvas import Canvas

from tenbridge.loading.options import HiddenContent
from tests.loading.office_files import create_pdf
from tests.loading.support import read_file

LETTER = "We have closed the account after a review of its payments in March."
SECRET = "Ilona Varga 4471"
SCAN = ImageReader(Image.effect_noise((200, 280), 60))


def draw_pdf(*pages):
    canvas = Canvas(output := io.BytesIO(), A4)
    for draw_page in pages:
        draw_page(canvas)
        canvas.showPage()
    canvas.save()
    return output.getvalue()


def write_pdf(content, objects="", catalog="", resources="", page=""):
    """For what the libraries cannot write. `objects` are numbered from 5."""
    return f"""%PDF-1.7
1 0 obj <</Type/Catalog /Pages 2 0 R {catalog}>> endobj
2 0 obj <</Type/Pages /Kids [3 0 R] /Count 1>> endobj
3 0 obj <</Type/Page /Parent 2 0 R /MediaBox [0 0 595 842] /Contents 4 0 R {page} /Resources
  <</Font <</F <</Type/Font /Subtype/Type1 /BaseFont/Helvetica /Encoding/WinAnsiEncoding>>>> {resources}>>
>> endobj
4 0 obj <</Length {len(content)}>> stream\n{content}\nendstream endobj
{objects}
trailer <</Root 1 0 R>>
%%EOF""".encode("latin-1")


def show_text(text, y=700):
    return f"BT /F 11 Tf 60 {y} Td ({text}) Tj ET "


def draw_letter(canvas):
    canvas.drawString(60, 700, LETTER)


def cover_text(gray):
    def draw_page(canvas):
        canvas.drawString(60, 600, SECRET)
        canvas.setFillGray(gray)
        canvas.rect(59, 597, canvas.stringWidth(SECRET) + 2, 13, stroke=0, fill=1)

    return draw_page


def cover_text_with_picture(canvas):
    canvas.drawString(60, 600, SECRET)
    canvas.drawImage(SCAN, 55, 590, 120, 30)


def draw_white_text(canvas):
    canvas.setFillGray(1)
    canvas.drawString(60, 600, SECRET)


def draw_cropped_text(canvas):
    canvas.setCropBox((30, 400, 595, 842))
    canvas.drawString(60, 100, SECRET)


def draw_rotated_page(canvas):
    canvas.setPageSize((842, 842))
    canvas.setPageRotation(90)
    cover_text(0)(canvas)


LAYER = {"objects": "5 0 obj <</Type/OCG /Name(Internal)>> endobj\n"}
LAYER |= {"catalog": "/OCProperties <</OCGs [5 0 R] /D <</OFF [5 0 R]>>>>"}
FORM_CONTENT = show_text(SECRET)
HIDING_PAGES = {
    "black rectangle": cover_text(0),
    "white rectangle": cover_text(1),
    "picture": cover_text_with_picture,
    "white text": draw_white_text,
    "unpainted text": lambda canvas: canvas.drawString(60, 600, SECRET, mode=3),
    "crop box": draw_cropped_text,
    "rotated page": draw_rotated_page,
    "note": lambda canvas: canvas.textAnnotation(SECRET, (60, 600, 80, 620)),
}
HIDING_FILES = {
    **{
        name: lambda draw=draw: draw_pdf(lambda canvas: (draw_letter(canvas), draw(canvas)))
        for name, draw in HIDING_PAGES.items()
    },
    "layer over other text": lambda: write_pdf(
        f"{show_text(LETTER)} /OC /L BDC {show_text(SECRET)} EMC",
        resources="/Properties <</L 5 0 R>>",
        **LAYER,
    ),
    "form in a layer": lambda: write_pdf(
        f"{show_text(LETTER)} /X Do",
        f"{LAYER['objects']} 6 0 obj <</Subtype/Form /OC 5 0 R /BBox [0 0 595 842] "
        f"/Length {len(FORM_CONTENT)}>> stream\n{FORM_CONTENT}\nendstream endobj",
        LAYER["catalog"],
        "/XObject <</X 6 0 R>>",
    ),
    **{
        name: lambda content=content: write_pdf(content, resources="/ExtGState <</G <</ca 0>>>>")
        for name, content in {
            "unpainted text over other text": f"{show_text(LETTER)} 3 Tr {show_text(SECRET)}",
            "transparent text over other text": f"{show_text(LETTER)} /G gs {show_text(SECRET)}",
            "white text under other text": f"1 g {show_text(SECRET)} 0 g {show_text(LETTER)}",
            "white text on a rule": f"{show_text(LETTER)} 60 603 200 0.8 re f 1 g {show_text(SECRET, 600)}",
            "unpainted on a rule": f"{show_text(LETTER)} 60 603 200 0.8 re f 3 Tr {show_text(SECRET, 600)}",
            "white outlines under other text": f"q 1 g 1 G 2 Tr {show_text(SECRET)} Q {show_text(LETTER)}",
            "label on a black highlight": f"50 690 400 30 re f {show_text(SECRET)} 1 g {show_text(LETTER)}",
        }.items()
    },
    "black annotation": lambda: write_pdf(
        show_text(LETTER) + show_text(SECRET, 600),
        page="/Annots [<</Subtype/Square /Rect [55 594 200 614] /IC [0 0 0] /C [0 0 0] /F 4>>]",
    ),
}


@pytest.mark.parametrize("name", HIDING_FILES)
def test_hidden_text_is_loaded_only_on_request(tmp_path, name):
    text, warnings = read_file(tmp_path, ".pdf", content := HIDING_FILES[name]())
    assert text == LETTER and "hidden content is not loaded" in warnings
    text, warnings = read_file(tmp_path, ".pdf", content, hidden_content=HiddenContent.LOAD)
    assert SECRET in text and not warnings


def test_text_under_a_labelled_rectangle_is_hidden_but_not_under_a_highlight(tmp_path):
    def draw_page(canvas):
        cover_text(1)(canvas)
        canvas.setFillGray(0)
        canvas.drawString(60, 600, "WITHHELD BY ORDER")
        draw_letter(canvas)
        canvas.setFillColorRGB(1, 1, 0, alpha=0.5)
        canvas.rect(55, 690, 300, 25, stroke=0, fill=1)

    assert (
        read_file(tmp_path, ".pdf", draw_pdf(draw_page))[0].split() == f"WITHHELD BY ORDER {LETTER}".split()
    )


def test_painted_text_under_a_scan_is_read(tmp_path):
    def draw_page(canvas):
        for index in range(5):
            canvas.drawString(60, 700 - 20 * index, LETTER)
        draw_scan(canvas)

    assert read_file(tmp_path, ".pdf", draw_pdf(draw_page)) == ("\n".join([LETTER] * 5), "")


def test_unusual_visible_text_is_kept(tmp_path):
    def draw_page(canvas):
        for index, size in enumerate((3, 6, 12, 60)):
            canvas.setFont("Helvetica-Bold", size)
            canvas.drawString(60, 700 - 70 * index, "Ill I-1 _L.")
        canvas.rect(50, 190, 400, 70, fill=1)
        canvas.setFillGray(1)
        canvas.drawString(60, 200, "Inverse")

    assert read_file(tmp_path, ".pdf", draw_pdf(draw_page)) == ("Ill I-1 _L.\n" * 4 + "Inverse", "")


def draw_scan(canvas):
    canvas.drawImage(SCAN, 0, 0, *A4)


def draw_stamped_scan(canvas):
    draw_scan(canvas)
    canvas.drawString(40, 825, "Signature envelope ID: 3F2A9C10-77B4-4E0D-9A51-0C6B2D8E41F7")


def draw_scaled_scan(canvas):
    canvas.beginForm("scan", 0, 0, 1, 1)
    canvas.drawImage(SCAN, 0, 0, 1, 1)
    canvas.endForm()
    canvas.scale(*A4)
    canvas.doForm("scan")


def draw_card(canvas):
    canvas.drawImage(SCAN, 100, 300, 243, 153)


def draw_outlines(canvas):
    for index in range(400):
        canvas.circle(100 + index, 400, 3)


@pytest.mark.parametrize("draw_page", [draw_stamped_scan, draw_scaled_scan, draw_card, draw_outlines])
def test_page_whose_content_is_no_text_rejects_its_file(tmp_path, draw_page):
    content = draw_pdf(draw_letter, draw_page)
    assert read_file(tmp_path, ".pdf", content)[0].startswith("rejected: 1 of 2 pages are")
    text, warnings = read_file(tmp_path, ".pdf", content, allow_scanned_pages=True)
    assert text.startswith(LETTER) and "[2]" in warnings


def test_recognized_scan_is_read_and_a_picture_beside_text_is_reported(tmp_path):
    content = draw_pdf(lambda canvas: (draw_scan(canvas), canvas.drawString(60, 600, SECRET, mode=3)))
    assert read_file(tmp_path, ".pdf", content) == (SECRET, "")
    text, warnings = read_file(
        tmp_path, ".pdf", draw_pdf(lambda canvas: (draw_letter(canvas), draw_card(canvas)))
    )
    assert text == LETTER and "pictures" in warnings


def test_font_without_a_unicode_mapping_rejects_its_file(tmp_path):
    font = b"/Subtype/Type0 /Encoding/Identity-H /DescendantFonts [<</Subtype/CIDFontType2 /BaseFont/A+B>>]"
    content = write_pdf("BT /F 11 Tf 60 700 Td <00010003000400050006> Tj ET").replace(
        b"/Subtype/Type1 /BaseFont/Helvetica /Encoding/WinAnsiEncoding", font
    )
    assert "without a Unicode mapping" in read_file(tmp_path, ".pdf", content)[0]


def test_form_gives_its_values(tmp_path):
    def draw_form(canvas):
        canvas.acroForm.textfield("GB29NWBK6016", y=600, width=300, maxlen=22, fieldFlags="comb", name="iban")
        canvas.acroForm.listbox(value="smurfing", options=["none", "smurfing"], y=500, name="typology")

    assert read_file(tmp_path, ".pdf", draw_pdf(draw_form)) == ("GB29NWBK6016\nsmurfing", "")
    content = write_pdf("", page="/Annots [<</Subtype/FreeText /Rect [55 594 200 614] /Contents (Typed)>>]")
    assert read_file(tmp_path, ".pdf", content) == ("Typed", "")


def test_layout_divides_no_name_or_address(tmp_path):
    content = write_pdf(
        "BT /F 11 Tf 14 TL 60 700 Td [(J) -110 (\xa8) 443 (urgen O\xb4Neil, ann@nordvik-)] TJ "
        "(shipping.example, launder-) ' (ing) ' ET"
    )
    expected = "Jürgen O\xb4Neil, ann@nordvik-shipping.example, launder\u200bing"
    assert read_file(tmp_path, ".pdf", content) == (expected, "")
    pages = (
        lambda canvas: canvas.drawString(60, 80, "Ilona"),
        lambda canvas: canvas.drawString(60, 760, "Varga"),
    )
    assert read_file(tmp_path, ".pdf", draw_pdf(*pages)) == ("Ilona\nVarga", "")


def test_embedded_file_is_read_only_in_a_portfolio(tmp_path):
    document = FPDF()
    document.add_page()
    document.set_font("helvetica")
    document.cell(text="Cover")
    document.embed_file(bytes=create_pdf(SECRET), basename="statement.pdf")
    text, warnings = read_file(tmp_path, ".pdf", content := bytes(document.output()))
    assert text == "Cover" and "attachment='statement.pdf'" in warnings
    portfolio = content.replace(b"/PageLayout /OneColumn", b"/Collection <<>>      ", 1)
    assert read_file(tmp_path, ".pdf", portfolio) == (f"Cover\n\nAttachment: statement.pdf\n\n{SECRET}", "")


def test_link_changes_no_inherited_box(tmp_path):
    content = write_pdf(
        show_text(LETTER, 825) + show_text(SECRET, 100),
        page="/Annots [<</Subtype/Link /Rect [60 700 99 720]>>]",
    )
    content = content.replace(b"/MediaBox [0 0 595 842]", b"")
    content = content.replace(b"/Count 1", b"/Count 1 /MediaBox [0 0 595 842] /CropBox [0 400 595 842]")
    assert read_file(tmp_path, ".pdf", content)[0] == LETTER


def test_field_gives_what_its_viewer_scrolls_to_but_no_password(tmp_path):
    value = "\n".join(f"Line {number}" for number in range(9))

    def draw_form(canvas):
        canvas.acroForm.textfield(value, y=600, height=30, fieldFlags="multiline", name="narrative")
        canvas.acroForm.textfield("secret", y=500, fieldFlags="password", name="password")

    assert read_file(tmp_path, ".pdf", draw_pdf(draw_form))[0] == value


def test_text_with_the_brightness_of_its_background_is_visible(tmp_path):
    content = write_pdf(f"0 0.508 0 rg 0 0 595 842 re f 1 0 0 rg {show_text(LETTER)}")
    assert read_file(tmp_path, ".pdf", content) == (LETTER, "")


@pytest.mark.parametrize("is_marked", [False, True])
def test_right_to_left_word_is_in_reading_order(tmp_path, is_marked):
    """Chromium marks its glyphs as reversed, and gives each its `ActualText`."""
    word = "\u0645\u062d\u0645\u0648\u062f"
    glyphs = [f"({chr(ord('a') + index)}) Tj" for index in range(len(word))]
    letters = [f"{ord(each):04x}" for each in reversed(word)]
    if is_marked:
        glyphs = [
            f"/Span <</ActualText <feff{each}>>> BDC {glyph} EMC"
            for each, glyph in zip(letters, glyphs, strict=True)
        ]
    mapping = " ".join(f"<{ord('a') + index:x}> <{each}>" for index, each in enumerate(letters))
    mapping = f"5 beginbfchar {mapping} endbfchar"
    content = write_pdf(
        f"BT /F 11 Tf 60 700 Td {'/ReversedChars BMC' * is_marked} {' '.join(glyphs)} {'EMC' * is_marked} ET",
        f"5 0 obj <</Length {len(mapping)}>> stream\n{mapping}\nendstream endobj",
    )
    content = content.replace(b"/Subtype/Type1", b"/Subtype/Type1 /ToUnicode 5 0 R")
    assert read_file(tmp_path, ".pdf", content) == (word, "")


def test_picture_over_most_of_a_page_hides_its_text(tmp_path):
    def draw_page(canvas):
        draw_letter(canvas)
        canvas.drawString(60, 300, SECRET)
        canvas.drawImage(SCAN, 0, 0, 595, 600)

    text, warnings = read_file(tmp_path, ".pdf", draw_pdf(draw_page))
    assert text == LETTER and "hidden content is not loaded" in warnings


def test_unpainted_text_over_a_plain_background_image_is_hidden(tmp_path):
    def draw_page(canvas):
        canvas.drawImage(ImageReader(Image.new("L", (20, 28), 230)), 0, 0, *A4)
        for index in range(5):
            canvas.drawString(60, 700 - 20 * index, LETTER)
        canvas.drawString(60, 700, SECRET, mode=3)

    assert read_file(tmp_path, ".pdf", draw_pdf(draw_page))[0].split() == 5 * LETTER.split()


@pytest.mark.parametrize(
    ("header", "footer", "footer_mm"),
    [("", "Page {}", 10), ("North Bank, page {}", "", 10), ("North Bank", "Confidential\n{} of 2", 45)],
)
def test_header_and_footer_divide_no_name(tmp_path, header, footer, footer_mm):
    class Document(FPDF):
        def header(self):
            if header and self.page_no() > 1:
                self.cell(0, 5, header.format(self.page_no()))
                self.ln(15)

        def footer(self):
            self.set_y(-footer_mm)
            self.multi_cell(0, 5, footer.format(self.page_no()))

    document = Document()
    document.set_font("helvetica")
    document.add_page()
    lines = [f"Payment {index * 7919} of {index} March" for index in range(44)]
    document.multi_cell(0, 5, "\n".join([*lines, "was sent to Ilona"]))
    document.add_page()
    document.multi_cell(0, 5, "Varga in cash.\nThe account is closed.")
    text, _ = read_file(tmp_path, ".pdf", bytes(document.output()))
    assert text.endswith("\n\nwas sent to Ilona\nVarga in cash.") and "\n".join(lines) in text


def test_words_on_a_black_highlight_are_hidden_also_under_a_label(tmp_path):
    content = f"59 696 58 14 re f {show_text(f'Ilona Varga  {LETTER}')} 1 g {show_text('WITHHELD')}"
    text, warnings = read_file(tmp_path, ".pdf", write_pdf(content))
    assert text.split() == [*LETTER.split(), "WITHHELD"] and "hidden content" in warnings


def test_text_under_a_scan_with_margins_is_loaded_on_request(tmp_path):
    def draw_page(canvas):
        for index in range(5):
            canvas.drawString(60, 700 - 20 * index, LETTER)
        canvas.drawImage(SCAN, 30, 60, 535, 720)

    assert "--hidden-content load" in read_file(tmp_path, ".pdf", content := draw_pdf(draw_page))[0]
    assert read_file(tmp_path, ".pdf", content, hidden_content=HiddenContent.LOAD)[0] == "\n".join(
        [LETTER] * 5
    )
