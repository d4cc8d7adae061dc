# A nearly full worker blocked the repair and the drain of another

**Found** by an independent test of the operator's tools.

**Symptom.** With 400 KB free on one of four workers, some files of a lost worker kept one copy indefinitely, and its drain failed with
"No space left on device".

**Cause.** A substitute was chosen by a hash alone, so always the same one. A drain, unlike an import, never left out a failing target.

**Fix.** Workers report their available space, and only one that has room for a file is its substitute. A drain repeats its placement
without a worker that cannot store its share.

**Cost.** Such a drain also moves the full worker's copies of the affected files.

**Test.** `WorkerChangeTest.aFullWorkerBlocksNeitherTheRepairNorTheDrainOfAnother`.
