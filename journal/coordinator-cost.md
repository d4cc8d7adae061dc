# The coordinator's fixed cost of a query

Problem: the goal is 2 ms of CPU for a dashboard query on all nodes together, and the coordinator alone took more.

Method: `bench steady --client-scale 0` on the `small` preset with three workers, and the CPU time of each thread over 12 s after
45 s of warm-up. Each query is a POST, a status request and a DELETE. The machine was heavily shared (load average 16 to 200),
and each figure is one run.

The profile is flat. Of the Java samples, planning was 32%, HTTP 21%, attempt control 21% and the root task 12%. The record
codec was 14%, of which a third only measured the plan's size.

| change | effect |
| --- | --- |
| Parsed trees do not depend on table versions or on the members of `IN` lists | An append or a new list no longer runs Calcite again. Not timed |
| A plan is cached only when its statement repeats | Fewer survivors. Not timed |
| Small plans are not encoded to be measured; no regular expression is compiled for each operator | Planner threads 494 to 384 µs, in two simultaneous overloaded runs |
| The same, with generated record accessors and a timer wheel | All threads 2,646 to 2,469 µs in those runs |
| Constant folding reuses its memory pool, each of which had scheduled a timer | The JDK's delay and pool threads: 98 µs to under 7 |
| `MaxTenuringThreshold=1` | Young pauses at 500 queries/s: 7.7 to 11.7 ms before, 4.7 to 6.1 ms after. Measured together with the previous change |

At 500 queries/s on four cores, a query now takes 1.9 to 2.0 ms: HTTP 0.4 to 0.5, planning 0.44, attempt control 0.3 to 0.4, RPC
0.3 and the root task 0.3. So the goal is missed.

Not built: plan templates into which new literals are substituted. They could save most of the planning time, but the optimizer
folds, merges and derives predicates from literal values and chooses joins by them, so a template that is wrongly reused gives
a wrong answer.
