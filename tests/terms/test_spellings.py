"""Which spellings of an identifier, an amount or a name match each other. All of them are invented."""

# ruff: noqa: RUF001

import pytest

from tenbridge.terms.text import find_identifiers, hash_term, list_required_keys
from tests.terms.support import has_keys, matches_query, matches_term

IBAN = "GB29 NWBK 6016 1331 9268 19"
COMPACT_IBAN = "GB29NWBK60161331926819"
MALTESE_IBAN = "MT03 TEST 0130 0004 5678 CURR ENT0 02A"

EQUIVALENT_IDENTIFIERS = [
    ["318.640.275-09", "31864027509", "318 640 275 09"],
    ["38.104.762/0001-55", "38104762000155"],
    ["85.07.30-133.61", "85073013361"],
    ["756.1234.5678.97", "7561234567897"],
    ["2024/00123/7", "2024-00123-7", "2024 / 00123 / 7"],
    ["INV/2024/00123", "inv-2024-00123", "INV202400123"],
    ["202.555.0178", "(202) 555-0178", "(202)5550178", "202-555-0178", "+1 (202) 555-0178"],
    ["+12025550178", "(202) 555-0178", "2025550178"],
    ["+79165550178", "+7 916 555-01-78", "8 (916) 555-01-78"],
    ["+49 30 55501780", "030 55501780", "+493055501780"],
    ["+44 7700 900123", "07700 900123", "+447700900123", "+44 (0)7700 900123", "(07700) 900123"],
    [MALTESE_IBAN, MALTESE_IBAN.lower(), "MT03TEST013000045678CURRENT002A"],
    ["SC46 TEST 2202 0000 0000 0000 5821 USD", "SC46TEST22020000000000005821USD"],
    ["QA58 TEST 0000 1234 5678 ABCD EFGH J", "QA58TEST000012345678ABCDEFGHJ"],
    ["4417123456789113", "\u200b".join("4417123456789113"), "\u200e4417 \u200e1234 \u200e5678 \u200e9113"],
    ["5500\u200b3141\u200b5926\u200b5358", "5500314159265358", "5500\u00ad3141\u2060\ufeff5926\u202f5358"],
    ["2046813579", "٢٠٤٦٨١٣٥٧٩", "۲۰۴۶ ۸۱۳ ۵۷۹", "२०४६८१३५७९", "๒๐๔๖๘๑๓๕๗๙"],
    ["1250000", "$1,250,000.00", "1.250.000,00", "1 250 000", "1 250 000,00", "1’250’000", "12,50,000"],
    ["4417_1234_5678", "441712345678", "4417-1234-5678", "4417—1234—5678"],
    ["RS35 2600 0560 1001 6113 79", "RS35260005601001611379"],
    ["03ー1234ー5678", "０３ｰ１２３４ｰ５６７８", "03-1234-5678", "0312345678"],
    ["A123456(7)", "A1234567", "a123456-7"],
    ["AB123456(A)", "AB123456A"],
    ["NL91 ABNA 0417 1643 00", "IBANNL91ABNA0417164300", "IBANNL91 ABNA 0417 1643 00", "NL91ABNA0417164300"],
    ["030/12345678", "030 12345678", "(030) 12345678", "+49 30 12345678"],
    ["192.168.1.10", "192.168.1.10:8080"],
]


@pytest.mark.parametrize("spellings", EQUIVALENT_IDENTIFIERS, ids=lambda spellings: spellings[0])
def test_spellings_of_an_identifier_find_each_other(spellings):
    for query in spellings:
        for text in spellings:
            assert matches_query(f"payments to {query} in May", f"file {text} closed"), (query, text)
        assert matches_term(spellings[0], f"file {query} closed"), query


