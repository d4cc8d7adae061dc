# Two security findings that were left unchanged

An independent code review raised both. They were examined by reading the code.

**The RPC proof is not bound to the TLS channel.** A relay could forward both proofs and then take over the connection. But the initiator
sends its proof only after it has verified that the peer's certificate is signed by `tls.ca_file` and names the host that it dialled. A
relay therefore needs a key that the cluster's CA has certified for a node's host, and with that it could also collect the clients'
tokens. A proof covers both nonces and the prover's role, so it can be neither replayed nor reflected. Binding it would change the
handshake and prevent rolling upgrades. `docs/security.md` states what the CA is trusted for.

**`/metrics` and `/` accept a foreign `Host`.** A page with a rebound DNS name can read them. Both are served without a token by design:
one is static files, the other counters without SQL, rows or tokens. Every path that has those calls `Authenticator.authenticateRequest`,
which checks `Host` and `Origin` if no token is required. Refusing other names would break monitoring through a DNS alias.
