# The operator `~` had a lower precedence than in PostgreSQL

An independent test of the clients found that `SELECT 'abc' ~ 'a' || 'b'` returned `true`, where PostgreSQL 15 returns the text `trueb`.
`72eaf68` does the same, also for `~*`, `~~`, `~~*` and their negations.

**Cause.** They became `rlike` and `LIKE`, which bind less tightly than `||`. In PostgreSQL, they have its precedence and associate to the left.

**Fix.** `DialectRewriter` emits `a || '~' || b`, and `ExpressionNormalizer` turns that into the match. Moving arithmetic below these
operators now keeps their left association, without which `'a' || 1 + 2 || 3` was refused. An unnamed match is `?column?`, not `rlike`.

**Cost.** `WHERE name ~ '^' || 'a'` is now refused, as in PostgreSQL, and needs parentheses.

**Tests.** `ExpectedValueTest.regexMatchAndConcatenationAssociateToTheLeft`, and `postgres/queries.sql`.

**Checked and unchanged.** `'abc'::char` keeps its text, and `1.0 / 100000000000` is 0. They differ from PostgreSQL, but
released manuals promise them: `char` is `VARCHAR`, and a quotient has 10 places.
