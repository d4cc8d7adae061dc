# 30 machines at a tenth of the real density

## Questions

The slices measure one warm worker, and the miniature has 1/1,200 of the rows. One 32-core machine has neither the disk (330 GB) nor the
separate page caches and links for the following, so only machines can answer them:

1. With 240M sales on each one-core, 4 GiB worker, which is a worker's share in the test on 300, does `steady` hold at 1/16 of its rates,
   with the declared layout and live profiles? Where do the time and the memory go?
2. How long does loading take with the views, and how much disk does it need?
3. Does a confirmed write or a durable result survive the loss of unsynced writes?

30 workers are the fewest that keep that share at a tenth of the density. The scripts were rehearsed with three local workers.
