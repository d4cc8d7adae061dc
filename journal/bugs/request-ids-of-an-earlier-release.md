# A request id of an earlier release restored deleted rows

- **Found by** an independent test of the operator's tools.
- **Symptom:** 72eaf68 appended with `--request-id`. After an upgrade and a deletion of those rows, the same command appended them again.
- **Cause:** that release recorded an append only as a tag of its files, which was removed with them.
- **Fix:** a deletion or a replacement records a `NamedRequest` for each such tag. The tags have no time, so the 7 days start then.
- **Cost:** the tags of appends without an id look the same, and are recorded too. They never displace a newer id from the 10,000.
- **Test:** `UpgradeTest.aRequestIdOfThePreviousReleaseIsRefusedAfterItsRowsAreRemoved`.
