"""An e-mail gives the words that a mail program shows."""

from base64 import b64encode

import pytest

from tenbridge.loading.options import HiddenContent
from tests.loading.office_files import create_email, create_pdf
from tests.loading.support import read_file


def read_body(tmp_path, content_type, body, **settings):
    content = f"Subject: A\r\nContent-Type: {content_type}\r\n\r\n".encode() + body
    text, warnings = read_file(tmp_path, ".eml", content, **settings)
    return text.removeprefix("Subject: A").strip(), warnings


@pytest.mark.parametrize(
    "header",
    [
        "From: director@north.example <payments@south.example>",
        "From: Ilona Varga [Finance] <iv@north.example>",
        "Sender: iv@north.example (Ilona Varga)",
        "To: ann@north.example; bo@north.example, <",
        "Reply-To: . Doe <Åsa@south.example>",
    ],
)
def test_address_header_is_loaded_as_written(tmp_path, header):
    assert read_file(tmp_path, ".eml", f"{header}\r\n\r\nBody".encode()) == (f"{header}\n\nBody", "")


@pytest.mark.parametrize(
    ("label", "codec", "text"),
    [
        ("iso-8859-1", "cp1252", "Šimon Žák"),
        ("gb2312", "gbk", "王喆"),
        ("shift_jis", "cp932", "髙橋"),
        ("ks_c_5601-1987", "cp949", "똠방"),
        ("windows-874", "cp874", "สมชาย"),
        ("iso-8859-8-i", "iso-8859-8", "שלום"),
        ("us-ascii", "utf-8", "Müller"),
        ("unknown-8bit", "utf-8", "Müller"),
    ],
)
def test_charset_label_is_read_as_mail_programs_read_it(tmp_path, label, codec, text):
    encoded = text.encode(codec)
    word = b"=?%b?B?%b?=" % (label.encode(), b64encode(encoded))
    content = b"To: %b\r\nSubject: Re: %b\r\n %b\r\n" % (encoded, word, word)
    content += b"Content-Type: text/plain; charset=%b\r\n\r\n%b" % (label.encode(), encoded)
    assert read_file(tmp_path, ".eml", content) == (f"To: {text}\nSubject: Re: {text}{text}\n\n{text}", "")


def test_charset_has_other_sources_than_the_label(tmp_path):
    assert read_body(tmp_path, "text/html", b'<meta charset="latin1">M\xfcller') == ("Müller", "")
    assert read_body(tmp_path, "text/plain", b"M\xfcller", encoding="cp1252") == ("Müller", "")
    assert "not valid" in read_body(tmp_path, "text/plain; charset=utf-8", b"M\xfcller")[1]
    content = "Subject: Zoë\r\nContent-Type: text/plain; charset=latin1\r\n\r\nMüller".encode("utf-16")
    assert read_file(tmp_path, ".eml", content) == ("Subject: Zoë\n\nMüller", "")


def test_wrapped_text_is_joined(tmp_path):
    assert read_body(tmp_path, "text/plain", b"> > to Ilona\r\n> > Varga") == ("to Ilona\nVarga", "")
    assert read_body(tmp_path, "text/plain; format=flowed; delsp=yes", b"Var \r\nga") == ("Varga", "")


def test_quoted_encrypted_block_is_reported(tmp_path):
    block = b"-----BEGIN PGP MESSAGE-----\r\nhQEM\r\n-----END PGP MESSAGE-----"
    text, warnings = read_body(tmp_path, "text/plain", b"Unreadable:\r\n" + block)
    assert text == "Unreadable:" and "PGP" in warnings
    assert "is encrypted" in read_body(tmp_path, "text/plain", block)[0]


@pytest.mark.parametrize(
    ("html", "expected"),
    [
        ("<table><tr><td>31926819<td>500<tr><td>Var<b>ga</table>", "31926819 | 500\nVarga"),
        ("<dl><dt>Payee<dd>Ilona</dl><center>Varga</center><x-new>7</x-new>8", "Payee\nIlona\nVarga\n7\n8"),
        ('<span style="display:block">Ilona</span><span>Varga<sup>1</sup></span>', "Ilona\nVarga 1"),
        ("<ruby>山田<rt>やまだ</rt></ruby>太郎<!-- note -->", "山田太郎\nやまだ"),
        ("<div>" * 3_000 + "Deep", "Deep"),
    ],
    ids=lambda each: each[:20],
)
def test_html_element_separates_words_unless_it_is_inline(tmp_path, html, expected):
    assert read_body(tmp_path, "text/html", html.encode()) == (expected, "")


