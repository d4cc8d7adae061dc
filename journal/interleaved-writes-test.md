# PostgreSQL as the oracle for interleaved transactions

## Problem

The worst bugs of [row changes](row-ids.md) and of [replayed operations](bound-operations.md) needed two sessions or two users, and the differential tests had one writer.
PostgreSQL cannot simply run the same interleaving: it blocks exactly where Zaffre continues and must detect a conflict later.

## Options

| option | outcome |
| --- | --- |
| Skip each statement on which PostgreSQL blocks | Not built. It skips the cases that matter |
| Let PostgreSQL wait in another thread | Not built. It orders the waiting statement last, while Zaffre rightly commits it first |
| Replay a transaction on PostgreSQL's committed state at each of its statements | Built |

A transaction that Zaffre lets continue must equal its serial run after all commits so far. So PostgreSQL needs one connection, and no lock or timeout. If a replayed statement
has another outcome or reaches another OID, Zaffre must have reported a conflict. A conflict in turn needs a concurrent commit of a fitting kind on a related name.
That second check is coarser than the documented rule, which depends on files. After each transaction, both users read every relation.

`READ COMMITTED` differs from that serial run in four ways, which the generator handles:

- `DELETE` and `TRUNCATE` keep rows that arrive later. Each row has the number of its statement, and the replay excludes the later ones.
- A row change outlives a `REVOKE`, so it is replayed as the superuser.
- What `INSERT ... SELECT` has read is not validated, so only one that commits by itself reads a table.
- The `*` of a view is expanded at its creation, so only one that commits by itself has one.

## Figures

The first generator chose names blindly: 34 to 54% of its statements were refused, and 250 steps had 1 to 6 conflicts. Preferring existing and own relations gave 16 to 35%,
and 4 to 10 conflicts in 200 steps. Of twelve seeds, one found [a missing conflict](bugs/drop-if-exists-missed-a-new-view.md). Two runs of nine seeds had identical histories.

A wrong guess: one user for each session seemed enough. With the identity check of `BoundOperation` removed, six seeds still passed, because only an owner grants or replaces a
table. Now each transaction draws its user, and a statement often alters a table that the other session has written. Three of five seeds then failed, among them the first two.

A seed took 11 to 17 s on four cores of a shared, busy machine. CI runs two; `-Dzaffre.write_seeds=N` runs more.
