# Resuming a partly delivered result

Problem: a worker dies after the client has fetched rows. The rest must follow without a gap or a duplicate.

| option | covers | trap |
| --- | --- | --- |
| Spool a split only when it is complete | Unordered exports | A row group can be larger than the whole spool |
| Carry a source position in each batch | Unordered exports | Every operator must track positions; a one-to-many join can stop in the middle of a source row |
| Resume after the last sort key | Ordered results | Needs a proof that the key is unique and immutable, which the planner rarely has: nothing declares `sale_id` unique |
| Recompute, drop as many rows as are spooled, and compare their hash | Both | Hashes every result row |

Chosen: the last. It needs no proof in advance, because it checks afterwards. If the dropped rows are the same multiset as
the spooled ones, then spool plus remainder is exactly the new attempt's result, whatever happened to ties, floating-point
sums or profiles. If not, the query fails with `WORKER_LOST`. The hash is a sum of 64-bit row hashes, computed by the worker
that encodes the frame, so the coordinator still forwards frames without decoding them.

For a plan that keeps split order the ledger has one entry for each split, and finished splits are not run again. That
shortcut is off when the plan has a subquery image: the subquery may give other rows the second time (LIMIT without an
order), and unchecked old splits would mix two executions.

What it gives up against source positions: if a profile changes within the already spooled part of an unfinished split, the
query fails although it could have gone on.

## Unions, outer joins and limits

These were one sequence, whose order is that of arrival, so they nearly always failed. Frames for the root now name their
fragment as well as their split. A right or full join is a union of a probe and one task's unmatched rows, so it needs
nothing more.

Any rows satisfy an unordered `LIMIT`, but the rows that `OFFSET` skipped were unknown to the ledger, so the spooled rows of a
split were no prefix of it. The root now emits `offset + limit` rows, and the spool's sink skips and truncates after it has
dropped the repeated ones. Moving the whole limit into the sink would save decoding, but the root would not stop early.
A limit cuts splits short, so such a plan repeats finished splits too.

A subquery that runs again gives its rows in another order, which changes the order of a key's matches. A frame that ended
among them failed 1 of 2 such queries in one run. A retry now keeps the images whose sources are alive, but that
case failed again afterwards, probably because the lost worker was the builder.

A pause of 1.5 s used to fail a sort with ties, because every ordered result moved on suspicion. Only results that
are certain to resume move now. The price: a sorted export, or one with lookups, waits for the 10 s lease after a power loss.

## Suspicion before death

One timeout cannot serve both needs: dashboards must move within about a second of a pause, and a query whose only replica is
on the paused worker should wait. So after 1 s of silence a query moves only if a layout without that worker exists and the
retry is safe; after 10 s the worker is dropped. Silence is counted in ticks of the event loop that reads the heartbeats, so
a coordinator that was itself paused suspects nobody.

The first runs under overload corrected this three times:

- A worker with a backlog of start messages sent its heartbeats late, and each false suspicion added load. Any message now
  counts as a sign of life, the timeout grows to three times a worker's recent delays, and a query moves at most twice.
- The retry limit treated a rolling restart as one long outage. The loss of another worker now starts a new one.
- A coordinator that heard from no majority served the catalog on its own disk after 5 s. That could be an old table
  version, so it now refuses queries until a majority has reported.

The audit on real machines found three more:

- The return of a killed worker hurt more than its death: with cold code and caches it took its full share, and every
  dashboard queued behind it for 10 s. Its share now grows quadratically over 40 s.
- One worker cut off from the others got each of its healthy peers avoided, because only the unreachable end of a link was
  blamed. The end with more broken links is now avoided.
- After a power loss of all workers, starved peers missed the 2 s ping timeout again and again. A timeout now triples the
  next ones for 20 s.
