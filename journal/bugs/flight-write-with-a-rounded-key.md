# A Flight `DELETE` with a rounded key removed another key's row

**Found by** independent testing of the clients (model-run). The statement was prepared while all keys were small, so its key
travelled as a `DOUBLE`. With a key above 2^53, the write was refused and yet committed, or succeeded with two rows.

**Cause.** The check for large keys in the column ran after the submission, which had started the write.

**Fix.** A write refuses a value that may have been rounded before it starts, whatever the column holds: it may be planned again on
later rows, so no check of one version suffices. A query is checked before and after its submission.

**Cost.** A write with such a value needs a cast of its parameter, even if no row could match.

**Test.** `PreparedStatementChangeTest.flightStartsNoWriteWithARoundedKey`.
