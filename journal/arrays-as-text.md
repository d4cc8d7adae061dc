# Arrays, JSON and TIME are variants of VARCHAR

## Problem

Grafana's pickers, psqlODBC's foreign keys and a third of the sampled analyst statements need arrays, JSON or `TIME`. The catalog faked arrays with expressions that failed for any row that reached them.

## Options

| option | result |
| --- | --- |
| A list layout with child vectors | Not built. Every operator, frame codec, segment encoder and result encoder switches on four layouts, and none of the main workload's queries has an array |
| A binary encoding in VARBINARY | Not built. It needs a formatter in each of five result encoders |
| PostgreSQL's text in a variant of VARCHAR | Chosen. Storage, exchanges, grouping and the text encoders work unchanged, and only the binary PostgreSQL format converts |

Each cast normalizes the text, so equal values have equal bytes. The text of a time sorts as the time does. That of an array or of JSON does not, so ordering them is refused instead of being wrong.
The cost is that each call parses its argument on the Java heap.

## Rows from arrays

Joining each row with a constant relation of indexes needs no new operator, but costs the largest length for every row, and subscripting parses the array once for each element. So there is one `Unnest` step. It reads elements in place, and
also repeats a row a computed number of times, which gives `generate_series` with variable bounds. `LATERAL` reuses the domain join of correlated subqueries; its `LIMIT` became a row number for each domain value.

## OID aliases

`regclass` was "a name under a cast to text, an OID under a cast to a number", which cannot describe a column. ADBC filters on `typreceive != 0` and then reads that column as a name. The aliases are now variants of INTEGER that become names
in a result or a conversion to text. The maps from OIDs to names were `CASE` expressions with one branch for each table, and are now one hash lookup.

## Evidence

70 queries are compared with PostgreSQL 15 in `arrays-and-json.sql`. Superset, Ibis, connectorx, ADBC and psqlODBC ran against the result; the only failure on Zaffre's side was a missing `has_function_privilege`, on which psqlODBC crashed.
