# Replica count and racks

With two copies and four neighbors, 1,000 workers have 2,000 pairs that hold every copy of some file. Ten random failures
hit one of them with a probability of 17%. Racks were left to the operator's choice of worker ids.

| placement, 1,000 workers, 10 lost | combinations | chance of a lost file (computed) |
| --- | --- | --- |
| 2 copies, 4 neighbors | 2,000 | 17% |
| 3 copies on random workers, a million files | about 1,000,000 | 51% |
| 3 copies in fixed groups of three | 333 | 0.02%, but a slow worker's work moves to only two peers |
| **3 copies, 4 neighbors** | 4,000 | 0.29%; eight peers |

`CopySetsTest` counts the combinations of a real placement. Three copies are the default from 16 workers on. `cluster start`
keeps two, because its workers share one disk.

The ring spaces each rack's workers evenly, and a copy set is a worker and its nearest neighbors in other racks. Every
selection from a copy set then spans racks, so imports, drains and additions needed almost no rack logic of their own. The
alternative, not built, was to repair a selection afterwards when it fell within one rack. It balances unequal racks better
at three copies, but the rebalancer would move those copies back into the copy set on every `add-worker`. The cost of the
choice: with two racks of 60 and 40 workers, those of the smaller one hold 4 shares each and the others 2.3.

## Transient errors

Any failed read used to withdraw a copy, and any failed read of an index or manifest meant "absent". The JDK has no error
numbers, and its messages follow the locale, so the rule uses the exception's class: a failed open of a file that exists, or a
closed channel, says nothing about the content. A failed `read` still withdraws the copy, because a bad sector would otherwise
never be repaired. The copy stays on disk, and is held again if it verifies.
