# Exact numbers in range filters

A range key was the number's double. With 1768900000000000001 stored, `{"gt": 1768900000000000000}` missed the
document and `{"gte": 1768900000000000002}` returned it. Equality was exact only through a second, hashed key, so
`1e18` and `1000000000000000000` were equal in one direction only.

| Option | Exact up to | Why not |
|---|---|---|
| A 64-bit integer key beside the double | 19 digits | Account numbers have 20 to 26 digits, and Parquet decimals 38 |
| Take 14 bits from the field's hash | 22 digits | The same, and field names would collide more often |
| One key per 18 digits, with a bound as a conjunction of clauses | Any length | Wrong for a list: two elements can satisfy one clause each |
| Hash the leading digits into the key's field | Any length | A site could no longer check that a foreign clause stays within its released fields |
| Check rows that share the bound's double against their documents | Any length | Consecutive 26-digit numbers share one double, so this reads a whole shard |
| **Hash the leading digits into the key's value** | Any length | Chosen |

Only the last was built; the others were rejected on paper. The first key orders the sign, the exponent and 14
decimal digits. Each further key holds a 53-bit hash of the earlier keys and three more digits. A number of up to 14
significant digits has one key, as before; 19 or 20 digits have three instead of two, and 38 digits have nine. A
bound is at most one key range per key, and equality is the last key alone, which removed the separate hashed key.

`tests/terms/test_filter_values.py` compares 3,840 random combinations of bounds with `decimal.Decimal`.

**A list of values becomes its key ranges in C.** With a Python tuple per key, 32 fields of 1,000 values took the gateway's event loop
40 to 48 ms, and 107 ms for integers of 29 digits. The same bytes now take 10 to 15 ms, and 29 ms (indicative: CPU time, the best of
five, on a busy machine). Decoding the JSON adds 2 to 11 ms. A thread was not tried, because the Python code would still hold the GIL.
