# The cluster version

Problem: nodes with different protocol numbers refused each other, and a new release stored its formats at once. So an upgrade needed a full stop and had no way back.

One number now covers the protocol and the stored formats. Separate numbers would allow combinations that nobody tests. The handshake carries a release's range and the
cluster version that the node knows, and both ends check all of it, so either log names the cause of a refusal. Workers do not read the catalog; they take the version from the
coordinators' heartbeats, and only within their own group of voters.

`finalize` checks the connected nodes, and only names the absent workers. Requiring all would block it for ever in a cluster of 1,000, and is not needed for safety: a node that
returns with the earlier release is refused.

The message codec already allowed appended fields. The larger risk is silent disagreement about what each node computes for itself: partitions, task layouts, readers and
image bytes. Golden files pin those. Their first sample keys were multiples of the golden ratio, on which the build of an image's index never ended; its salts were
multiples of the same constant.
