"""A DOCX file gives the words that Word shows."""

import io

import pytest
from docx.enum.style import WD_STYLE_TYPE
from docx.enum.text import WD_COLOR_INDEX
from docx.opc.packuri import PackURI
from docx.opc.part import Part
from docx.oxml.parser import parse_xml
from docx.shared import Cm, RGBColor
from PIL import Image

from tenbridge.loading.options import HiddenContent
from tests.loading.office_files import convert_to_strict, create_docx, create_email, replace_in_archive
from tests.loading.support import read_file

SCHEMAS = "http://schemas.openxmlformats.org"
RELATIONSHIPS = f"{SCHEMAS}/officeDocument/2006/relationships"
NAMESPACES = (
    f'xmlns:w="{SCHEMAS}/wordprocessingml/2006/main" xmlns:r="{RELATIONSHIPS}" xmlns:x="urn:unknown" '
    f'xmlns:a="{SCHEMAS}/drawingml/2006/main" xmlns:mc="{SCHEMAS}/markup-compatibility/2006"'
)
TEXT_BOX = "<x:shape><w:txbxContent><w:p><w:r><w:t>Urgent</w:t></w:r></w:p></w:txbxContent></x:shape>"


def create_with_element(xml, part=None):
    """`xml` is the content of a run between `Ilona` and `Varga`. `part` is a kind, a name and a content."""

    def add_element(document):
        relationship_id = ""
        if part:
            kind, name, content = part
            target = Part(PackURI(f"/word/{name}"), "application/octet-stream", content.encode())
            relationship_id = document.part.relate_to(target, f"{RELATIONSHIPS}/{kind}")
        paragraph = document.add_paragraph("Ilona")
        paragraph._p.append(parse_xml(f"<w:r {NAMESPACES}>{xml.replace('PART', relationship_id)}</w:r>"))
        paragraph.add_run("Varga")

    return create_docx(change_document=add_element)


@pytest.mark.parametrize(
    ("xml", "expected"),
    [
        ('<w:ptab w:alignment="right"/>', "Ilona\tVarga"),
        ('<w:sym w:font="Wingdings" w:char="F0E0"/>', "Ilona Varga"),
        ("<x:unknown/>", "Ilona Varga"),
        ("<x:oMath><x:r><x:t>y=2</x:t></x:r></x:oMath>", "Ilona y=2 Varga"),
        ("<w:lastRenderedPageBreak/><w:softHyphen/><w:instrText>PAGE</w:instrText>", "IlonaVarga"),
        (f"<w:pict>{TEXT_BOX}</w:pict>", "IlonaVarga\nUrgent"),
        (
            f"<mc:AlternateContent><mc:Choice><w:drawing>{TEXT_BOX}</w:drawing></mc:Choice>"
            f"<mc:Fallback><w:pict>{TEXT_BOX}</w:pict></mc:Fallback></mc:AlternateContent>",
            "IlonaVarga\nUrgent",
        ),
        (
            "<w:ruby><w:rt><w:r><w:t>やまだ</w:t></w:r></w:rt><w:rubyBase><w:r><w:t>山田</w:t></w:r></w:rubyBase></w:ruby>",
            "Ilona山田Varga\nやまだ",
        ),
        (
            '<w:fldChar><w:ffData><w:ddList><w:result w:val="1"/><w:listEntry w:val="none"/>'
            '<w:listEntry w:val="smurfing"/></w:ddList></w:ffData></w:fldChar>',
            "Ilona smurfing Varga",
        ),
    ],
)
def test_element_separates_words_unless_it_is_inline(tmp_path, xml, expected):
    assert read_file(tmp_path, ".docx", create_with_element(xml)) == (expected, "")


@pytest.mark.parametrize(
    ("xml", "part"),
    [
        (
            '<w:drawing><x:relIds r:dm="PART"/></w:drawing>',
            ("diagramData", "data.xml", "<a:p><a:t>Nordvik</a:t></a:p>"),
        ),
        (
            '<w:drawing><x:chart r:id="PART"/></w:drawing>',
            ("chart", "chart.xml", "<x:strCache><x:v>Nordvik</x:v></x:strCache>"),
        ),
        ('<w:altChunk r:id="PART"/>', ("aFChunk", "chunk.html", "<p>Nordvik</p>")),
    ],
)
def test_text_of_another_part_is_read(tmp_path, xml, part):
    kind, name, content = part
    content = create_with_element(xml, (kind, name, f"<x:root {NAMESPACES}>{content}</x:root>"))
    text, warnings = read_file(tmp_path, ".docx", content)
    assert "Nordvik" in text.split() and not warnings


