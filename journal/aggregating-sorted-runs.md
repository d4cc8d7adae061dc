# Aggregating sorted runs

**Problem.** On 300 workers, A2 took 91 ms of CPU on each, the largest share of the mix, and D2's 16 workers bounded the rate of dashboards.
Both group a view by the key that its daily files are sorted and distributed by, yet both hashed every row. A partial aggregation and the merge on the same
worker each grew a table beyond the CPU's cache: 44 ns for a row, and 115 ns for a merged group. Reading and adding the rows needs about 10.

| option | verdict |
| --- | --- |
| Run the scan and the merge as one task where a worker has one core | Would save 21 of 55 ms there, and nothing on larger workers. It changes task layouts and backup attempts. Not built |
| Skip the merge of a single stream | 13 of 55 ms, and a plan flag that older workers lack. Not built |
| A hash function that keeps the order | Quadratic for uneven keys, and the table must still grow and be scanned. Not built |
| **Merge each ascending run into a sorted array** | Chosen. It needs nothing from the planner, and the merge gets sorted input too |

`SortedSlots` is the first state of every hashed `PackedTable`. It gives way to hashing once it would copy more than eight slots for each row, which
unsorted input does in its first batch, or above 16 MB.

## Measurements

One worker with one execution thread held one of 300 customer buckets at the real density, for five days: 431,598 rows of 113,298 customers. The machine was
heavily shared, so only CPU time is given.

| A2, ms | `922f5f97` | sorted runs |
| --- | --- | --- |
| The worker's CPU | 47, 55, 66 | 23, 25, 25, 28, 29 |
| Partial aggregation; exchange; merge, in one run | 19; 8.5; 13 | 9.5; 3.6; 3.7 |

Only the runs with 47 and 25 ms were adjacent. Unrolling the copy of a slot's first two totals lowered the merge loop from 24 to 17% of the profile.
D2 was not measured at the real density. On `host` its view is too sparse for a difference to show.

## The other queries

One worker's CPU for its share of the real rows, from profiles of `922f5f97` on the same machine:

| query | CPU | finding |
| --- | --- | --- |
| D1 | Under 1 ms of operators | Fixed costs only |
| D3 | 4 to 10 ms | The scan was 17%, because a split's first and last batch decoded the empty words around one store's rows. It is now 7%. A cache probe takes 14 ns a row, which is the limit of random reads here, and re-checking rows that were probed before the barrier 15% |
| D4 | 4 ms from cached files | It reads one file of 1M rows, in which the latest 100 are spread over a third of the blocks |
| A1 | 8 ns a row, and 2.5 ms for its 20,000 groups | Bound by decoding and by adding to a table in the L2 cache |
| A3 | About 1 µs a row | See [joins after range shuffles](joins-after-range-shuffles.md) |

Two attempts failed, in one pair of runs each, and were not kept. Small first batches let D4's threshold rise sooner, so its scan emitted 2,253 rows instead of 6,846, but
it took 4.2 ms against 4.1. Putting a product's four channels into one cache line raised A1's additions from 8 to 12% of its profile.

**A wrong guess about loads.** A day's views were thought to cost a third of a load because each scans `sales`. In a profile of 24M sales with five views on three workers,
all scans were 3.8% of the CPU, and 2.9 of those were the joined columns. Aggregating was 14%, and sorting the table and the states 28%. A shared scan was therefore not built. Storing
the states only once, or deriving a coarse view from a finer one, would save more.
