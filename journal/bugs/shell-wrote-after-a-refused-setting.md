# The shell emptied another schema's table after a refused `SET search_path`

**Found by** independent testing of the clients (model-run). `SET search_path = staging; DELETE FROM s` printed an error, and then
emptied `public.s`.

**Cause.** Only a `SET` that could not be checked ended the script. HTTP refuses every setting but two.

**Fix.** After a refused `SET`, a script ends before its next write. Its queries still run. A later test found the same after
`set_config` and `\set AUTOCOMMIT off`, so an unsupported query, `USE` and an unknown command count too. Independent testing of that change (model-run)
emptied a permanent table after a refused `CREATE TEMP TABLE` of the same name, which now also counts.

**Cost.** A script that writes must not contain settings that the shell refuses, even harmless ones.

**Test.** `ShellTest.aRefusedSettingEndsTheScriptBeforeItsNextWrite`.

**Rejected.** Ending a script before its next write after any error would need no list of statements. It would also break scripts of the previous
release that drop a table which may not exist. A temporary table counts with any error code, because an unknown type in it is `INVALID_SQL`.
[One rule](shell-ran-fragments-of-statements.md) has since replaced the list.