def test_embedded_object_and_large_picture_are_reported(tmp_path):
    content = create_with_element(
        '<w:object><x:OLEObject r:id="PART"/></w:object>', ("oleObject", "a.bin", "")
    )
    assert "embedded object 'word/a.bin'" in read_file(tmp_path, ".docx", content)[1]
    Image.new("L", (16, 10)).save(picture := io.BytesIO(), "png")
    for width, is_reported in ((Cm(3), False), (Cm(9), True)):
        content = create_docx(
            "Memo", change_document=lambda each, size=width: each.add_picture(picture, size)
        )
        assert ("pictures" in read_file(tmp_path, ".docx", content)[1]) == is_reported


def test_strict_file_and_dangling_relationship_are_read(tmp_path):
    relationship = f'<Relationship Id="x" Type="{RELATIONSHIPS}/image" Target="NULL"/></Relationships>'
    dangling = replace_in_archive(
        create_docx("Memo"), "word/_rels/document.xml.rels", b"</Relationships>", relationship.encode()
    )
    for content in (dangling, convert_to_strict(create_docx("Memo"))):
        assert read_file(tmp_path, ".docx", content) == ("Memo", "")


def hide_run(document):
    document.add_paragraph().add_run("secret").font.hidden = True


def hide_comment(document):
    run = document.add_paragraph().add_run(" ")
    document.add_comment(run, "secret")
    run._r.getparent().r_lst[-1].get_or_add_rPr()._set_bool_val("vanish", True)


def hide_by_style(document):
    base, style = (document.styles.add_style(each, WD_STYLE_TYPE.PARAGRAPH) for each in ("Base", "Internal"))
    base.font.hidden, style.base_style = True, base
    document.add_paragraph("secret", style).add_run(" Shown").font.hidden = False


def add_shading(properties, fill):
    properties.append(parse_xml(f'<w:shd {NAMESPACES} w:val="clear" w:fill="{fill}"/>'))


def hide_by_color(document):
    document.add_paragraph()._p.append(parse_xml(f"<w:r {NAMESPACES}><w:pict><x:rect/></w:pict></w:r>"))
    table = document.add_table(2, 1, "Table Grid")
    add_shading(table.cell(0, 0)._tc.get_or_add_tcPr(), "000080")
    for row, text in zip(table.rows, ("Shown", "secret"), strict=True):
        row.cells[0].paragraphs[0].add_run(text).font.color.rgb = RGBColor(255, 255, 255)


def hide_by_color_of_style(document):
    style = document.styles.add_style("Redacted", WD_STYLE_TYPE.CHARACTER)
    style.font.color.rgb = RGBColor(0, 0, 0)
    add_shading(style.element.rPr, "000000")
    document.add_paragraph().add_run("secret", style)


def hide_by_highlight(document):
    document.add_paragraph().add_run("secret").font.highlight_color = WD_COLOR_INDEX.BLACK


def hide_header(document):
    document.sections[0].first_page_header.paragraphs[0].text = "secret"
    document.sections[0].even_page_footer.paragraphs[0].text = "secret footer"


@pytest.mark.parametrize(
    "hide_text",
    [
        hide_run,
        hide_comment,
        hide_by_style,
        hide_by_color,
        hide_by_color_of_style,
        hide_by_highlight,
        hide_header,
    ],
)
def test_hidden_text_is_loaded_only_on_request(tmp_path, hide_text):
    content = create_docx("Memo", change_document=hide_text)
    text, warnings = read_file(tmp_path, ".docx", content)
    assert text.split() == ["Memo", *["Shown"] * (hide_text in (hide_by_style, hide_by_color))]
    assert "hidden content is not loaded" in warnings
    text, warnings = read_file(tmp_path, ".docx", content, hidden_content=HiddenContent.LOAD)
    assert "secret" in text and not warnings


def test_value_with_one_cell_per_character_is_also_stored_whole(tmp_path):
    def add_table(document):
        for cell, text in zip(document.add_table(1, 9).rows[0].cells, ["Account", *"31926819"], strict=True):
            cell.text = text

    text, _ = read_file(tmp_path, ".docx", create_docx(change_document=add_table))
    assert text == "Account | 3 | 1 | 9 | 2 | 6 | 8 | 1 | 9\n31926819"


