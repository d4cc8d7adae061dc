# Results that outlive their coordinator

Problem: analysts read a result for hours, and a coordinator's restart discarded it. That made every upgrade an outage for them.

| decision | options | choice |
| --- | --- | --- |
| When to sync | Every result; only on request and at shutdown | The second. A dashboard's result lives for milliseconds, and five syncs would cost more than the query |
| What to write | A second, compacted file; the spool's own segments and an index | The segments. Most of a large result is on disk already, and a restored result needs no other read path |
| Acknowledgments | Rewrite the index; infer them | A segment is deleted when it is acknowledged, so the leading missing ones were. A later missing one stays, and reads as `DATA_CORRUPT` |
| Replication to a second coordinator | | Not built. It doubles the spool's traffic, and only covers the loss of a disk |

The order is: spill the segments, sync them, sync the directory, and only then write, sync and rename the index. So an index never names bytes that a power loss can
take. Threads of its own do this after `SPOOLED`, and so after the workers' release has begun. A failed write is repeated, but a failed sync is not, because Linux
reports such an error once.

Persisting ignores `spool.disk_limit`. Waiting for space would leave a shutdown with results that it has promised and cannot keep, and the excess is bounded
by the memory limit.

A client cannot tell a crash from a restart, and learns nothing about a shutdown between two fetches. So it waits for any unreachable coordinator, for a minute by
default, once it has read rows. Before that, submitting again elsewhere is quicker.

What failed: in the first rolling upgrade under load, one slow export ended with `NoHttpResponseException`. The client's pool had many connections to the stopped
coordinator, and the fetch spent its three attempts on those, so it never saw the refusal that starts the wait. A closed connection now empties the pool of idle ones.
