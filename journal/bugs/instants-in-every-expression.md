# A parameter lost its offset beside a computed instant

**Found by** an independent test of the [previous fix](instant-of-derived-table.md). From New York, `max(to_timestamp(e)) < ?` was 5 hours
off, and so were windows, `COALESCE`, `CASE` and subqueries.

**Cause.** Instants were recognized by a list of forms, and parameters only as direct operands. Any other form counted as a local time.

**Fix.** The default is reversed. `ValueOrigins` gives each time the origins of all times that it is computed from, and only a conversion
replaces them. Parameters take the result wherever types are unified: also in rows, `IN` subqueries, set operations, `VALUES`, `lag`,
series and `USING`. `AT TIME ZONE` uses the same origins; it had refused a derived instant, or reversed it after `'UTC'`. A separate
SQL type was rejected, because types are part of the protocol between nodes.

811 generated statements were compared with PostgreSQL 15, with sessions in UTC and in New York, and in both modes of pgjdbc. That also found:

- In the simple mode, equal values after the same three tokens shared one type, as in `max(a) > ? AND max(b) > ?`. They are now merged
  only if the statement is otherwise invalid.
- A statement that is bound again for `USING` kept the parameter types of its first binding.

A literal needed no change: its offset always applies, as documented.

**Replaced.** In `coalesce(ended_at, now()) > ?`, this fix applied the offset only if the value would otherwise be on the wrong side of the
clock. That was [unsound](clock-as-default-of-column.md).

**Cost.** One map entry for each bound expression; not measured. Such parameters are now described as `timestamptz`, as in PostgreSQL.

**Tests.** `ParameterDifferentialTest.anInstantStaysOneInEveryExpressionAndRelation`, `anOffsetAppliesBesideAnAggregatedInstant` and
`anOffsetAppliesBesideTheClockAsTheDefaultOfAColumn`.
