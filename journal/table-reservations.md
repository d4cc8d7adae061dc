# A write that loses gets its turn through the log

## Problem

[Small appends starved every slower write](bugs/appends-starved-other-writes.md). The aim was at most three times a statement's time alone, beside
appends through every coordinator, without stopping those appends for the length of a large statement, and with a rolling upgrade.

## Design

**A reservation is an open change without files,** like [a hold on compaction](transactions.md#compaction). Its id has a hash of the table and of the
kind of commit that must wait, and a token of its holder. So every coordinator knows it, it ends with its coordinator's lease, and no format changes. A coordinator of
an earlier release ignores it. No result depends on it, because the log still validates each commit.

- Holders are ordered by their oldest reservations, and wait only for earlier holders. That excludes a deadlock, in whatever order they reserve tables.
- Appends and all other commits are reserved separately. A view's second build delays deletes and changes of its dimensions, but no append to its fact table. Moves of files never wait.
- The batch that begins a reservation fences the table. Otherwise a commit in transit could still land, and cost a third attempt.
- A first attempt reserves nothing. Three conflicts do, or one failed attempt of 300 ms, or the repetition of a statement.
- A commit that has waited for 500 ms enters the queue itself, so that a stream of repeated statements cannot starve it. The background gives up after 2 s.

**A retry keeps its work.** A statement aggregates the files that compaction or maintenance may touch in a unit of their own. An `UPDATE` whose effects each belong to one row
runs again on only the new files: it is planned on its first snapshot, in which its table is replaced by those. The result equals one run at the moment of the commit.
The inserts of a transaction merge into one operation for each table, also if they alternate.

| option | why not |
| --- | --- |
| A limit on the retries | It turns a hang into an error |
| Commit an `UPDATE` as if it preceded the appends | A reader could see the appended rows before the update, which then lacks them |
| A hold on compaction from each statement's start | A stream of statements would stop compaction for good |
| Repeat the whole `UPDATE` under a reservation | Built first. It takes twice the time, but all appends wait for a statement that may take minutes. It remains for a `MERGE` that inserts, where a new row can cancel an insert |

## Results

Separate processes on four cores of a busy machine; seconds, three runs each. Before, all but the large `INSERT` ran into their timeouts of 60 to 111 s, or failed.

| statement | alone | beside the writes | full aggregations |
| --- | --- | --- | --- |
| A view's creation, 28 million rows | 9.5 to 10.1 | 7.6 to 10.2 | 1 |
| A one-row `DELETE` below that view | About one build | 9.9 to 12.2 | 1 |
| `INSERT` of 8 million rows | 6.7 to 7.7 | 5.7 to 7.6 | 1 |
| `UPDATE` of a large dimension | 7.3 to 8.6 | 9.3 to 10.8 | 0 |
| A creation beside inserts into its dimension | 4.9 to 5.4 | 9.7 to 12.1 | At most 2 by design; not counted |
| `COMMIT` of 300 inserts | Not measured | 0.4 to 0.5 | |

Eighteen kinds of statement on 6 million rows took at most 2.6 times as long beside single-row updates through two coordinators, and the seven that were measured again
after the mistakes below at most 2.8 times beside appends, in one run each. Inserts alone through two coordinators ran at 20 to 25 a second, and before at 21 to 28.
With 32 clients, the slowest took 4.2 s instead of 2.8 s.

## Sources that a user may only read

Appends to a source invalidate a statement. If its user may write that source, they wait for the whole repetition. Otherwise the statement fails after 20 attempts, because three documented rules cannot all hold:

1. A statement conflicts with any change of a source before its commit.
2. A user who may only read a table delays no append to it.
3. Steady appends cannot starve a statement.

Take `UPDATE report SET total = (SELECT sum(amount) FROM sales)`. Reading the newest rows and committing takes some time, and by rule 2 an append can commit within any such time. By rule 1 that attempt then fails, and so does each next one, against rule 3.
Ordering the statement before the append does not help: a query, which never waits, could see the appended row and the old total, and the total that commits later would lack that row.

That last step needs a query that can see the statement's effect. So a statement that commits by itself [succeeds](bugs/invisible-changes-conflicted-with-sources.md) if it changes no row, or a temporary table. For the rest:

| option | gives up | decision |
| --- | --- | --- |
| A repetition reads such sources as a snapshot, as `INSERT` and PostgreSQL do | Rule 1. `DELETE FROM parents WHERE id NOT IN (SELECT parent_id FROM children)` could remove the parent of a confirmed child, without an error | Not built |
| Reserve such sources for a bounded time | Rule 2, and rule 3 for every longer statement | Not built |
| Ignore appended files whose bounds exclude the source's condition | Nothing, but it helps no statement that reads the new rows | Not built: it needs the conditions of all scans, images and materialized views of a plan |
| **Fail with `WRITE_CONFLICT`** | Rule 3. The error is explicit, and `INSERT` into a temporary table takes a snapshot that the statement can read instead | Chosen |

## Mistakes

- At first, 100 ms of failed attempts earned a reservation, and each blocked append entered the queue at once. Two coordinators that only appended then kept each other in the queue:
  8 clients had 12 inserts a second instead of 25, in one run each.
- The table of the new files first had an ordinary version. A join built its shared image, which counted as a use, so the next appends each waited 5 s for the image of the whole table. It is a scope.
- A transaction first kept a reservation for one second, so a slow second statement still made its `COMMIT` fail.
- A repetition first reserved every source. Independent testing of writes (model-run) found that a user with only `SELECT` could then delay all writes to a table, by updating a temporary one from it.
- The same testing cut a holder's coordinator off from its workers, and appends through a healthy one waited over 15 s. A turn of more than 2 s now ends, once, when its coordinator loses a worker. The append took 2.1 s.
- A waiter ignored the reservations of coordinators without a lease. But a version can arrive before the lease of a coordinator that has just started, so a test failed now and then.
  The abort of abandoned changes had the same fault, and now reads the leases from the log first.
