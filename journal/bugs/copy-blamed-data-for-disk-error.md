# COPY reported a failed disk as invalid data

**Found by** independent testing of the core under faults (model-run).

**Symptom.** `COPY FROM STDIN` on a coordinator whose disk returned EIO failed with `22000`, which a client does not repeat.

**Cause.** The upload is stored in a file and then loaded. A load reports an unreadable file and a malformed one as `DATA_CORRUPT`, and `COPY`
translated both to `INVALID_VALUE`.

**Fix.** After that error, the coordinator reads the file. If it cannot, the error is `DATA_UNAVAILABLE`. A read error that does not repeat is
still reported as invalid data.

**Cost.** One more read of an invalid upload.

**Test.** `TransactionTest.anUnreadableUploadIsNoErrorOfTheData`.
