# Execution model

Decided before any measurement, from the design and from what the operators need. Figures that test these choices are in
the entries on speed.

## Who owns a batch

Problem: all query memory is off-heap and must be freed at a known point, and eight kinds of operator pass batches on.

| option | for | against |
| --- | --- | --- |
| Reference-counted buffers | An operator can keep a batch without copying | Every operator must release on every path; one allocation for each column and batch |
| Borrowed batches, memory owned by the operator's context | No counting, no allocation in steady state; closing a context frees everything | Whoever keeps rows must copy them |

Chosen: borrowed. The operators that keep rows (sort, aggregation, lookup join, exchange) all want a compact copy anyway.
The price is one rule in `Pipeline`: an operator is asked for output only while every later operator needs input.

Dictionaries would break that rule, because a kept row holds a code. So a dictionary is append-only and outlives the task:
the scan interns each low-cardinality column into one dictionary for the table version. That also makes codes comparable
across row groups, which lets an aggregation index its groups by code.

## Four layouts

Every integer, date, timestamp and short decimal is a long in a vector. Narrow vectors would multiply each kernel by four
widths; a batch stays in L2 either way. Width matters in the column cache, in images and in frames, and those pack values.

## A task is one thread's pipeline

Trino has tasks with several drivers and local exchanges between them. Here a task is one driver, and a stream joins two
tasks. Operators then share no state, and a spill is local to one operator. The cost is more streams: 15 producers and 15
reducers have 225. The number of tasks therefore follows the estimated rows (`exchange.rows_per_task`).

## A virtual thread coordinates each query

Tasks never hold a thread while they wait. The coordinator's control flow (acquire images, sample, lay out, run, retry,
release) is different: as a chain of futures its clean-up paths multiply, and as straight code it is one loop with a
`finally`. It runs on a virtual thread that touches no rows and waits only through `QueryScope`, so the number of operating
system threads is still fixed.
