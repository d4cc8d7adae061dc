# The operator `~` has a lower precedence than in PostgreSQL

An independent test of the clients found that `SELECT 'abc' ~ 'a' || 'b'` returns `true`, where PostgreSQL 15 returns the text `trueb`.
`72eaf68` does the same. `DialectRewriter` turns `~` into `rlike`, which has the precedence of `LIKE`. In PostgreSQL, `~` and `||` have
equal precedence and associate to the left.

The bug is open, and no fix was tried. `ExpectedValueTest.regexMatchAndConcatenationAssociateToTheLeft` is its expected failure.