@pytest.mark.parametrize(
    ("query", "text"),
    [
        ("210-487-663015", "계좌 210-487-663015으로 송금"),
        ("210-487-663015으로", "210487663015"),
        ("счёт №40702810400000012345", "счёт 40702810400000012345"),
        ("счёт40702810400000012345", "счёт №4070 2810 4000 0001 2345"),
        ("conta Nº12345678", "conta 12345678"),
        ("9703011111", "TIN: 9703011111OGRN: unknown"),
        ("123456789012", "No1234 5678 9012EUR"),
        ("12345678", "account 12345678¹ was closed"),
        ("ref/12345678, tel.87654321", "87654321"),
        ("statements/12345678.pdf", "12345678"),
        ("12-34-56/87654321", "87654321"),
        ("12 34 05 87654321", "87654321"),
        ("001/87654321", "87654321"),
        ("030/12345678 2024", "03012345678"),
        ("654321 (2024)", "654321"),
        ("654321(1)", "654321"),
        ("A123456(7) 2024", "A1234567"),
        ("scan_12345678_2024.pdf", "12345678"),
        ("2024-03-15_654321", "654321"),
        ("ナンバー654321", "654321"),
        (f"{IBAN} 5000 EUR", COMPACT_IBAN),
        (f"{IBAN} 5000", IBAN),
        (f"9500 {IBAN}", IBAN),
        (f"{MALTESE_IBAN}\n{IBAN}", COMPACT_IBAN),
        (f"{IBAN}\n{MALTESE_IBAN}", COMPACT_IBAN),
        (f"IBAN-{COMPACT_IBAN}", IBAN),
        ("1234 5678 9012 9500 EUR", "123456789012"),
        ("1234 5678 9012 9 500 €", "123456789012"),
        ("1234 5678 9012 9 500,00", "123456789012"),
        ("1234 5678 9012 9,500", "123456789012"),
        ("1234 5678 9012 9.500", "123456789012"),
        ("1234 5678 9012 95.00", "123456789012"),
        ("1234 5678 9012 9.50", "123456789012"),
        ("1234 5678 9012 EUR account", "123456789012"),
        ("1234 5678 9012 15.03.2024", "123456789012"),
        ("10:30 1234 5678 9012", "123456789012"),
        ("2024-03-15 10:30:45 1234 5678 9012", "123456789012"),
        ("4417 1234 5678 9113 12/26", "4417123456789113"),
        ("4417 1234 5678 9113 4111 1111 1111 1111", "4111111111111111"),
        ("5500 2211 7788 3344\r\n202 555 0143", "2025550143"),
        ("4417-1234-5678-closed", "441712345678"),
        ("4417 1234 5678\t250\n550098765432\t300", "441712345678"),
        ("1. 4417 1234 5678\n2. 5500 9876 5432", "441712345678"),
        ("0361 0044-USD ACC-473", "0361 0044-USD ACC-473"),
        ("12345678", "12345678,50"),
        ("12345678,50", "12345678"),
        ("3524 " * 11, "3524 " * 11),
        ("3524 " * 11, "3524" * 11),
    ],
)
def test_query_finds_an_identifier_beside_other_text(query, text):
    assert matches_query(query, text)


@pytest.mark.parametrize(
    "identifier",
    [
        *["BE0123456789", "BE0123.456.789", "NL123456789B01", "DE123456789", "DK12 34 56 78", "CR20240017"],
        *["654321", "55779911", "1234 5678 9012", "4417-1234-5678", "ACC-00481516", IBAN, COMPACT_IBAN],
    ],
)
@pytest.mark.parametrize(
    "template",
    [
        *[
            "{} paid",
            "{} paid late",
            "{} 15.03.2024",
            "{} and 87654321",
            "{} Q3",
            "{} AB765432",
            "{} (2) 765432",
        ],
        *[
            "FY24 acct {}",
            "NO24 loan {}",
            "Q3 {}",
            "3rd {}",
            "(1) {}",
            "[2] {}",
            "charged $500 {}",
            "EUR 75 {}",
        ],
    ],
)
def test_adjacent_words_hide_no_identifier(identifier, template):
    assert matches_query(template.format(identifier), f"The number {identifier}, since closed.")


