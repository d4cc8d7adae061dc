# Transactions as operations that are applied again

## Problem

Each write committed by itself, and was refused in a transaction block. So psycopg, SQLAlchemy and dbt, which open one by default, could not write.
A session had to see its own writes, one commit had to cover several tables, and neither appends nor compaction were to cause conflicts.

## Design

A statement stores its files, and leaves an `Operation`: a function from the tables to a catalog update. A statement of the transaction reads the latest
committed tables with all operations applied. That state is a proposed table set, which the engine could already scan for the maintenance of views. The
commit applies the operations once more. Each one throws if what it relies on is gone, so there is no separate validation, and a savepoint is a list's length.

A statement over HTTP is a transaction with one operation, so the earlier retry loops of CREATE, INSERT and DROP are gone.

| option | why not |
| --- | --- |
| A private copy of each changed table, which must be unchanged at the commit | Every concurrent append would conflict |
| Locks | They need a lock table in the log, deadlock detection and expiry. An idle session would block loads |
| One open change for each statement, with pinned files in between | A worker may delete the files while the coordinator has no lease, and nothing would then stop the commit. An aborted change does |

None of these was built, so they have no figures.

## Compaction

A transaction that removes rows names files, and compaction replaces files with the same rows. Three ways to survive that were considered:

- Undo the compaction at the commit. That needs the appends since the statement, and a coordinator may skip versions.
- Apply the predicate again to the merged files. That also deletes the appended rows in them, but not those beside them.
- Make compaction wait. This was built. A hold is an open change whose id starts with 32 bits of the table's id. It costs one log entry, needs no new
  format, and ends with its coordinator. A compaction that was already committing can still win; the statement is then repeated or has a conflict.

## Temporary tables

They are ordinary entries in a schema that names its coordinator's process. Keeping them only in the session would save the commit, but repair, compaction and
drains would each need a second path, and a drain would wait for sessions.

## Batches

With psycopg 3, `pandas.to_sql` sends one INSERT for each row. Each stored and replicated a file: 1,000 rows took 48 to 59 s on three busy cores.
The session now merges pipelined executions of one INSERT into one statement, and holds their responses until it has run. The figures are in [the entry on the table writer](table-writer.md#speed-at-a0f03ee6).
Buffering constant rows in the transaction would also serve clients that wait for each row, but still plans every statement, and needs a second
implementation of the constraints on the coordinator.

The first version ended a batch at a Close or Describe message, which pgjdbc sends whenever a parameter's type changes: 100 rows were 100 files.

## Mistakes

- To register the view updater once for a repeated statement, the list of a change's extensions became a single field. That silently removed the view
  maintenance of `table add --private` and of imports, which add a second one. It is a set.
- A change had one precondition, and the distribution of a tail replaced the check for holds by its own. One run of the differential test
  then had a conflict with only one writer. Preconditions now accumulate.
- All COMMITs first shared one lock, which a commit holds while the images of a dimension are built. A commit now locks its own tables, in order.
- A cancel request during a commit was reported as `57014`, although the write could take effect. It is `40003`.
