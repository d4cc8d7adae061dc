# A compaction during a rack's outage moved old rows into one rack

**Found by** an independent test of the operator's tools, from the code; reproduced on separate processes.

**Symptom.** Rack b was stopped for 35 s, without any table command. Then rack a lost its disks. Rack b returned with an intact copy of every
row, but the table was `DATA_UNAVAILABLE`.

**Cause.** A rewrite replaces absent or full workers by any others, and the manifest then no longer names the files in the other rack.

**Fix.** While the connected workers are in one rack, `TableMaintenance` selects only files that are in one rack already. Before the commit it
discards an output in one rack whose inputs may span two, which covers a rack that fails meanwhile, is cut off or is full. A delete still rewrites
into the remaining rack, because it has to work during the outage. This covered only the merge of small files; see [the later fix](rewrites-left-second-rack.md).

**Cost.** If all connected workers name the same rack, the files of an absent worker are not merged or converted until it returns or is drained.
With a full rack, a discarded rewrite is repeated after a minute.

**Test.** `RedundancyTest.aCompactionDoesNotMoveRowsOutOfASecondRack`.
