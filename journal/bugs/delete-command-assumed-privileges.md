# `table delete` took every user for an administrator

Independent testing of the change (model-run) ran it with `--where "has_database_privilege('bob', 'zaffre', 'create')"`. It deleted every row,
though the condition was false in SQL.

**Cause.** The command's catalog of one table refused to list relations and schemas, but had the default access rules, in which every name is an administrator.

**Fix.** It refuses to describe a user too, so the command runs as a SQL `DELETE`.

**Cost.** `--replace-where` refuses such a condition.

**Test.** `RowDecisionTest.theDeleteCommandSeesPrivileges`.
