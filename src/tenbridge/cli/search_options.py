"""The search command's notation for filters."""

import re
from collections.abc import Iterable, Sequence
from typing import Annotated, Any

import msgspec
import typer

from tenbridge.cli.output import print_diagnostic
from tenbridge.errors import InvalidRequestError
from tenbridge.loading.options import normalize_name

SitesOption = Annotated[list[str] | None, typer.Option("--only-site", help="Search only these sites.")]

_AMBIGUOUS_NUMBER = re.compile(r"-?[1-9]\d{0,2}\.\d{3}", re.ASCII)
_WHOLE_DECIMAL = re.compile(r"^(-?\d+)\.0+$", re.ASCII)
# An unknown operator, such as `==` or `=>`, must not become the start of the value.
_CONDITION = re.compile(r"([^<>=!]+)(>=|<=|>|<|=)([^<>=].*)", re.DOTALL)
_BOUND_OPERATORS = {">=": "gte", ">": "gt", "<=": "lte", "<": "lt"}


def parse_filter(conditions: Sequence[str], sites: Sequence[str]) -> dict[str, Any]:
    """Convert `FIELD=VALUE` and `FIELD>=VALUE`. Repeated values of one field are alternatives.

    A condition on `site` can only narrow `sites`.
    """
    fields: dict[str, dict[str, Any]] = {}
    for condition in conditions:
        match = _CONDITION.fullmatch(condition)
        if match is None:
            raise InvalidRequestError(
                f"filter={condition!r}: expected FIELD=VALUE, or one of > >= < <= for =. "
                "Put a value that starts with one of those characters in double quotes"
            )
        name, operator, text = (part.strip() for part in match.groups())
        operators, value = fields.setdefault(name, {}), _parse_value(text)
        if operator != "=":
            if _BOUND_OPERATORS[operator] in operators:
                raise InvalidRequestError(
                    f"filter={condition!r}: field={name!r} already has a {operator} bound"
                )
            operators[_BOUND_OPERATORS[operator]] = value
        else:
            # A command line does not tell the number 81 from the string "81", so both match.
            operators.setdefault("in", []).extend(
                [value] if isinstance(value, str) or name == "site" else [value, text]
            )
    if sites:
        for site in fields.setdefault("site", {}).setdefault("in", list(sites)):
            if site not in sites:
                raise InvalidRequestError(f"--filter site={site} is outside --only-site {', '.join(sites)}")
    warn_about_field_names(fields)
    return fields


def warn_about_field_names(names: Iterable[str]) -> None:
    """A column's name as the export spells it would match no document, without any error."""
    for name in names:
        if (stored_name := normalize_name(name)) != name:
            print_diagnostic(
                f"warning: field names match exactly; `load` stores column {name!r} as {stored_name!r}"
            )


def _parse_value(text: str) -> Any:
    if _AMBIGUOUS_NUMBER.fullmatch(text):
        print_diagnostic(
            f"warning: {text} is read as {float(text):g}; if you mean {text.replace('.', '')}, omit the point"
        )
    try:
        # An integer keeps all its digits, whereas a number with a fraction is rounded to a double.
        value = msgspec.json.decode(_WHOLE_DECIMAL.sub(r"\1", text))
    except msgspec.DecodeError:
        return text
    return text if isinstance(value, dict | list) else value
