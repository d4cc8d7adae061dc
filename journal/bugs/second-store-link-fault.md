# A query survived only one fault of a link to the lookup store

A review of the lookup fixes found that a stage had one retry for failed lookups in its whole lifetime. A long query therefore failed if a
second worker lost its link to the store, however much later.

The single retry exists because a query must fail within 30 s of an outage of the store, and each failure takes 11 s. A failure more than 30 s
after the previous retry now counts as a new fault. The retry then avoids the new worker instead of the previous one, which may hold the only
other copy of a file. A refusal, such as an unparsable field, would recur and gets no further retry.

The coordinator cannot see when a stage began to look up. One that needs over 19 s to reach its first lookup takes one long outage for several
faults, so the retries are limited to four, and such a stage fails after five attempts instead of two.

`RetryPolicyTest.aLaterFaultOfAnotherWorkersStoreLinkIsRetried` and `lookupsThatKeepFailingEndTheStage` show it.
