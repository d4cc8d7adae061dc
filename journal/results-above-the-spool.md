# Deferred results above the spool

**Problem.** A deferred result that fills the spool must be delivered before it is complete, and can then no longer start again. Two such results that still grew on one worker
[failed each other](bugs/deferred-results-failed-each-other.md), and an idle one kept its workers for 30 minutes.

**What any design must accept.** The space that a sort, window, aggregation or join will need is unknown until its input has been read. If two attempts can neither restart nor
bound their need, both may reach a point where each needs the other's space. So each needs a bound before its first page.

| option | verdict |
| --- | --- |
| Refuse by the estimate | The spool does that already. The failing statements were estimated at a thousandth of their size |
| Let delivering results exceed `execution.spill_limit` | The limit would bound nothing, and a full disk gives the same failure |
| Pause the one that grows | [Tried earlier](bugs/spills-failed-admitted-queries.md). Two paused queries wait for each other |
| One delivering result on each node | Safe, but a second window would wait for an idle client although the disks are empty |
| Complete the result in the coordinator's spill space only | One disk replaces those of all workers |
| Always complete it on the workers | Built first. Three windows of 27,000 rows, each widened to 86 MB, then no longer had first pages together; `SmallWorkerMemoryTest` showed that |
| **Claim a bound if it is small, and complete the result otherwise** | Chosen |

1. The last steps that accumulate rows read all their input, and spill their output meanwhile (`OutputBuffers`). The attempt is still restartable, so it competes for space by age, like any other.
   A plan without such steps, such as a scan that lookups filter, skips this.
2. Each node bounds the further growth by at most eight times that input (`SpillGrowth`). Unless that fits in half of its unclaimed spill space or [in memory](#smaller-claims), the steps run to their end, and the growth is zero.
   So do those in a scan's task, whose input is not measured, and recursions. A sort or aggregation that only emits rows [has no growth](bugs/deferred-results-waited-for-unused-claims.md).
3. Each node records the claim and exempts the attempt from preemption, and the first page leaves. Restartable queries may use claimed space, because they can be preempted.
4. The root task reads the remainder into the coordinator's spill space, one result at a time and up to half of the limit. After the last row it releases the workers.

If the spilled output exceeds a node's space by itself, the query runs again without it, and its claim is at most the 90% that one query may use. A node refuses a claim that does not fit beside the others.
Attempts ask the nodes in one order, so that none waits in a cycle, and start again after 3 s of refusals.

The factor of eight is an argument and not a proof: a step between a sort and its window could widen the rows further. A result that exceeds its claim still gets all space that other delivering results
do not actually hold, which is at least half unless some of them are complete.

An [earlier version of step 4](bugs/idle-unrepeatable-results.md) began only when a drain or a rejected query asked for it. Beginning at once needs no signal, also between coordinators, and lets
the result survive the loss of its workers.

## Smaller claims

The first bound was eight times the input for every window and join, so [one result could exclude all others](bugs/windows-claimed-all-spill-space.md).

| option | verdict |
| --- | --- |
| Deliver without a claim after a timeout | Results would fail each other again, also those whose clients read independently |
| Refuse the next result at its submission | Neither its size nor that of its state is known then. It would refuse every unordered aggregation, dashboards included |
| Run the query once without output, and claim its measured peak | Doubles the work, and a second attempt may place its partitions differently. Not built |
| Only a smaller bound | One partition of the test's window has 300 KB, and its spill limit is 64 KB. The results fit only because they are in memory |
| **A smaller bound, which memory may cover** | Chosen |

- The input of a task's last sort is counted in 1,024 buckets by the keys that all later windows partition by (`InputMeter`). The largest bucket bounds the largest partition.
- A window that has all its rows needs only the states of its sliding frames, and a join that has built its last image needs nothing.
- Claims of memory total at most 30% of the limit, and 78% with what the delivering queries hold. Within its claim, an operator allocates instead of spilling, and preempts restartable queries.

A join or an aggregation with partitions on disk keeps the factor of eight, because its file keeps every partition that it splits again. So does a task with a scan, whose bound is unknown.

## Measured

One coordinator and two workers (three for the drain) on three shared cores, with `worker.memory_limit=32MB`, a spool of 20MB and 600,000 rows. Each client reads 100 rows, waits for 8 s, and reads the rest.
One run each; the ids of all rows were checked.

| case | `547fc941` | now |
| --- | --- | --- |
| Five growing unions and two windows, spill limit 64MB | 3 of 7 failed. First pages after 2.4 to 12.6 s | None failed. 7 to 29 s |
| Three results of 1.6M rows and a union, spill limit 40MB | 1 of 4 failed. 2.9 to 3.3 s | None failed. 5 to 18 s |
| A drain beside three idle results | Still waiting after 40 s | 3.8 s |
| A large window beside an idle one, spill limit 100MB | No row in 40 s | Answered; 2.8 s in the first version |
| The first page of one window | 2.1 s | 2.5 s |

**Cost.** The first page of such a result waits until all input is read, and its remainder is written to disk up to two more times. A result above a node's spill space whose input is large too
is computed partly twice, and waits for the client of an earlier one of its kind on that node. Tasks that accumulate the rows of an exchange measure each batch; that was not timed.

**What remains.** A remainder that fits neither in the spool nor in half of the coordinator's spill space has its only copy on the workers. Deleting it would drop an admitted query, so a drain, and a query
that needs that space, wait for its client.
