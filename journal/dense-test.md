# 300 machines at the real density

## Question

Does `steady` hold at the real 2,400M sales a day, with real disks and links, on 300 workers? One machine cannot store the 30 days (3 TB with two replicas),
and [30 machines](thirty-machines.md) distorted the load: their views had nearly the full size on a tenth of the workers. Fan-out, shuffles and the slowest
machine among 300 show only at this size. The test has 1/16 of the cores and of every rate, which is the smallest cluster with the real number of workers.

## Rehearsal

70 local workers loaded four days with the layout and five views, which takes the two-hop shuffle that clusters above 64 workers use.
