# Deleting files beside open transactions

## Problem

A node deleted an unneeded file only when every change that was open at that time had ended, and a transaction is one change from its
first write. So one forgotten session stopped the deletion of data files and manifests on all nodes, for up to `http.idle_timeout`,
or for as long as it sent statements. Its snapshot also pinned all tables as they were at its first write. At `READ COMMITTED` it can
read neither.

## Options

| option | why not |
| --- | --- |
| End the change between statements, and pin the staged files as a query does | A worker ignores a coordinator that has been disconnected for a minute. A query then fails, but a commit would publish deleted files |
| Put the staged files into the log | A log entry and a blob for each statement, and a format that earlier releases cannot follow |
| Delete only files that were once committed | It keeps the files of every aborted write, and a restore gives an old id a new use |
| Protect what was stored while the transaction's statements ran | A worker knows that time only to a round, and not after a restart |
| Tag each stored file with its change | It would also exempt running writes, but every plan and copy request needs the tag, and a restart loses it |

## Design

The change stays open in the log, and its coordinator, the owner, may account for it. Each horizon names its reporter, and gives the
oldest open generation for each owner process. For its own transactions, the reporter gives the generation at which the oldest running
*activity* began, which is a write statement or a replay, and it does not list their staged files as unneeded. A collector takes an owner's
figure from the owner if that has answered in the round, and otherwise from the other coordinators, which give the change's begin.

`StagedFiles` gets the ids from the difference between the draft before and after each operation, so no operation has to declare them.
The set only grows, because a savepoint or a replay can need a file that a later operation has replaced.

## Why no committable file is deleted

A file of the transaction is stored within an activity, and is in the set before that ends. The owner reads the activities, then the
set, then its tables.

- **The file was stored during the round.** The collector skips it, as before.
- **Its activity still runs.** It began at the owner's generation g, and the file became unneeded in a later answer of the owner, at g or
  later. Deletion needs an earlier one. A round without the owner could have recorded a lower generation, since g need not be
  confirmed, so a collector forgets its records when a reporter joins.
- **The activity has ended.** The owner does not list the file, and a worker deletes only what all coordinators list.
- **The commit has begun, or a replay has failed.** An operation may then have files that no draft has shown, so the whole change counts again. So it does once the session has ended, until the log has decided a commit in doubt.
- **The owner is cut off, paused or has restarted.** Nobody accounts for its change, because the name includes the incarnation. The earlier rule
  applies until the log aborts the change, after which it cannot commit.
- **A worker restarts.** It has no records, which only delays deletion.
- **Releases are mixed.** An earlier worker drops the new component, and an earlier coordinator does not send it. Either way the oldest
  begin of all changes applies.

Coordinators delete their manifests by the same rule, and ask the lease holders for their horizons while another one has an open change.
Unlike a worker, they do not get the others' references. An owner that no longer has a change may have committed it, so its horizon
counts only once the asking coordinator has loaded that generation. The first draft missed this.

## Limits

A running write or table command still delays the deletion of what is replaced meanwhile, and a running query pins the tables of its start.
