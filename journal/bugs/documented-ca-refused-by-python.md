# Python refused the documented certificate authority

An independent test of the clients found that the default TLS context of Python 3.13 rejects the CA from the commands in
`docs/security.md`: its strict verification requires a key usage. The command now adds `keyUsage=critical,keyCertSign`. No code changed.
The check was a handshake from Python 3.13 with the certificates of the old and the new commands; no test runs the document's commands.
