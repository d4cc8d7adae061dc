# A reused request id restored deleted rows, or skipped new files

**Found by** independent tests of table changes. A late repeat with `--request-id` brought deleted rows back, and the same id with
other files printed "Nothing changed".

**Cause.** The id existed only on its rows, and said nothing about the content.

**Fix.** The rows' tag has a hash of the files and the predicate, and the manifest's header remembers recent ids (`NamedRequest`),
also across `table replace`. Both cases are now errors. The fault workload expected the late repeat to apply; it now requires
the refusal, and counts a skip or an effect as a violation.

**Cost.** A repeat with an id reads its files, if they still exist. Each commit stores the remembered ids again, which is why
they are limited to 10,000; not measured. The previous release cannot read a header that has any. Ids from that release
have no content hash, and lapse with their rows.

**Tests.** `RowChangeTest.aRequestIdIsRefusedWithOtherContent` and `aRequestIdIsRememberedAfterItsRowsAreRemoved`.