def test_checksum_that_is_valid_by_chance_hides_no_identifier():
    for number in range(87_654_300, 87_654_400):
        assert {"DE123456789", str(number)} <= set(find_identifiers(f"DE123456789 and {number}").spellings)


def test_card_number_counts_alone_at_any_position():
    assert matches_query("in 2024 4111 1111 1111 1111", "4111111111111111")


@pytest.mark.parametrize(
    ("search", "text"),
    [
        ("38.104.762/0001-55", "CNPJ 64.291.830/0001-55"),
        ("(202) 555-0143", "tel (312) 555-0143"),
        ("(11) 91234-5678", "(21) 91234-5678"),
        ("+44 7700 900123", "+33 7700 900123"),
        ("07700900123", "7700900123"),
        ("0044 7700 900123", "0033 7700 900123"),
        ("0030-0123456789", "0020-0123456789"),
        ("001234567890", "234567890"),
        ("001-48213-90577", "205-48213-90577"),
        ("001-234-567-8901", "002-234-567-8901"),
        ("001 10000 00000", "101 100 000 0000"),
        ("002-0123-456-789", "305-0123-456-789"),
        ("00-44-77-55900124", "20-44-77-55900124"),
        ("00-30-01-23456789", "20-30-01-23456789"),
        ("000123456789012", "03456789012"),
        ("+49 30 55501780", "+49 40 55501780"),
        ("030/12345678", "040/12345678"),
        ("0755 12345678", "0571 12345678"),
        ("4417_1234_5678", "4418_1234_5678"),
        ("A1234567", "A123456(8)"),
        ("02025550178", "+12025550178"),
        ("2024/001234", "2023/001234"),
        ("INV/2024/00123", "CRN/2024/00123"),
        ("SC46 TEST 2202 0000 0000 0000 5821 USD", "SC46 TEST 2202 0000 0000 0000 5821 EUR"),
        ("4417 1234 5678 9113 EUR 500", "4417 1234 5678 0000 EUR 500"),
        ("5500 2211\n7788 3344", "5500 2211 0000 0000"),
        ("DE80 70090010 0048213377", "DE11 70090010 0099887766"),
        ("123456", "1234.56"),
        ("7371000", "$73,710.00 or 73710.00"),
        ("123456.78", "12345678"),
        ("250000", "1,250,000 or 1.250.000"),
        ("250,000", "1,250,000 or 250,000,000"),
        ("192.168.1.10", "192.168.11.0"),
        ("1/11/2024", "11/1/2024"),
        ("123456781", "12345678¹"),
    ],
)
def test_different_numbers_do_not_match(search, text):
    assert not matches_query(search, text)
    assert not matches_term(search, text)


