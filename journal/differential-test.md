# The differential test

Random queries find wrong answers only if a difference always means a fault. The first idea was to tolerate an overflow in
one engine where the result types differ, but that would also hide real overflow faults. Instead, each generated term
carries a bound on its digits, and arithmetic stays below the limits of both engines. Columns with extreme values take
part in comparisons, keys, sorts and sums. Any error in a generated query fails the test; expected errors are handwritten.

Rounded values (averages and decimal quotients) occur only in the outermost select list, so that no filter, key or order
depends on them. Ordinary DOUBLE values are multiples of a quarter, whose sums are exact in any order. The oracle queries its own
tables, not the Parquet files, so the two engines share no reader.

## Where DuckDB 2.0 is not an oracle for PostgreSQL

| difference | what the test does |
| --- | --- |
| DECIMAL(38,2) unified with a larger scale loses decimal places | Casts sums and products to a narrower type |
| `sum` of BIGINT is an integer, so a quotient of two sums truncates | Casts sums |
| `SELECT *` with USING does not put the merged columns first | Names the columns |
| A NULL field in a row value matches in IN | Avoids it |
| The argument of an aggregate is evaluated before its FILTER | Avoids arguments that can fail |

One generated query (seed 5, 400 queries) failed inside DuckDB with an internal binder error.

## What it found

- DuckDB's version 2 writer stores deltas of INT32 columns in up to 33 bits, which the Parquet decoder rejected.
- A string literal in parentheses, as every `CAST('12' AS ...)` had after rewriting, took the text of the previous token.

After these fixes, seeds 7 and 8 passed with 2,000 generated queries each. In an earlier sample of 2,000 queries, a third
had an empty result; join keys have since been made more likely to match.
