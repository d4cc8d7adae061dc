# Equal JSONB values stayed distinct, and groups of a regular expression changed

**Found by** independent testing of SQL semantics against PostgreSQL 15 and the previous release (model-run).

| symptom | cause | fix |
| --- | --- | --- |
| `array_agg(DISTINCT j)` and `jsonb_agg(DISTINCT j)` had 13 elements where `count(DISTINCT j)` was 7. Intervals too | They compared the texts of the members | They compare the texts of the comparison keys |
| A recursive `UNION` kept both `1` and `1.0` | Its working table compared all columns | It compares keys, and carries the first value. It now takes intervals too |
| `regexp_replace('Mr Li', '(Mr)\|\w+', '\1', 'g')` lost `Mr`, and `(\d{4}-\d\d\|\d+).*` captured `2024` of `2024-01` | Alternatives were sorted by the most that they can match, which says nothing about one input | Only adjacent alternatives of fixed lengths are sorted |

The previous release had agreed with PostgreSQL on both patterns.

**Rejected.** Removing a recursion's duplicates afterwards needs no new field of its plan node, but a `LIMIT` would no longer end an infinite recursion.
PostgreSQL's exact rule for groups needs reversed automata and further passes over each match, so `(Mr|\w+)(.*)` still prefers `Mr`.

**Tests.** `arrays-and-json.sql` and `queries.sql`.
