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

## Mistakes

- At first, 100 ms of failed attempts earned a reservation, and each blocked append entered the queue at once. Two coordinators that only appended then kept each other in the queue:
  8 clients had 12 inserts a second instead of 25, in one run each.
- The table of the new files first had an ordinary version. A join built its shared image, which counted as a use, so the next appends each waited 5 s for the image of the whole table. It is a scope.
- A transaction first kept a reservation for one second, so a slow second statement still made its `COMMIT` fail.
