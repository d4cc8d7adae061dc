# Overwriting a source file during its import crashed the node

An independent test of the operator's tools reran an export job while `table add` read its file. The coordinator died of SIGBUS within a few
attempts, with all spooled results.

The import maps the file. The JVM turns a fault in its own copies and loads into an `InternalError`, but not one in a checksum's intrinsic or a
native decompressor. Those now read copies, and the error names the file. The conversion already used positioned reads, and verifies them
against the checksums of the first pass. The cost is one more copy of each checksummed byte; I did not measure it.

`PageTest` ends its JVM without the fix. My first test used `DataFile.compute` and passed without it, because the digest happened to copy the
block before the checksum read it.
