# Comparison with PostgreSQL

## Problem

The manual promises PostgreSQL's conventions, but the only oracle was DuckDB, on expressions that both accept. An audit
found silent differences by sampling: `round(count(x), 2) / count(*)` was 0, an offset in a timestamp was ignored, a UUID
did not equal its text, and an ambiguous name took its first match.

## The test

`PostgresDifferentialTest` evaluates each expression with every pair of 14 column types and 7 untyped literals: 29,211
combinations and 753,801 rows, of which PostgreSQL gives 157,480 a value. Types and texts must be equal, or both engines
must fail. Every other row needs a `DocumentedDifference`, whose quotation must be in `docs/types.md`.

A query for each row would take too long for the suite. PostgreSQL evaluates all combinations of an expression in one call,
and Zaffre binds one parsed tree for each combination and runs the kernels directly. Both go row by row only after an
error. That takes 3 s in PostgreSQL 15 and 8 s in Zaffre, on a shared host. Names, aggregates and Parquet types go
through a cluster.

Beyond the samples, it found: `INTERVAL '1-2'` was minus one second; `concat` of a boolean; the scale of a decimal times a
string literal; `degrees` in the last digit; `make_date` before the year 1000; `log` and `power` outside their domains with an
infinite argument; the rounding of a seventh decimal place of seconds.

## Choices

| question | options | choice |
| --- | --- | --- |
| Offsets | A second timestamp type; always convert to UTC | Convert. Stored tables do not record whether a column is UTC, `now()` is UTC, and nobody writes an offset to have it ignored |
| UUID | VARCHAR; a new kind; VARBINARY with the precision 16 | The last. The others change result formats and conflict with stored tables. Those lack the annotation, so a plain VARBINARY also equals the standard text |
| `floor` and `round` of an integer | DOUBLE, as in PostgreSQL; DECIMAL | DECIMAL, which keeps all digits of a BIGINT. A scale of 0 is accepted as an integer argument, so `date + floor(n / 7)` still binds |
| A field of an infinite date | An error; NULL | NULL. BIGINT has no infinity, and the optimizer moves `EXTRACT` ahead of its guards because it cannot fail |
| Ties of `round(double)` | To even; away from zero | Unchanged, away from zero: it agrees with decimals and with the two-argument form, which PostgreSQL lacks |
| Underflow | An error; 0 | Unchanged, 0: the error needs a second check of every product |

## Cartesian products

- The conditions of an inner join now narrow the outer joins in its inputs. If they accept NULL, the probe is a leaf from
  which every other leaf can be joined on a condition.
- A row `IN` a subquery can be NULL only for a pair in which one row has a NULL field, so those joins have that property as
  their key. The cost is still the rows with a NULL on one side times the rows of the other.