def test_white_text_on_an_unknown_background_is_loaded_and_reported(tmp_path):
    def add_table(document):
        cell = document.add_table(1, 1, "Colorful Shading").cell(0, 0)
        cell.paragraphs[0].add_run("Heading").font.color.rgb = RGBColor(255, 255, 255)

    text, warnings = read_file(tmp_path, ".docx", create_docx(change_document=add_table))
    assert text == "Heading" and "white text is loaded" in warnings


def test_deleted_paragraph_mark_joins_its_paragraphs(tmp_path):
    def delete_mark(document):
        document.paragraphs[0]._p.get_or_add_pPr().append(parse_xml(f"<w:rPr {NAMESPACES}><w:del/></w:rPr>"))

    assert read_file(tmp_path, ".docx", create_docx("Var", "ga", change_document=delete_mark)) == (
        "Varga",
        "",
    )


BLACK, WHITE = '<a:srgbClr val="000000"/>', '<a:schemeClr val="bg1"/>'


def create_with_shape(properties, text="", anchor="", wrapping="wrapNone", size=(1_500_000, 200_000)):
    """A rectangle as Word writes it, whose style gives it a fill and an outline."""
    return create_with_element(
        f'<w:drawing><x:anchor {anchor}><x:extent cx="{size[0]}" cy="{size[1]}"/><x:{wrapping}/><a:graphic>'
        f'<a:graphicData><x:wsp><x:spPr><a:prstGeom prst="rect"/>{properties}</x:spPr><x:style>'
        '<a:lnRef idx="2"><a:schemeClr val="accent1"/></a:lnRef>'
        '<a:fillRef idx="1"><a:schemeClr val="accent1"/></a:fillRef></x:style>'
        f"<x:txbx><w:txbxContent><w:p><w:r><w:t>{text}</w:t></w:r></w:p></w:txbxContent></x:txbx>"
        "</x:wsp></a:graphicData></a:graphic></x:anchor></w:drawing>"
    )


@pytest.mark.parametrize(
    "content",
    [
        create_with_shape(""),
        create_with_shape(f"<a:solidFill>{BLACK}</a:solidFill>", text="Withheld"),
        create_with_shape(f"<a:solidFill>{WHITE}</a:solidFill>"),
        create_with_shape(f"<a:solidFill>{BLACK}</a:solidFill>", anchor='behindDoc="1"'),
        create_with_shape('<a:ln w="228600"/>', size=(1_500_000, 0)),
        create_with_element(
            '<w:pict><x:rect style="position:absolute;width:4in;height:9pt" fillcolor="black [1]"/></w:pict>'
        ),
        create_with_element(
            '<w:pict><x:group style="position:absolute;width:4in;height:1in" coordsize="4000,1000">'
            '<x:rect style="position:absolute;width:3000;height:150" fillcolor="black"/></x:group></w:pict>'
        ),
    ],
    ids=["default", "labelled", "white", "behind", "thick line", "VML", "VML group"],
)
def test_shape_that_may_cover_text_rejects_a_shared_file(tmp_path, content):
    assert read_file(tmp_path, ".docx", content)[0].startswith("rejected: an opaque shape in the document")
    assert "Varga" in read_file(tmp_path, ".docx", content, default_flag=True)[0]
    assert "Varga" in read_file(tmp_path, ".docx", content, hidden_content=HiddenContent.LOAD)[0]
    (message := create_email("See the report.")).add_attachment(
        content, "application", "zip", filename="a.docx"
    )
    assert "opaque shape in attachment='a.docx'" in read_file(tmp_path, ".eml", bytes(message))[0]


@pytest.mark.parametrize(
    ("properties", "options"),
    [
        ("<a:noFill/>", {}),
        ('<a:solidFill><a:srgbClr val="FFFF00"><a:alpha val="40000"/></a:srgbClr></a:solidFill>', {}),
        ("", {"text": "Urgent"}),
        ("", {"anchor": 'behindDoc="1"'}),
        ("", {"wrapping": "wrapSquare"}),
        ("", {"size": (5_000_000, 20_000)}),
        ("", {"size": (130_000, 130_000)}),
    ],
)
def test_frame_highlight_or_layout_shape_covers_no_text(tmp_path, properties, options):
    text, warnings = read_file(tmp_path, ".docx", create_with_shape(properties, **options))
    assert text.startswith("IlonaVarga") and not warnings
