# Messages across releases

Problem: every message began with a fingerprint of its declarations, so one added field made two releases refuse each other, and an
upgrade needed a full stop. None of the options was timed.

| option | verdict |
| --- | --- |
| Protobuf | A second declaration of every message and plan node, and conversions between the two |
| Smile with field names | The format that [the positional codec](transport.md) replaced |
| Exchange the schemas in the handshake | A relay forwards a plan's bytes to nodes that never met its writer |
| A length before each record, and members are only appended | Chosen: about two bytes for each record |

Skipping every unknown field, as Protobuf does, is wrong for plans: an old worker that dropped a new flag of an aggregation would
return other rows. So a record also states how many of its leading components differ from their defaults, and a reader that declares
fewer refuses it. Statistics and hints opt out with `@Ignorable`. A forgotten annotation then fails a request and changes no answer.

The guard compares the declarations with a file that each release records, and not each commit, so messages may change freely
between their introduction and their release. It cannot see a change of meaning, of the frame format or of the task layout.

## Two builds under load

`benchmarks/rolling-upgrade.sh` from `a0f03ee6` to `e8193135`, once: `host`, the whole `steady` load, six workers in three racks and two coordinators on 24 cores, with `node.warm_up=5s`. Both builds have cluster version 10, so `finalize` had nothing to do.
The upgrade took 134 s. None of 15,898 queries was refused or failed, and the 96 checked answers were right.

The dashboards' p99 of 10 s was 35 ms before it and 31 ms after it. It reached 311 ms when the first rack stopped, and 366 ms about 80 s later, probably when the first coordinator's clients moved or returned. In between it was 40 to 145 ms.
**The target of three times the undisturbed p99 is missed.** The two peaks were not analysed; a third of the workers leave at once, and their replicas have not cached their splits.
