# Declared types of PostgreSQL parameters

**Problem.** The planner took a parameter's type from its value. A `json`, `jsonb`, `time`, `uuid` or `text` is decoded to a string, and
an empty or NULL array has no element, so [those declarations were lost](bugs/declared-parameter-types-were-lost.md). Programs rely on
part of that: loaded tables hold JSON, times and UUIDs in text columns, and pgjdbc declares every string as `varchar`.

| option | outcome |
| --- | --- |
| Always bind the declared type, as PostgreSQL does | Not built. It refuses `text_column = $1` for a `time` or a `uuid`, which the previous release accepted |
| Also bind a `uuid` as a `UUID` wherever that is valid | Not built. `SELECT $1` would return bytes instead of text, and a `VARBINARY` of 36 characters would silently stop matching |
| Convert typed constants to text in comparisons | Not built. It changes literals too, and needs a rule for each function |
| Bind with the types, and with fewer if the statement is `INVALID_SQL` | Chosen first, and [since replaced](#a-rule-for-each-parameter) |

The choices, in order: all types, with a UUID as text; all types; only JSON and times; none. `CREATE TABLE AS` swaps the first two.
A UUID has its type only as a whole select item, cell of `VALUES` or array. Declared text converts like a literal at each use.
`UNSUPPORTED` ends the search, and an invalid value fails when it is evaluated: otherwise `$1 < $2` of two `jsonb` would compare
text, and malformed JSON would be stored as a string. A [cast to text](bugs/text-column-did-not-match-its-parameter.md) takes the text as it was sent.

**Evidence.** 4,158 combinations of 126 statements and 33 declared values ran on PostgreSQL 15 and on the code before and after.
216 came to agree with PostgreSQL, and none that had worked is refused. Of those that PostgreSQL accepts, 30 still differ: arrays of
several dimensions, the scale of elements, the names of types, and unusual spellings of times.

**Wrong guess.** I took NULLs to be untyped as well, and planned a choice for them. Scalar NULLs were typed already, and reading that
code showed that a NULL array became `{NULL}`.

**Cost.** A statement that is valid with its first choice is planned once, and any other up to four times. The medians of 1,300
alternating executions on a shared machine were 1.48 and 1.55 ms for a `varchar`, 1.15 and 1.17 ms for a `uuid`, and 2.37 and 2.65 ms for a
`time` beside a text column, which is planned twice. If a statement needs the
last choice for one parameter, its other JSON and time parameters are strings too. PostgreSQL refuses such a statement.

## A rule for each parameter

The trials [had three more bugs](bugs/parameters-lost-their-declared-types.md), so they were deleted. A statement is bound once, and each use of a
parameter decides by itself:

| declared type | rule |
| --- | --- |
| Text | Text wherever an operator takes it, which differs from a literal only in `\|\|`. Elsewhere it converts like a literal |
| `json`, `jsonb`, `time` | That type. An operand or argument whose context has no conversion for it is its text as it was sent (`Coercions.fitDeclared`) |
| `uuid` | Its text, except in `CREATE TABLE AS`. In its statement, text converts implicitly to a `UUID`, so it also works as a column of `VALUES` |

A value that has passed a subquery has no sent text, so a text column may hold it normalized. A comparison of text with a `JSONB` or a `TIME`
therefore compares a key of both sides: the normalized text if it parses, and otherwise the text itself. That is an equality, so joins still
hash. It matches every spelling, also that of loaded files, but parses each row and prunes no file.

| rejected | reason |
| --- | --- |
| Normalize `$1::text` too, as PostgreSQL does | Programs were told to cast, and would silently miss the rows that they have stored |
| Convert text to `UUID` in every statement | Built first. It accepted 17 operators and functions of the differential test's that PostgreSQL refuses, for no driver's sake |
| Keep the type `UUID` in derived tables | A result would show bytes where it had shown text |

**Evidence.** 1,352 combinations of 26 statements, 13 column types and four declared types ran through psycopg on the previous release and on this one. The
first run lost `uuid[]` in `INSERT`, and `time` and JSON in unions and text arrays, none of which a test had covered. After their fixes, 11 that had worked
are refused, all of which put such a value into or beside a `bytea`. Two differ, because JSON in a union or a text array is now normalized. The run also showed
that an inferred array was described as its element, so asyncpg's string for `tags || $1` was parsed as an array.

Describing every such parameter as an array broke `int_array || $1` with an integer: asyncpg looks up any array type but `text[]` with a catalog query that is
unsupported. Supporting that query would not help, since asyncpg would then require a list. So this operand is described as an element, as in the previous release.

**Wrong guess.** Declared text seemed to need no memory of its other uses. But `day BETWEEN $1 AND $1 + 7` had worked only through the last trial,
so text that one context has read as a date is a date in later arithmetic with an integer.
