# What a view keeps of its creation

**Problem.** A view stored its text and, for a plain one, the key of each relation that it names. Each use bound the text against the
current columns and the reader's zone. Independent testing (model-run) showed seven shapes of plain view that changed their rows after
`ADD COLUMN`, a materialized view that became another query when an append widened a column, and a commit that bound a materialized view
to a column without a grant. The earlier correction, which selected the outermost columns by name, covered only `SELECT *`.

## Options

| option | why not, or why |
| --- | --- |
| Store the logical plan | It freezes what must follow the reader (`current_user`, the zone of conversions, the clock) and the column types, which appends widen. It also makes every node of the plan a stored format |
| Store a text with all names expanded, as PostgreSQL prints one | Needs a printer for the whole grammar, and each construct that it misses is this bug again |
| Refuse `ADD COLUMN` under a view | Appends and syncs add columns too |
| **Store the environment** | Binding is a function of the text and of what its names denote. `ViewBinding` has each name's relation, that relation's columns in order, and the zone of literals. `FromBinder` shows the query only those columns, so no construct needs its own rule |

Only the last was built. The search path is not stored, because every name, also in a `regclass` constant, is stored resolved.

**Identities.** No id was added. A table's id survives renames and appends, and `RENAME COLUMN` draws a new one, so a table's id and a
name identify a column. `RelationIdentities` checks them at the commit. A committed view follows `table replace` by column name, as
before. A column that the replacement lacks becomes an expression that fails when it is read. Refusing it when it is named was simpler,
but would break `EXISTS (SELECT * ...)` over a column that nothing uses.

**Types** follow the tables. The commit that widens a column also stores the new column types of the plain views above it.

## One list for all views of a table

At first each view had its own copy of its sources' columns, [180 KB for a table of 1,000](bugs/views-copied-wide-tables.md).

| option | why not, or why |
| --- | --- |
| Keep only the columns that the text names | `*`, `NATURAL`, lists of aliases and whole rows need the others, so `WITH s AS (SELECT * FROM wide) SELECT a FROM s` would still cost everything. A restore has no binder to tell which |
| Keep only the number of columns | Enough while columns are only appended. Every replacement would have to rewrite the views, at the old cost, and one path that missed it would give wrong rows |
| Compress the list | Still several KB for each view, and each binding would inflate it |
| **An entry named by its content** | `ColumnLists`. No construct needs a rule, and a list ends with its last view |

Only the last was built. A list costs about 200 bytes for each column, against the table's own 120. So a catalog of version 10 that has over
400 MB of tables, all with different columns and each with a view, can still exceed the limit at `finalize`.

A materialized view has a definition to compare with. It keeps only the columns that it reads, if its text then gives the same definition.

## Migration

Cluster version 10 cannot read the new fields, so `cluster finalize` and a restore add the current columns to each plain view. Until
then such a view behaves as before. The zone of its creation is unknown, and lookup tables' columns are not in the catalog; both stay
unbound.

A materialized view needs no migration, because its stored definition is its meaning. When a type changes, `ViewPlanner` looks for an
environment in which the text gives exactly that definition with the old types: all current columns, or only those that it reads. If
neither does, which takes a list of column aliases and an added column, the view is invalid instead of different. A function that
[now binds to another expression](bugs/earlier-view-was-not-bound-again.md) gives that definition in neither; then both must agree with each other,
and [not depend on the order of the columns](bugs/rebound-view-swapped-columns.md).

## Hidden rows

A reader's condition could be evaluated before the view's own, and its error quoted the row. `ViewBarriers` puts the existing `Barrier`
above a view whose tables the reader may not read. A barrier also stops join ordering and materialized views, so it is removed again
unless a condition outside it, or a relation joined with it, can fail.

The first version trusted `Scalars.canFail`, and 832 combinations of 26 views and 32 queries were compared with a copy of each view's
rows. That, and queries aimed at single rewrites, found three ways around it:

- `LIKE 'a\'` fails only when a row reaches it, and `CASE` chooses the row (11 of the 832).
- So does the cast of a date beyond the range of timestamps. Eager aggregation moved it below the view's join, although it was in no
  condition.
- Semi-join reduction filtered the reader's own table by the keys of the view's table, with only some of the view's conditions. The
  reader's table then failed exactly for a hidden key. The barrier now stays until that rewrite has run.

Independent testing then found [an aggregate that still failed for a hidden row](bugs/early-aggregation-revealed-hidden-rows.md), and
[what the barrier cost ordinary readers](bugs/view-barrier-blocked-rewrites.md).

Estimates, statistics and durations still depend on hidden rows, as in PostgreSQL.

## Cost

Medians in milliseconds of three rounds, alternating with the previous release, on three cores of a shared machine:

| statement | before | after |
| --- | --- | --- |
| Uncached count through a view of 100 rows | 10.0 to 10.5 | 10.1 to 10.6 |
| `INSERT` into a table that a plain view reads | 60 to 69 | 55 to 63 |
| 5M rows through a view with a join, `amount = 7` | 9.7 to 12.6 | 10.5 to 13.1 |
| The same with `amount + 1 = 7`, behind the barrier | 17.4 to 19.6 | 18.9 to 21.2 |
