# `GRANT` replaced grants that had no live copy

**Found by** independent testing of the catalog (model-run).

**Symptom.** One `GRANT` while no running node had the object's grants erased all others, also after their blob had returned.

**Cause.** The [earlier fix](changes-trusted-placeholders.md) left it as the only way to get grants again on an object that cannot be dropped.

**Fix.** It is refused like a `REVOKE`. The error names `REVOKE ... CASCADE`, which discards unavailable grants. That keyword was a syntax error, so no existing
script discards any.

**Test.** `UnavailableEntryTest`.
