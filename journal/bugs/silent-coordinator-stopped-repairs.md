# A silent coordinator stopped the repair of copies

**Found by** an independent test of the operator's tools.

**Symptom.** While one of two coordinators was paused, a worker with an empty disk copied no file. The loss of a second disk, minutes
later, lost data. A coordinator with a closed port did not have that effect.

**Cause.** A worker keeps reconnecting to such a coordinator, and the handshake never completes. Each round of `Reconciler` asked that
connection for its peer, which threw before any file was copied.

**Fix.** A connection without a handshake counts as a coordinator that does not respond. It still prevents deletions. The other callers of
`getPeer` in the storage code run only after a response or in a handler.

**Cost.** None. Each report still waits 2 s for the silent coordinator.

**Test.** `PendingHandshakeTest`.
