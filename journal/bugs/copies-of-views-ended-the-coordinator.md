# A catalog within its limit ended the coordinator

Independent testing of the core (model-run) ended a coordinator by renaming a table with 1,000 views of 1 MB, and by creating 980 views of
540,000 UTF-16 characters. Both are below the limit of 1 GB, which is half of the heap.

The limit counts each definition once, but the heap had it several times:

- A rename decoded a second entry for each view, and each other coordinator decoded it for the proposal and again for the commit. A restore
  did the same for all entries. Equal texts, lists of columns and bulk values are now one object, through weak interners.
- An update kept the blobs of all its entries until the commit, and so did a restore. An update now encodes each again when it writes
  it, and a restore reads them in batches.
- G1 gives a large array whole regions, which doubled a text of just over 1 MB. `ChunkedText` keeps it in pieces. Counting the regions instead
  would have lowered the documented capacity.

Cost: a bulk entry is compressed twice, and each use of a view above 16,384 characters joins its pieces. No stored format has changed.

Tests: `CatalogHeapTest`, `TransactionHeapTest.aRenameIsNotChargedForTheTextsOfTheViewsOfItsTable`.