@pytest.mark.parametrize(
    ("search", "text"),
    [
        ("001-48213-90577", "48213-90577-205"),
        ("001-48213-90577", "205-A-48213-90577"),
        ("004412345678", "012345678"),
        ("012345678", "004412345678"),
    ],
)
def test_zero_padded_account_matches_no_other_account(search, text):
    assert not matches_query(search, text)
    assert not matches_term(search, text)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("invoice 12345678", "Invoice: 12345678"),
        ("invoice 1234 5678", "Invoice: 12345678"),
        ("case 654321", "case #654321"),
        ("March 15 2024", "March 15, 2024"),
        ("rooms 101 102 103", "rooms 101, 102, 103"),
        ("15.03.2024", "15/03/2024"),
        ("10.30", "10:30"),
        ("10:30:45.12", "10:30:45,12"),
        ("Ayşe Yılmaz", "AYŞE YILMAZ"),
        ("İsmail Çelik", "İSMAİL ÇELİK"),
        ("istanbul", "İstanbul"),
        ("Jose Munoz", "José Muñoz"),
        ("Lukasz Soren Dang", "Łukasz Søren Đặng"),
        ("ΓΙΩΡΓΟΣ", "Γιώργος"),
        ("Петр", "ПЁТР"),
        ("O'Neil", "Oʼneil"),
        ("QuickPay today", "QuickPay™ today"),
        ("Maria Lopez signed", "Maria Lopez¹ signed"),
        ("Maria Lopez", "Ma\u200bria Lo\u00adpez"),
        ("Maria Lopez", "Maria\u200bLopez"),
        ("محمد علي", "مُحَمَّد عـــلي"),
        ("김민수", "\u1100\u1175\u11b7\u1106\u1175\u11ab\u1109\u116e"),
        ("\u0e01\u0e38\u0e48", "\u0e01\u0e48\u0e38"),
        ("73710", "$73,710.00"),
        ("73.710,00 €", "USD73,710"),
        ("paid 73 710,5", "paid $73,710.50"),
        ("$500.00", "500"),
        ("$12.50", "$12.5"),
        ("0,50 €", "€0.50"),
        ("sent USD 73,710 abroad", "sent USD73,710 abroad"),
        ("9,500 EUR", "9500EUR"),
        ("EUR 95", "EUR95"),
    ],
)
def test_terms_match_in_both_directions(first, second):
    assert matches_term(first, f"about {second} noted")
    assert matches_term(second, f"about {first} noted")


@pytest.mark.parametrize(
    ("term", "text", "expected"),
    [
        ("김민수", "김민수에게 송금", True),
        ("김미", "김민수", False),
        ("कमल", "कमला", False),
        ("カード", "カート", False),
        ("$73,710.00", "73,710.50 or 73710.50 or 173,710.00", False),
        ("500.00", "1,500", False),
        ("250,000 EUR", "1,250,000 EUR or 1.250.000 EUR or 1 250 000 EUR", False),
        ("USD 9,500", "USD 9,500,000 or USD 9'500'000", False),
        ("USD 9,500", "USD 9,500.00", True),
        ("750.50 due", "12,750.50 due", False),
        ("500 EUR", "9,500 EUR", False),
        ("$500", "$9,500.00 or $500,000 or $500 000 or 202-500-0143", False),
        ("$500", "Mar 15 500.00", True),
        ("$500", "$500-600", True),
        ("$50", "$12.50", False),
        ("50", "$12.50", True),
        ("$1.5 million", "1.5 million dollars", True),
        ("€2,5 Mio", "2,5 Mio. EUR", True),
        ("EUR950", "EUR950 120 EUR", True),
        ("€50", "€0,50 or 0.50 EUR", False),
        ("5 EUR", "12.5 EUR or 12.5EUR", False),
        ("$500", "$9,000-9,500 or $900-9,500", False),
        ("$9,500", "$9,000-9,500", True),
        ("$250,000", "$1,000,000–1,250,000 or 1000.00-2500.00", False),
        ("USD500", "USD500,000 or USD 500,000", False),
        ("500EUR", "9,500EUR or 9,500 EUR", False),
        ("USD 9,500", "EUR9,500", False),
        ("Rs. 500", "Rs. 500,000", False),
        ("€ 250000", "25-00-00", False),
        ("250000€", "4417-250000", False),
        ("250 000 EUR", "at 10:30 250 000 EUR", True),
        ("€250,000", f"{IBAN} 250 000 EUR", True),
        ("account 12.345.678 EUR", "account 1234 5678 EUR", True),
        ("ann.lee@example.com", "her address—ann.lee@example.com—is new", True),
        ("0361 0044-USD ACC-473", "0361 0044-USD ACC-473", True),
        ("$50", "$50.25", True),
        ("250000 EUR", "1 250 000 EUR", False),
        ("EUR 250000000", "EUR 250 000 000 000", False),
        ("250000 EUR", "paid 250 000 EUR", True),
        ("654321 EUR", "65-43-21 EUR", True),
        ("€750", "paid 750 120 EUR or 750 120,50 €", False),
        ("€750", "€750 120 EUR", True),
        ("$500", "EUR 9 500 or $9 500.00", False),
        ("$500", "fee $9 500 EUR", True),
        ("250 000 EUR", "1 250 000 EUR", False),
        ("EUR 9 500", "EUR 9 500 000", False),
        ("account 12345678 EUR", "account 1234 5678 EUR", True),
        ("123 456 789 EUR", "123-456-789 EUR", True),
        ("123 456 789 EUR", "ref 12 123 456 789 EUR", True),
        ("250.000.000 EUR", "1.250.000.000 EUR", False),
        ("EUR 12.500.000", "EUR 12.500.000.000", False),
        ("$123456", "sort code 12-34-56 or $123 456 000", False),
        ("USD 500", "USD 500,000", False),
        ("$9,500", "9500\n9800\n9900\n9700", True),
        ("$9500", "15 March 2024 9500 1200", True),
        ("250,000", "250000 300000 450000", True),
        ("$25", "late fee $25 120 days past due", True),
        ("102", "invoices 101,102,103", True),
        ("+34 612 345 678", "Ana,+34 612 345 678,250.00,EUR", True),
        ("123 Main Street", "Flat 4,123 Main Street", True),
        ("March 15", "March 15,250.00,ATM", True),
        ("500", "202-500-0143", True),
        ("$7,627.00", "4417-7627-5678-9012 or 4417 7627 5678 9012 or 7627 4417 5678 9012", False),
        ("$7627", "4417-5678-7627", False),
        ("$7,627.00", "15.03.2024 7627", True),
        ("123,456", "4417-123-456", False),
        ("mobile +44 7700 900123", "mobile 07700 900123", True),
        ("07700 900123 or +44 7700 900124", "+447700900123 or 0044 7700 900124", True),
        ("mobile +44 7700 900123", "mobile +33 7700 900123", False),
        ("9500", "EUR9500", True),
        ("9,500", "9500EUR", True),
        ("9500", "ABC9500 or EUR19500", False),
        ("invoice 12345678", "INVOICE12345678", True),
        ("invoice 12345678", "invoice for 12345678", False),
        ("ann.lee@example.com", "Mail <Ann.Lee@example.com>.", True),
        ("ann.lee@example.com", "mary.ann.lee@example.com", False),
        ("ann.lee@example.com", "ann.lee@example.com.au", False),
        ("@example.com", "ann.lee@example.com", True),
        ("Ann Lee", "ann.lee@example.com", True),
    ],
)
def test_term_matches_only_the_same_value(term, text, expected):
    assert matches_term(term, text) == expected


