# A worker that returned on a small disk got no substitute

**Found by** an independent test of the operator's tools, from the code; reproduced on separate processes.

**Symptom.** A worker returned on a disk with space for 6 of its 20 files, and became healthy. The other 14 kept one copy, so the loss of a second
disk 40 s later lost rows.

**Cause.** `ReplicaPlan` gave substitutes only to absent workers and failed disks.

**Fix.** A connected worker also gets one for each assigned file that it lacks and has no space for. Each report tells whether a worker has such a
file, so a plan still does not visit the files of the others. The substitute's rack is chosen relative to a remaining copy, not to the full worker.

**Cost.** While a worker is in that state, each plan visits its files; not measured.

**Test.** `RedundancyTest.aWorkerThatReturnsWithoutSpaceGetsASubstitute`.
