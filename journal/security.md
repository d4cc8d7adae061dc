# Tokens, TLS and limits

## Tokens

| question | choice | rejected |
| --- | --- | --- |
| Off loopback without users | The coordinator does not start. | The cluster's secret as a token: it would cross the network, which the RPC handshake avoids. |
| Comparing tokens | A map keyed by SHA-256, whose timing says nothing about a prefix. | A constant-time comparison with every user, for each request. |
| Browsers on loopback | `Host` and `Origin` checks. | Requiring a JSON content type, which breaks `curl -d`. |
| Nodes under TLS | The server's certificate, then the secret. | Client certificates: each command would need a key. |

## Defaults

| question | choice | rejected |
| --- | --- | --- |
| Off loopback without TLS | The node does not start unless `tls.allow_plaintext` is set. | A warning, which nobody reads; a generated certificate, which no client could verify. |
| Private files | `umask 077` in the launcher, and mode 700 on the directories that a node itself creates, also at each start. | Changing the mode of `--directory` or `--state-dir`, which may be `/tmp` or a volume of another owner. |
| Formulas in CSV | An apostrophe in files that the shell opens; the standard output stays exact. | Also escaping output that is redirected to a `.csv` file: our own `shard-oracle.py` reads exact values that way. |
| A Redis password with a delimiter | The URI is refused at startup. | Scrubbing errors: the parser had already taken a part of the password for the host name. |

## What TLS costs an export

`bench export` of E1 on `small` (2.0M rows, Arrow pages), two workers, two clusters side by side, alternately. Each figure
covers 15 exports. The machine was shared, and its load fell from 90 to 49 during the runs.

| round | million rows/s, plain / TLS | coordinator CPU ms, plain / TLS | workers' CPU ms, plain / TLS |
| --- | --- | --- | --- |
| 1 (JIT unequal) | 5.5 / 3.9 | 649 / 469 | 882 / 653 |
| 2 | 4.3 / 5.0 | 433 / 383 | 539 / 462 |
| 3 | 6.9 / 8.4 | 323 / 357 | 425 / 443 |
| 4 | 7.2 / 7.3 | 335 / 391 | 475 / 471 |

The last two rounds show 11% and 17% more CPU on the coordinator. The effect on throughput is below this noise.

## What went wrong

- Netty's OpenSSL context accepted a key that did not belong to the certificate. A node now performs a handshake with
  itself in memory at startup, which also replaced separate checks of the chain and the host name.
- Flight's server accepted a header of 9,000 bytes although gRPC's default limit is 8 KB, so the limit is now set explicitly.
- A sum of 5,000 terms, and 4,000 `OR` terms, were "syntax errors": Calcite's parser overflowed the 1 MB stack of a planning
  thread and reported that as a parse failure. Those threads now have 16 MB.
