# The clients silently changed some values

**Found by** an independent test of the clients.

| Input | Effect and cause | Now |
|---|---|---|
| `datetime64[ns]` or `timedelta64[ns]` | Saved as an integer, which `tolist` gives | Converted through microseconds, also in arrays and records; refused if that loses digits |
| `float("inf")` | The encoder wrote `null`, which matched null fields | Refused. NaN stays `null`, as data frames mean it. |
| `--token ''` | Counted as absent, so another token was used | Refused |
| `--cursor ''` | Sorted before every request, so the list was empty | Refused |
| `policy exclude A,B` or `policy release A,B` | Stored as one entry | A warning. Splitting was rejected, because a name can contain a comma. |

**Cost.** None.

**Tests.** `test_numpy_time_is_encoded_as_a_time_in_any_unit`, `test_value_that_json_would_change_is_refused`,
`test_empty_token_and_cursor_are_refused` and `test_policy_command_names_a_list_in_one_argument`.

**Regressions, fixed.** The next test of the clients found that a 0-d record array was refused, because it cannot be iterated, and that a `timedelta64`
without a unit became microseconds. Records are now read by field name, and such a value stays an integer (`test_numpy_time_is_encoded_as_a_time_in_any_unit`).
