# A dimension that returned to an earlier version had no images

An independent test of derived data replaced version A of a table by B and, after the retention time, B by A. The first query then built
the image, in 1.5 s instead of 0.03 s. A version is a content hash, so the coordinator still had the locations of A's deleted sections.

A change now discards those locations and asks their holders again. That costs one request for a version that is already known.
`TableChangeTest.anEarlierVersionWhoseSectionsAreGoneIsBuiltAgain` shows it.
