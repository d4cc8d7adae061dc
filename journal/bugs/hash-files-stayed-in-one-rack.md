# The files of a hash table stayed in one rack if one worker did not return

**Found by** independent testing of the core under faults (model-run).

**Symptom.** Rack b was down during an `INSERT`, and one of its two workers returned. Four of 16 files kept both copies in rack a, whose loss
lost the table.

**Cause.** The repair moved a file with a bucket only to that bucket's workers, and only if all were connected and had space. Other files
depended on particular workers too: on the four neighbors of the first, and on every assigned worker being connected.

**Fix.** A file that cannot follow its bucket is repaired like any other, and returns to the bucket later. Any worker of another rack
is used if the neighbors lack space. A coordinator remembers the racks of absent workers; see [the design](../rack-policy.md).

**Cost.** Such a file is copied twice.

**Test.** `RackRewriteTest.theFilesOfBucketsGetASecondRackAlthoughOneOfItsWorkersStaysAbsent`.
