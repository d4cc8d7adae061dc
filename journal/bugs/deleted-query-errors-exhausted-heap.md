# Errors of deleted queries exhausted the heap

An independent stress test ended the coordinator with about 2,000 deleted queries whose error quoted a 900 KB pattern. The status of
the last 10,000 deleted queries is kept, and held the whole message. A failed query that stayed open was not charged for its message
either.

Every `ZaffreException` now cuts its message after 8,000 characters, a failed query is charged for it, and a deleted one keeps 500.
The end of a longer message is lost. `IsolationTest.failedAndDeletedQueriesKeepOnlyStartOfError` shows the bug.
