# Metadata with a valid checksum could exhaust the heap or throw NullPointerException

Fuzzing with repaired checksums found that a manifest with a missing field threw `NullPointerException`, and a review that nothing bounded
the inflated size of a metadata file. The decoder trusted whatever passed the checksum.

`MetadataCodec` now reports a missing component as a format error, and stops inflating at an eighth of the heap, because the decoded
objects are several times larger. The format is unchanged; the cost in speed was not measured.

Tests: `StoredFormatTest.aManifestPartWithAMissingComponentIsRefused` and `metadataThatInflatesBeyondTheLimitIsRefused`.
