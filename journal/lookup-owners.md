# Whether lookups need owners

## Problem

A row reaches a worker by six routes, and the owners' is about 1,200 lines. They saturated on 300 workers, and copies now carry most rows.
`lookup.owner_count=0` could not show what they add, because it turned the copy tree off too. It no longer does.

## On one machine

24 one-core workers in two processes shared four cores with the coordinator and the simulator. `cold-lookups.py` joined 9.8M sales, with 1.49M distinct keys,
repeatedly for 30 s, beside 4 dashboards a second and 1,000 changes a second. Each row is **one run**, and all checked answers were right.

```sh
bin/zaffre generate --output data --sales-rows 240000000 --customer-rows 2000000 --last-days 30 --stripes 2 --seed 5
DATA_DIRECTORY=data WORKER_MEMORY=400MB BENCHMARK="benchmarks/cold-lookups.py --seconds 30 --dashboard-rate 4" benchmarks/many-workers.sh work 2 12 \
    --set lookup.owner_count=0 --set lookup_simulator.update_rate=1000 --set worker.lookup_cache_limit=64MB
```

| routes | store keys, cold join | store keys, all warm joins | cold join, s | warm joins, s | dashboards' p99, cold and warm, ms |
| --- | --- | --- | --- | --- | --- |
| Eight owners, and copies | 1.77M | 25,000 in 7 | 18.4 | 1.2 to 3.9 | 3,942 and 411 |
| Copies alone | 3.78M | 79,000 in 9 | 16.9 | 1.0 to 3.9 | 2,730 and 375 |
| Neither | 4.64M | 878,000 in 15 | 9.8 | 1.0 to 3.8 | 3,256 and 763 |

The owners halve the store's cold load, and change no latency beyond the noise. Warm, the copies do the work. The cores bound the latencies, so those
say little: a fast store hides the extra keys, while one Redis would need 6 s more for them.

## Decision

The owners stay until a run on machines. Without them, a key is read by every worker that meets it before the copy arrives. That factor was 2.5 for 24 workers, and
grows with their number. Owners may also win where no worker's cache holds the keys, since they divide those among them.

**The question for 300 machines:** after a restart under load, does the store serve over five times the distinct keys without owners, and does D3's p99 or the time
until analysts stop waiting get worse? If neither, delete the owners. On a loaded [dense test](dense-test.md), run this on every machine for 64 and then for 0:

```sh
export CLUSTER_OPTIONS="$CLUSTER_OPTIONS --set lookup.owner_count=$OWNER_COUNT"
benchmarks/dense/run.sh stop && benchmarks/dense/run.sh start
WARM_UP=1 benchmarks/dense/run.sh record "cold-owners-$OWNER_COUNT"
benchmarks/dense/run.sh record "warm-owners-$OWNER_COUNT"
```

Read the simulators' `zaffre_lookup_keys_total` after each step. Repeat it with `--set worker.lookup_cache_limit=32MB`, which holds a sixth of the keys.
These commands have not been rehearsed.
