# Test suite time

`bin/test` took 18:10 on two cores from a clean checkout, against an aim of 15 minutes. Sampling the cores each second
showed two causes. Unit tests left a third of the CPU idle, because many wait for a timeout. Integration tests kept it over 90%
busy with starting JVMs, whose optimizing compiler never pays off. Every figure is one run on a shared machine.

| change | phase | before, s | after, s |
| --- | --- | --- | --- |
| Maven with the first-tier compiler and the parallel collector | Checks and compilation | 98, with plugin downloads | 81 |
| Two test processes | Unit tests | 389 | 342, with 77 more tests |
| The first-tier compiler for the nodes and commands that tests start, and one failed start shared by two checks | Integration tests | 602 | 434 |
| All | | 1,090 | 859, with a profiler; 812 in a later run |

No limit, timeout, workload or seed changed. The tests' own JVMs, and the nodes of `FaultsCommandIT`, keep the product's
compilers.

## Options that lost

Starting a cluster of four processes, and then running the nine queries on 100,000 sales:

| JVM options | start, s | queries, s | verdict |
| --- | --- | --- | --- |
| The product's | 10.4 | 11.7 | |
| First tier only | 7.1 | 9.3 | Chosen |
| The same without bytecode verification | 6.7 | 8.2 | Within the noise |
| The same with a class archive | 5.6 | 7.6 | Needs a class list and 12 s for each build |

The first tier alone in the unit tests' JVMs gave 302 s, before the 77 tests were added. It was rejected because the
differential tests would no longer run the vectorized code that users run.