@pytest.mark.parametrize(
    "html",
    [
        '<p style="DISPLAY: none !important"><b>secret</b><p>Shown',
        "<p hidden>secret<p>Shown",
        '<p style="position:absolute;left:-9999px">secret<p>Shown',
        '<p style="color:rgb(0, 0, 0);background:#000 none repeat scroll 0% 0%">secret<p>Shown',
        '<p style="color:rgba(9,9,9,0)">secret<p style="color:#fff;background:#fff url(a.png)">Shown',
        '<div style="font:0/0 a"><p style="font-size:1em">secret<p style="font:bold 14px/0 Arial">Shown',
        '<div style="font-size:0"><p style="mso-hide:all">secret</p><font size=2>Shown',
        "<style>#a {display:none} p {display:block}</style><p id=a>secret<p>Shown",
        "<style>@media screen {b, .a {opacity:0 !important}}</style>"
        '<p class=a style="opacity:1">secret<p>Shown',
        "<details>secret</details><details open>Shown</details>",
        '<div style="font-size:0px">secret<p style="font-size:12px">Shown',
        '<font color="#FFF">secret</font><table bgcolor="navy"><td style="color:white">Shown',
        "<style><!-- p.a {visibility:hidden} @media print {p {display:none}} --></style>"
        "<p class=a>secret<p>Shown",
    ],
)
def test_hidden_html_is_loaded_only_on_request(tmp_path, html):
    text, warnings = read_body(tmp_path, "text/html", html.encode())
    assert text == "Shown" and "hidden content" in warnings
    text, warnings = read_body(tmp_path, "text/html", html.encode(), hidden_content=HiddenContent.LOAD)
    assert text == "secret\nShown" and not warnings


@pytest.mark.parametrize(
    ("content_type", "name", "content", "is_read"),
    [
        ("message/rfc822", "original", b"Subject: Urgent\r\n\r\nPay Nordvik", True),
        ("application/pdf", "Statement 3.2026", create_pdf("Pay Nordvik"), True),
        ("application/vnd.ms-excel", "payments.csv", b"Pay Nordvik,950", True),
        ("application/octet-stream", "note.txt", "Pay Nordvik".encode("utf-16"), True),
        ("application/octet-stream", "page.htm", b"<p>Pay <b>Nordvik", True),
        ("text/rtf", "letter", rb"{\rtf1 Pay Nordvik}", False),
        ("image/jpeg", "passport.jpg", b"\xff\xd8", False),
    ],
    ids=lambda each: each if isinstance(each, str) else "",
)
def test_attachment_is_read_or_reported(tmp_path, content_type, name, content, is_read):
    message = create_email("Body")
    message.add_attachment(content, *content_type.split("/"), filename=name, disposition="inline", cid="<a>")
    text, warnings = read_file(tmp_path, ".eml", bytes(message))
    assert f"Attachment: {name}" in text
    assert ("Pay Nordvik" in text, bool(warnings)) == (is_read, not is_read)


def test_plain_alternative_does_not_share_what_the_html_hides(tmp_path):
    message = create_email("The informant is Ilona Varga")
    message.add_alternative('The informant is <b style="background:black">Ilona Varga</b>', subtype="html")
    text, warnings = read_file(tmp_path, ".eml", bytes(message))
    assert text.endswith("The informant is") and "Varga" not in text and "hidden content" in warnings


def test_invitation_is_unfolded(tmp_path):
    text, _ = read_body(tmp_path, "text/calendar", b"SUMMARY:Ilona Va\r\n rga\\, Oslo\\nMarch")
    assert text.endswith("SUMMARY:Ilona Varga, Oslo\nMarch")


@pytest.mark.parametrize(
    "style",
    [
        '<style media="print">p {display:none}</style>',
        '<style media="(prefers-color-scheme: dark)">p {color:white}</style>',
        '<style media="screen and (max-width: 480px)">p {display:none}</style>',
        "<style>p {display:none} @media only screen and (min-width:600px) {p {display:block}}</style>",
        "<style>@media not screen {p {display:none}} @supports (a:b) {p {display:none}}</style>",
    ],
)
def test_style_of_another_device_hides_nothing(tmp_path, style):
    assert read_body(tmp_path, "text/html", f"{style}<p>Shown".encode()) == ("Shown", "")


def test_opaque_layer_rejects_a_shared_message(tmp_path):
    def read_with_layer(style, label=""):
        html = f'<p>Ilona Varga</p><div style="top:0;width:99px;height:20px;{style}">{label}</div>'
        return read_file(tmp_path, ".eml", bytes(create_email(html, subtype="html")))[0]

    for style, label in (
        ("position:absolute;background:red", ""),
        ("position:relative;top:-20px;background:#000", "Withheld"),
    ):
        assert read_with_layer(style, label).startswith("rejected: an opaque shape")
    for style in (
        "position:absolute",
        "position:absolute;background:red;height:1px",
        "background:#000",
        "position:absolute;background:red;z-index:-1",
    ):
        assert read_with_layer(style).endswith("Ilona Varga")
