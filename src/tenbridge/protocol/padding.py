"""The whitespace with which a database pads the values of a CHAR column."""


def remove_id_padding(document_id: str) -> str:
    """The id `CASE/N` of a numbered row includes the padding of its case."""
    case_id, separator, number = (stripped_id := document_id.strip()).rpartition("/")
    return case_id.rstrip() + separator + number if number.isdecimal() else stripped_id
