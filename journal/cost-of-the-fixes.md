# Cost of the fixes

I compared `72eaf68`, before the bug fixes, with `09f56d2`, `23d431a` and `e9e878d`, by the same [method](#method), and tuned nothing.

## At `e9e878d`

**The window export takes 2.0 times as long, and E1 1.2 times.** The medians of `steady` are 1.2 to 1.6 times as high, but its ranges overlap, as do those of the append.
No query failed or was refused, and none of 388 checked answers was wrong. The hypervisor withheld 8, 1 and 5 CPU-seconds from the runs of `72eaf68`, and 2, 102 and 25 from the others.

| ms | `72eaf68`, runs 1 / 2 / 3 | `e9e878d`, runs 1 / 2 / 3 | ratio of medians |
| --- | --- | --- | --- |
| Window export, last row | 437 / 373 / 510 | 885 / 726 / 936 | 2.03 |
| Window export, first page | 113 / 101 / 129 | 143 / 128 / 155 | 1.27 |
| E1, last row | 1,401 / 1,438 / 1,421 | 1,701 / 1,595 / 1,955 | 1.20 |
| E1, `SPOOLED` | 781 / 770 / 806 | 784 / 827 / 949 | 1.06 |
| Dashboard p50 | 29.3 / 19.5 / 20.4 | 22.7 / 25.3 / 27.8 | 1.24 |
| Dashboard p99, with the cold start | 6,500 / 1,493 / 1,289 | 2,408 / 4,355 / 1,894 | 1.61 |
| Analyst first page p50 | 78.9 / 47.7 / 49.2 | 54.0 / 61.3 / 65.5 | 1.25 |
| Analyst first page p99 | 21,634 / 7,091 / 8,973 | 10,313 / 16,941 / 10,831 | 1.21 |
| Fast export last row p50 | 2,233 / 1,725 / 1,071 | 2,274 / 2,191 / 2,278 | 1.32 |
| `table append` of 100,000 rows | 1,023 / 1,178 / 1,314 | 1,049 / 1,114 / 1,279 | 0.95 |

## At `23d431a`

**The window export takes 2.2 times as long, and E1 1.3 times.** E1 is spooled as fast as before, so its time is lost in fetching; I did not look for the cause.
The ranges of `steady` and of the append overlap. No query failed or was refused, and none of 401 checked answers was wrong.

| ms | `72eaf68`, runs 1 / 2 / 3 | `23d431a`, runs 1 / 2 / 3 | ratio of medians |
| --- | --- | --- | --- |
| Window export, last row | 389 / 415 / 399 | 722 / 863 / 951 | 2.16 |
| Window export, first page | 98.1 / 128 / 106 | 132 / 150 / 134 | 1.26 |
| Window export, `SPOOLED` | 302 / 312 / 313 | 716 / 859 / 946 | 2.75 |
| E1, last row | 1,243 / 1,321 / 1,393 | 1,608 / 1,747 / 1,676 | 1.27 |
| E1, `SPOOLED` | 749 / 723 / 841 | 767 / 816 / 773 | 1.03 |
| Dashboard p50 | 23.7 / 20.3 / 21.1 | 21.7 / 23.0 / 24.4 | 1.09 |
| Dashboard p99, with the cold start | 4,452 / 933 / 1,239 | 1,144 / 2,016 / 1,750 | 1.41 |
| Analyst first page p50 | 60.8 / 51.6 / 51.1 | 51.7 / 54.3 / 55.9 | 1.05 |
| Analyst first page p99 | 16,794 / 7,913 / 9,341 | 6,479 / 10,183 / 10,891 | 1.09 |
| Fast export last row p50 | 1,759 / 1,035 / 1,021 | 1,320 / 2,428 / 1,969 | 1.90 |
| `table append` of 100,000 rows | 928 / 1,557 / 1,281 | 1,029 / 1,294 / 1,185 | 0.93 |

## At `09f56d2`

**The export of a partitioned window takes 2.5 times as long**, its first page 3.6 times as long, and it uses 35% more CPU. For `steady`,
the E1 export and an append, the ranges of the two commits overlap; three runs cannot exclude a small cost there.

No query failed or was refused. Of the 495 sampled answers of `steady`, the oracle checked 400 within its time limit (199 of `72eaf68`, 201
of `09f56d2`), and none was wrong. The two exports had equal row counts on both commits; their values were not checked.

### A window export of 8.2M rows

Each run executes the statement three times. Its plans differ only in the sort by all columns and the merge, which
[let the result resume](bugs/unordered-results-did-not-resume.md) after the loss of a worker. I did not time that fix apart from the others.

| measure | `72eaf68`, runs 1 / 2 / 3 | `09f56d2`, runs 1 / 2 / 3 | ratio of medians |
| --- | --- | --- | --- |
| Last row, median, ms | 397 / 471 / 461 | 1,133 / 1,115 / 1,191 | 2.46 |
| Last row, first execution, ms | 886 / 911 / 841 | 1,898 / 1,692 / 1,848 | 2.09 |
| First page, median, ms | 117 / 115 / 130 | 411 / 419 / 467 | 3.58 |
| First page, slowest, ms | 474 / 495 / 473 | 960 / 886 / 1,068 | 2.03 |
| `SPOOLED`, median, ms | 302 / 323 / 344 | 1,126 / 1,110 / 1,182 | 3.49 |
| CPU of the nodes, all three executions, s | 15.5 / 15.7 / 15.6 | 21.0 / 20.3 / 22.1 | 1.35 |

### The `steady` mix

The 61 s begin on a cold cluster, and the analysts start over the first minute. Each run completed 4,830 dashboard queries. The very
first run, of `72eaf68`, was much slower in its first 30 s than the other five; I did not look for the cause. Ratios below 1 are
not evidence of a gain.

| measure | `72eaf68`, runs 1 / 2 / 3 | `09f56d2`, runs 1 / 2 / 3 | ratio of medians |
| --- | --- | --- | --- |
| First query, ms | 2,117 / 1,799 / 1,696 | 1,609 / 1,848 / 1,861 | 1.03 |
| Dashboard p50, whole run, ms | 31.2 / 21.6 / 24.7 | 21.8 / 21.4 / 22.0 | 0.88 |
| Dashboard p50, seconds 50 to 60, ms | 17.1 / 16.3 / 19.0 | 19.7 / 17.4 / 16.2 | 1.02 |
| Dashboard p99, whole run, ms | 6,671 / 1,464 / 1,561 | 1,005 / 1,675 / 1,360 | 0.87 |
| Dashboard p99, seconds 0 to 10, ms | 8,018 / 2,857 / 3,040 | 2,485 / 3,234 / 3,251 | 1.06 |
| Dashboard p99, seconds 10 to 20, ms | 129 / 60.6 / 74.7 | 71.2 / 85.3 / 79.3 | 1.06 |
| Dashboard p99, seconds 20 to 30, ms | 175 / 47.0 / 44.7 | 46.4 / 48.4 / 50.7 | 1.03 |
| Dashboard p99, seconds 30 to 40, ms | 61.3 / 41.1 / 39.9 | 46.4 / 35.5 / 43.2 | 1.05 |
| Dashboard p99, seconds 40 to 50, ms | 57.9 / 38.2 / 58.2 | 68.5 / 41.8 / 42.9 | 0.74 |
| Dashboard p99, seconds 50 to 60, ms | 38.4 / 52.1 / 54.0 | 68.3 / 41.4 / 32.8 | 0.79 |
| Analyst first page p50, ms | 82.7 / 52.1 / 57.9 | 50.4 / 52.0 / 52.1 | 0.90 |
| Analyst first page p99, ms | 21,849 / 9,156 / 12,508 | 8,779 / 9,494 / 11,672 | 0.76 |
| Fast exports completed | 14 / 19 / 17 | 20 / 19 / 17 | 1.12 |
| Fast export first page p50, ms | 100 / 63.3 / 88.5 | 57.0 / 67.6 / 52.0 | 0.64 |
| Fast export first page p99, ms | 12,961 / 7,493 / 6,766 | 5,309 / 5,597 / 7,108 | 0.75 |
| Fast export last row p50, ms | 2,118 / 1,243 / 2,140 | 1,460 / 1,321 / 1,774 | 0.69 |
| Slow export first page p50, ms | 4,653 / 726 / 1,861 | 958 / 860 / 1,080 | 0.51 |
| Slow export first page p99, ms | 14,393 / 7,060 / 8,960 | 7,311 / 8,288 / 8,867 | 0.93 |
| CPU of the nodes, s | 665.9 / 528.1 / 568.9 | 524.4 / 529.2 / 524.5 | 0.92 |

### An E1 export of 49.9M rows, an append, and the cluster

Each run executes E1 three times, as Arrow with four parallel fetches, and appends once.

| measure | `72eaf68`, runs 1 / 2 / 3 | `09f56d2`, runs 1 / 2 / 3 | ratio of medians |
| --- | --- | --- | --- |
| E1 last row, median, ms | 1,428 / 1,305 / 1,578 | 1,521 / 1,419 / 1,461 | 1.02 |
| E1 last row, first execution, ms | 1,441 / 1,565 / 1,578 | 1,521 / 1,538 / 1,470 | 0.97 |
| E1 last row, slowest, ms | 1,441 / 1,565 / 1,611 | 1,550 / 1,538 / 1,470 | 0.98 |
| E1 first page, median, ms | 22.5 / 22.3 / 20.2 | 21.5 / 20.0 / 34.6 | 0.96 |
| E1 `SPOOLED`, median, ms | 879 / 722 / 863 | 770 / 792 / 785 | 0.91 |
| E1 CPU of the nodes, all three executions, s | 50.0 / 46.2 / 52.2 | 49.6 / 49.2 / 49.3 | 0.99 |
| `table append` of 100,000 rows, with the command's JVM start, ms | 1,138 / 1,203 / 1,139 | 1,278 / 1,062 / 1,197 | 1.05 |
| `cluster start` with the import, s | 26.8 / 22.6 / 22.2 | 23.6 / 23.5 / 24.4 | 1.04 |
| Peak RSS of the coordinator, GiB | 4.4 / 4.0 / 4.1 | 4.1 / 4.1 / 4.1 | 1.00 |
| Peak RSS of the largest worker, GiB | 7.1 / 6.7 / 6.8 | 7.1 / 7.1 / 7.4 | 1.04 |
| CPU time that the hypervisor withheld, s | 7.0 / 2.5 / 0.6 | 3.5 / 1.3 / 1.4 | 0.56 |

## At `46445cd1`

The fixes of starved writes, deferred results, wide tables and admission, against `547fc941`. Both ran alternately, three times each, on an
otherwise idle machine, with the `host` preset (seed 14) and 16 cores for the servers. `steady` ran for 20 s after 45 s, and `single` after it.
None of about 470 checked answers was wrong, and no query was refused.

| milliseconds | `547fc941` | `46445cd1` |
| --- | --- | --- |
| Dashboard p50 in `steady` | 13.3, 13.5, 12.7 | 12.9, 13.3, 12.3 |
| Dashboard p99 | 40.9, 30.3, 28.2 | 29.2, 27.6, 30.7 |
| Analysts' first page, p99 | 5,682, 392, 301 | 356, 405, 306 |
| A2 alone, median of five | 193, 208, 161 | 161, 174, 172 |

The differences are within the spread of the runs. Writes were not timed here; [their entry](table-reservations.md) has those costs.

`261b2fdd`, which adds a scheduler class for small writes, then ran in the same way against the release `e4b84e15` (seed 15). No checked answer was wrong.

| milliseconds | `e4b84e15` | `261b2fdd` |
| --- | --- | --- |
| Dashboard p50 in `steady` | 13.2, 13.7, 13.6 | 13.3, 12.6, 12.7 |
| Dashboard p99 | 31.3, 29.9, 33.0 | 37.4, 27.8, 31.2 |
| Analysts' first page, p99 | 219, 256, 231 | 332, 328, 432 |
| A2 alone, median of five | 110, 121, 133 | 177, 175, 208 |

A2 still pays for [one lookup row for each group](one-lookup-row-per-group.md).

## At `775477a1`

[The benchmarks](../docs/benchmarks.md#the-steady-mix) have the comparisons with `e4b84e15` (seed 23) and with the baseline (seed 22). The dashboards' p99 was 34, 32 and 30 ms against 49, 28 and 27, so
a cost of about a tenth is possible, but not shown. A2 alone took 1.8 times as long. D2 alone took 9.1, 9.0 and 8.4 ms against 5.6, 8.0 and 7.3, which I did not examine. The import's time did not change.

## Method

The host was an otherwise idle virtual machine with 32 AMD EPYC cores, 125 GiB of memory and Temurin 25. The commits alternated,
`72eaf68` first, without a warm-up round. Each run had a new cluster of one coordinator and three workers, and its own commit's client.
The nodes' CPU time includes the lookup simulator. `72eaf68` generated the data once:

```sh
bin/zaffre generate --preset host --seed 7 --output ../data
bin/zaffre bench steady --data ../data --url http://127.0.0.1:24000 --prepare-only --append-interval 10s --duration 15s \
    --change-dir ../append
cat >../window.sql <<'SQL'
SELECT sale_id, customer_id, amount, sum(amount) OVER (PARTITION BY customer_id ORDER BY sale_id) AS running_amount
FROM sales WHERE sale_date BETWEEN DATE '2026-06-01' AND DATE '2026-06-30';
SQL
```

One run, in the commit's checkout:

```sh
run_bench() { taskset -c 20-27 bin/zaffre bench "$@" --state-dir state --timeout 30s --json "$1.json"; }
bin/zaffre cluster start --data ../data --state-dir state --port 24000 --lookup-table customer_profile:customer_id \
    --server-cpus 0-15 --simulator-cpus 16-19 --set worker.aggregate_cache=off
run_bench steady --warm-up 0s --duration 61s --check-interval 1000 --defer-checks
run_bench export --query E1 --rows 50000000 --parallel 4 --no-check --warm-up-runs 0 --runs 3
run_bench single --sql-file ../window.sql --no-check --warm-up-runs 0 --runs 3
bin/zaffre table list --state-dir state  # creates the command's class archive
time bin/zaffre table append sales --data ../append/append-1/sales --state-dir state
bin/zaffre cluster stop --state-dir state
bin/zaffre bench check-report steady.json --time-limit 12s
rm -r state
```

Not measured: `steady` after its first minute, the default aggregate cache, the partitioned joins and subqueries that also gained a
sort, larger windows, and separate machines.
