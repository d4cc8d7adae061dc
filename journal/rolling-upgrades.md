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
between their introduction and their release. It cannot see a change of meaning, of the frame format or of the task layout. No
two releases have run together yet, because this is the first with that format.
