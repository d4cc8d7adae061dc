# A failed export emptied the earlier file

**Found.** An independent test of the shell saw a syntax error or a refused connection leave the file of `sql --output` empty.
`\export` did the same.

**Cause.** The file was truncated before the first statement ran.

**Fix.** Results for an existing file go to a temporary file beside it. That takes its name and permissions once the script, or
the statement of an `\export`, has succeeded. An interactive session with `--output` replaces the file after its first result, so
that a later mistake discards nothing. New files, devices and pipes are written directly.

An independent test found that the replacement lost the owner and the group, so the temporary file now starts as a copy.

**Cost.** Replacing a file copies it once, and needs a writable directory and space for both versions. Other hard links keep the earlier content.

**Tests.** `SqlOutputTest.aFailureKeepsTheEarlierFile`.
