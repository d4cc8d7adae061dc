# A wide import exceeded `node.memory`

An independent stress test imported a 5 MB file with 1,500 `BOOLEAN` columns and 262,144 rows. The coordinator, with
`node.memory=1GB`, reached 3.6 GB.

`ParquetFile` divided a row group by its encoded size, but a decoded value takes at least 8 bytes. It now uses the larger of the two
sizes, and a split that follows a large page has at most 256 MB of words.

The same test pointed out, from the code, that deletes and compactions had no memory limit. They now share the limit of conversions,
`ConversionMemory`. That part has no test of its own. A split of stored format 3 that exceeds the limit is still read whole, alone.

A page that several splits share is decompressed for each, and fewer rewrites may run at a time; neither was measured.
`WideTableTest.dividesRowGroupByDecodedSize` shows the bug.
