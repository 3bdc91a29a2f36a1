# Searches that cannot match as typed

`opened` at least `2024`, `amount` at least `9000` on a column loaded as text, a misspelt field, `Kuznets*` and a pasted
text with quoted speech all ended in a green "No match at any bank". Options were compared on paper, except where a
test is named.

## Filters

| Option | Result |
|---|---|
| Coerce: index `"9000"` as a number too, and read `2024` as a year | Changes documented matches (`5` is not `"5"`), and has to guess at `9,000` and `03.04.2024` |
| Sites publish a schema, and the gateway validates against it | New state to spread and expire. It would be stale after a load, a delete or a change of privacy. |
| Refuse a filter whose field or type some site lacks | One site's export would fail every consortium search |
| **Each scan reports the kinds of value in the clause's field** | Chosen |

The kinds come from the scan's own rows, so deletes, private documents and released fields need no further rule. Keys are
sorted by field and kind, so a kind costs one binary search per segment and stops at the first live row. What no data
could match, an empty range or list, is refused at the gateway.

Kinds alone missed two cases, in which the types agree: `Fraud` for `fraud`, and `9000` for the text `9,000.00`, since the
command line sends both the number and the string. A second, folded key per string would have doubled those keys.
Instead the upper 40 bits of a string's key hash its folded form, and the lower 24 its exact form. Other spellings are then
neighbours in the index, at no cost in size. Two spellings of one folded string collide with probability 2^-24, and
unrelated strings still with 2^-64.

## Quotes and operators

| Option | Result |
|---|---|
| Treat quotes as speech above some query length | A threshold that silently drops a phrase that the manual promises to require |
| Search again without the phrases when there are no hits | A script would get hits that lack its phrase, and a phrase with one accidental match would still hide the rest |
| Implement `OR` and `NOT` | A query language, in which a pasted "DO NOT HONOR" silently excludes documents |
| **Keep the meaning, state it, and offer one flag or button to drop the quotes** | Chosen |

The gateway derives these notices from `query` and `terms`, so the console now leaves the quotes in the query, and no
client repeats the rules. An operator beside a required phrase is refused instead, because every hit of
`deposits NOT "mortgage"` would be wrong.
