# A full worker in the other rack blocked a repair

**Found by** an independent test of the storage fixes.

**Symptom.** The files of a lost worker kept one copy, although a worker in that copy's rack had space.

**Cause.** Substitutes came only from the neighbors in other racks.

**Fix.** If too few of those have space, the rest of the ring is used.

**Cost.** Such a file may have all copies in one rack.

**Tests.** `CopySetsTest.aSubstituteIsInTheRackOfTheRemainingCopyIfTheOtherRacksAreFull`.
