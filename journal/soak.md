# The second soak

Seed 30 ran again on commit `396733e`: on 4 cores for the first 4 minutes, then on 16. `docs/guarantees.md` has the figures.

| resource | returns to its starting level? |
| --- | --- |
| Query memory, tasks, spool | Yes |
| Heap, direct memory, descriptors, disk, a worker's threads | To that of a warm process, within 8 MB |
| A coordinator's threads | No. All 256 carriers of virtual threads had started in the first minute, and they stayed |
| Resident memory | No: 900 MB on the coordinator, against 540 MB in the first soak, and 504 against 446 MB on a worker |

The coordinator's JVM had committed 642 MB of heap and 80 MB of code, so most of its resident memory is probably heap that G1 has
touched and kept. That was not verified, and neither a periodic collection nor a smaller initial heap was tried.

The run failed its check, with 37 `RECOVERY` violations. The store was down for 17.6 s, served for 0.6 s, and was then paused for
7.5 s. All 104 `LOOKUP_FAILED` errors of the run fall in that time. The checker permits an error until 5 s after a fault and from
10 s into one, so it refused the last 37. Whether their workers could have reached the store in those 0.6 s is unknown. Neither
the checker nor the engine was changed, and the run was not repeated.
