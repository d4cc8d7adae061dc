# A page that was misread only once went unnoticed

**Found** by reading the design, as the limit of [the first fix](reclaimed-image-page.md#files-that-stay-mapped).

**Symptom.** While another process flipped one bit of a worker's mapped image back and forth, 6 of 80 joins gave a wrong sum without an
error. That stands in for a page that is reclaimed twice and misread once; no real disk was seen to do it.

**Cause.** A read of a mapping and its verification were separate accesses, so the verified bytes were not those that had been used. A
window's writes had the same gap, because their checksums were computed from the mapping.

**Fix.** `BlockCache` copies a block, verifies the copy, and serves reads from it.

- A reader of a section has a cache of one 256-byte block. Its loads from the mapping remain, but only as a prefetch.
- A window has 16 blocks of 4 KB, which also take its writes. A block's checksum is computed from the copy when it is written back.
  Strings are compared in chunks, so a long one needs no more memory.

The same 80 joins are now right. Three kinds of read stay unverified, since they decide no value: prefetches, the range checks when a
section is opened, and the string lengths that choose the size of a window's output batch.

**Cost.** One worker on three cores of a loaded machine, with 4M probe or window rows and an image of 2M, in seconds. All results
equal DuckDB's. Without files, no difference exceeded the noise. A window with files takes 64 KB more heap, outside the memory limits.

| with mapped files | before | after |
| --- | --- | --- |
| Join on dense keys | 1.9 to 2.2 | 2.0 to 2.4 |
| Join on sparse keys | 2.0 to 2.2 | 2.1 to 2.8 |
| Join with two rows for each key | 4.1 to 5.2 | 5.8 to 6.2 |
| Join that reads strings | 2.1 | 2.4 |
| `rank` | 1.6 to 2.1 | 1.7 to 2.1 |
| Sliding `sum` | 2.4 to 3.3 | 3.6 to 4.1 |
| Sliding `min` and `lag` of strings | 6.0 to 8.1 | 11.0 to 11.9 |

**Tests.** `MappedSectionTest` flips a bit during the reads, and failed before. Two deterministic tests of window functions in
`MappedWindowTest` replace the expected failure, which called the removed `beginRead` and `endReads`.
`pageThatIsWrongOnlyDuringItsReadIsDetected` requires `DATA_CORRUPT`, and fails if the checksum is not compared.
`pageThatIsWrongOnlyAfterItsVerificationGivesNoWrongRow` fails if a verified block is read from the mapping again. A first replacement
depended on a race and required no error, which a review found. The windows' gap was shown only in unit
tests, not on a running worker. `BlockCacheTest` and `MappedWindowTest.filesGiveTheRowsOfMemory` cover intact files.