@pytest.mark.parametrize(("term", "text"), [("$50", "$12.50"), ("500 EUR", "9.500 EUR"), ("$9", "$9,500")])
def test_index_selects_no_group_of_a_longer_amount(term, text):
    assert not has_keys(text, list_required_keys([hash_term(term)]))


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        (f"{IBAN} 5000 EUR", [IBAN]),
        ("é (202) 555-0143, or +44 7700 900123", ["(202) 555-0143", "+44 7700 900123"]),
        ("(ACC-00481516) and ٢٠٤٦٨١٣٥٧٩.", ["ACC-00481516", "٢٠٤٦٨١٣٥٧٩"]),
        ("15.03.2024, 3/15/24, 2024-03-15T10:30:00, 01.03.2024-15.03.2024", []),
        ("2024-03-15 10:30:00.123456", []),
        ("$73,710.00 and 1234.56", []),
    ],
)
def test_identifiers_are_named_as_they_were_typed(query, expected):
    assert list(find_identifiers(query).spellings) == expected


@pytest.mark.parametrize("separator", [" ", ",", "\n"])
def test_query_of_account_numbers_has_one_key_for_each(separator):
    numbers = tuple(str(100_000_000 + 7 * index) for index in range(1_630))
    identifiers = find_identifiers(separator.join(numbers))
    assert (identifiers.spellings, len(identifiers.hashes)) == (numbers, len(numbers))
