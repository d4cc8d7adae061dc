# The shell committed the `DELETE` of a `BEGIN ... ROLLBACK` script

**Found by** independent testing of the clients (model-run), in four ways: after a header comment of 1,000 characters, with the
coordinator down at `BEGIN`, with a `BEGIN` that does not parse, and with a `DELETE` inside an `E'...'` string that continues on the
next line. Also, `\export` before a `SET` emptied the file.

**Cause.** The shell sent `BEGIN`, and ended the script only if the server refused it and a parse of limited length recognized it.
The splitter read each line by itself.

**Fix.** The lexer's first word decides, before anything is sent. An interactive shell, in which each line is a script, skips all
statements up to the `COMMIT` or `ROLLBACK`. A `SET` that could not be checked ends the script too, because the next statement could
write to another schema. The splitter carries a string's escapes to the next line.

**Test.** `ShellTest`.
