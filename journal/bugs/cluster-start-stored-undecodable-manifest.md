# `cluster start` replaced a table with an undecodable manifest

**Found by** an independent test of the catalog fixes.

**Symptom.** A source gained a column name of 60,000 characters. The start succeeded, and the stored version was gone.

**Cause.** Only table commands decoded a manifest before its commit.

**Fix.** The import decodes it before it copies the files, and treats a failure like an unreadable source.

**Cost.** One more encoding and decoding for each imported table; not measured.

**Tests.** `LocalImportTest.aSourceWithAnUndecodableManifestKeepsTheStoredVersion`.
