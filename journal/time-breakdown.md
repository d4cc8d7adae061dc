# Where the time goes on separate machines

## Question

On one host the dashboards' p99 is 21 to 28 ms. On [300 machines](dense-test.md) it was 0.6 to 1.4 s while the workers' JVMs used a third of their cores, and nobody has measured why.
**How far above its limit is each query and a day's load there, and is the excess computing, a tail of a few machines, or waiting, and for what?** One machine cannot answer that: its workers share cores, it has no
network, and no host withholds its CPU. The fan-out and the slowest of 300 need the real number of workers, and one core each is the smallest such cluster.

| if the table shows | then change |
| --- | --- |
| The echo under load is near the dashboards' times, with much withheld CPU or kernel time | The number of messages and of workers that a query needs; the machines set the rest |
| Most of D3 in `wait: barrier` or `wait: store` | How a task gets its barrier, and the limit of small store requests |
| D2's last workers are the same few, with `waiting: queue` | Which replica reads a bucket |
| A large `preparing` | The task layout that every worker builds |
| A1 and A2 beside a load in `disk`, or launched late with retries | The shared I/O threads, or the load's share of memory |

[The run on 300 machines](time-on-300-machines.md) has the answer. This entry has the method and its rehearsal; [Running benchmarks](../docs/bench.md#the-dense-test) has the commands.

## Method

`QueryTimeline.java` needs one clock and all recordings in one place. `benchmarks/dense` uses the same events, with three additions: an attempt's query and workers, the operator at which a slice stalled,
and whether a lookup waited for its barrier or the store. Without a recording they cost a few field writes and flag tests.

| problem | decision | rejected |
| --- | --- | --- |
| Clocks differ and drift | Each machine pings a reference twice a second, and the fastest round trip of each 10 s gives an offset. Half of it bounds the error | Wall clocks agree only within tens of ms, which is a whole phase. The queries' own messages bound an offset loosely, because they queue |
| Few bytes can be copied from each of 300 machines | Each machine reduces its recording to a row for each attempt, which compresses to about 25 bytes | Whole recordings, which are over ten times larger. Sampling, which loses the slowest 1% |
| A worker has several tasks of one attempt | Each instant counts once, for the first state in a fixed order | Sums over tasks, as in `system.queries`: they exceed the latency. The table shows them beside its own |
| The last worker to finish is usually one that combines its row | The last is the one with the latest end, less its wait for other workers. A late start is charged to a parent that was late itself | |
| A slower machine looks like more work | Each probe times a fixed loop once a second, and that ratio of the CPU time counts as a slow core | |

**The limit** of a query is a round trip from the client, an echo, its tasks' CPU time divided evenly among its workers, its root's CPU time, and one round trip to the store if it has a lookup.
The echo is a UDP datagram through the tree of `DispatchTree` and back, to all workers, to 16 or to one, on the idle machines. The typical request gets its p50 and the slowest its p99. The same echo runs once a second under load,
which shows what the kernel and the hosts add without any of Zaffre's code. It is in Python, and finding a node's children among 300 takes 0.14 ms. A load's limit is its tasks' CPU time on all cores.
Neither limit counts bandwidth, planning or the CPU of the network threads, so both are low.

**A wrong first version** counted all the time of a runnable task as `queue`. Busy loops on a worker's core then showed as waiting for other queries. That time now counts as `queue` only while another task computes, and otherwise as `wait: core`.

**What it cannot see.**

- `wait: core` does not say who had the core: the node's other threads, the kernel or the host. The machines' table divides that for the whole period only. A batch task that `BatchThreadLimit` holds counts there too.
- `preparing` includes its own wait for a thread. Encoding rows is `computing`; `sending rows` is a wait for credit or for the spool. Code that is not yet compiled counts as more work.
- `disk` is inferred from the stalled operator, and includes the wait for an I/O thread. Replication has no events, so it is a load's `no task`.
- The phases describe one attempt. Earlier attempts, admission and image builds are all in `before the launch`.

**What fewer days distort.** With N days, A1 is submitted 90/N times and A2 30/N times at once, so their work is right, but they have more starts and final merges. Below seven days D1 to D3 read less, and below eight A3.
Every view and the recent sales fit the caches sooner.

## Rehearsal

**This is a rehearsal on a shared machine, not the full-size run. Its times say nothing about Zaffre's speed.** Ten workers, a coordinator, a store and the client shared three cores, on a host that other builds kept overloaded.
Each had its own monotonic clock, up to 12,000 s apart. `exchange.fan_in` was 4, so the tree had two levels. There were four days of 500,000 sales with three replicas, five views and live profiles, 6 dashboards a second and three analysts.
The counters of a "machine" are those of its core, which three or four workers shared, and its network and disk figures are the whole host's. Each figure is from one run.

| check | result |
| --- | --- |
| Totals | In a run of 360 dashboards, each kind's p50 and p99 were within 2 ms of those of `bench` |
| Clocks | Aligned within 0.2 to 0.3 ms |
| `worker-7` gets SIGSTOP for 0.6 s of every 3 s | It is the last of the slowest D2, D3 and D4, with `fault: stopped`. No other worker has a fault |
| `worker-7` at nice 10 beside three busy loops | It is the last of the slowest D2, D3 and D4 and of 60% of the typical D3, with `slower machine: core taken` |
| Twelve busy loops on its core, at equal priority, with the other nine workers on two cores | Inconclusive: the last of the slowest D2, D3 and D4, but of at most a third of the typical ones |
| A restart of each rack in turn | The slowest D2 has `fault: down`. One of 420 dashboards timed out, and all 44 sampled answers were right |
| Four times the rates; a load beside the mix | The steps ran. The first overloaded the three cores; 14 answers of the second were checked, and were right |
| Overhead, three alternating pairs of 15 s at 20 dashboards a second | Workers' CPU for each query: 67.7, 60.6 and 53.0 ms without a recording, and 57.8, 60.2 and 54.1 ms with one. It is below that drift. The probe takes 0.8 to 1.1% of a core |

A cut-off rack, a lost machine, several coordinators and more than 2% of withheld CPU were not rehearsed.

## The question for 80 machines

Do the changes that followed that run shorten the cold start and the tail on real links, and does a load beside the mix still end workers? Local workers have no cost for a packet and no limit of 4 GB.
Eighty one-core workers are the fewest whole racks above 64, from which shuffles take two hops. The old and the new build run on the same machines and files.

## The question for the second run on 300 machines

Which targets do the changes since the first run reach at the same size, and what stands in the way of the others? And are the answers and the confirmed writes right there while racks, coordinators and stores fail?
The scheduler, the admission and the spills have changed since the run on 80 machines, and no run at this size has checked a history. The machines and the data are those of the first run.
