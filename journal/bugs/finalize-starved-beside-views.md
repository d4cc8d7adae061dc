# `cluster finalize` starved beside view creations, and a killed one took effect later

**Found by** independent testing of the operator's tools (model-run). With 1,000 views, and three `CREATE OR REPLACE TEMP VIEW` a second,
`finalize` did not end. After the command was killed and the statements had stopped, the cluster became version 11.

**Cause.** The commit binds every view, so it conflicts with each change of one. Reservations covered only tables, and each attempt
began a new change, which lost them. The handler did not probe its client.

**Fix.** The plain views are one target of reservations, for any change that has lost to a change of a view. All attempts share one
change, which commits only while the command responds.

**Cost.** Changes of plain views wait for the repeated attempt. Queries do not. With 10 sessions that change views and tables on three coordinators, in two noisy runs each,
the median statement took 0.45 to 0.53 s instead of 0.30 to 0.38 s, and the slowest 3.6 to 3.9 s instead of 5.9 to 11.2 s.

**Test.** `ContendedFinalizeTest`.
