# `\W` removed letters, and two spellings were refused

An independent test of the clients compared these with PostgreSQL 15.

| symptom | cause | fix |
| --- | --- | --- |
| Removing `\W` turned `straße` into `strae` | RE2's classes are ASCII | `UnicodeClasses` replaces RE2/J's tables of `\w`, `\s` and the named classes of letters and spaces |
| SQLAlchemy's `OFFSET (m) ROWS FETCH FIRST (n) ROWS ONLY` was a syntax error | Calcite takes no parentheses there | `Desugarer` removes them, and `Placeholders` the cast inside |
| `TIMESTAMP(0) WITHOUT TIME ZONE` was a syntax error | Only the spelling without a precision was rewritten | Both are |

**Failed attempt.** Writing the ranges into the pattern's text took more than 10 s for 9,999 classes, and delayed other queries.

**Cost.** Classes of letters count towards the limit of 2,000 Unicode classes; 1,999 alternatives of them [held workers for up to 20 s](regex-classes-held-workers.md) until a later fix.
The tables are set through a private constructor of RE2/J. `\b` still knows only ASCII; PostgreSQL's means a backspace.

**Tests.** `postgres/queries.sql`, and `PostgresClientsTest.rowCountsMayBeCastParametersInParentheses`.

## A constant text beside bytes

`'a'::text || 'b'::bytea` gave bytes, where PostgreSQL gives a text, because a folded text is indistinguishable from a literal without a type.
The binder now tells them apart by their nodes. `ExpectedValueTest.constantTextConcatenatedWithBytesIsAText` shows it; the cost was not measured.
