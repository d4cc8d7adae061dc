# A terminated command removed rows that were confirmed after it

**Found by** an independent test of table changes. A large `append --replace-where` got SIGTERM, the corrected load was
confirmed, and the first command then committed and removed those rows.

**Cause.** The coordinator never looked at the client again, and retried a conflicting commit on the newer version.

**Fix.** Before each attempt to commit, and after reading the version that the attempt replaces, `ClientProbe` calls the client.
Any response shows that the client ran after that read, so a version that is confirmed after its end is a conflict, and the
retry's probe fails. Testing only whether the connection is open was rejected, because a close can be lost. The error for an
unknown request counts as a response, so earlier clients work unchanged.

**Cost.** One round trip for each commit; not measured. A client that is suspended for 10 s at that moment gets `BUSY`, and
delays other row changes of the table on its coordinator for that time. An abandoned import still runs to its end.

**Tests.** `CommitSafetyTest.aChangeWhoseClientHasEndedDoesNotRemoveLaterRows` and `aResponseFromBeforeAConflictingCommitDoesNotPermitARetry`.
