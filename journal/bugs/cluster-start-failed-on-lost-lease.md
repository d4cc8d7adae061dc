# `cluster start` failed when its coordinator lost the lease

Independent testing of the operator's tools (model-run) saw it once, and a developer's test of a restart with fewer nodes once more, both on
overloaded cores: "The change was aborted while coordinator-0 had no catalog lease; repeat it". The command then stopped every node.

It sent each request once, although the voters of a starting cluster change, which can end a lease.

Its import, its choice of voters and its drains are idempotent, so it now sends each up to three times after `BUSY` or `COMMIT_UNKNOWN`.

**Cost.** A start whose worker never connects fails after three minutes instead of one.

**Test.** `ClusterSetupTest` covers the repetition. The lost lease itself was not reproduced at will.
