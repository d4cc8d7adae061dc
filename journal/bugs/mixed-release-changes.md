# A rolling upgrade stored rows twice

**Found by** an independent test of the table changes, with nodes of `72eaf68` beside new ones.

**Symptoms.** `--on-workers` stored a shared file twice, or lost a partition value. An append that was repeated on an old coordinator was stored
again. After one `--request-id`, old coordinators could load no table.

**Cause.** The fixes changed the identity of appends, the names and split sizes of converted files, and the manifest's header. Every message had only
gained members, so `ProtocolCompatibilityTest` passed, and an earlier rolling upgrade with plain appends had worked.

**Fix.** The protocol version is 5, so the releases refuse each other. Asking operators to pause changes was rejected, because forgetting that
silently duplicates rows.

**Cost.** This upgrade needs a full stop.

**Test.** `HandshakeTest.refusesTheReleaseWhoseAppendsHaveAnotherIdentity`.
