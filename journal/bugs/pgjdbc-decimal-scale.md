# pgjdbc rounded a decimal to an earlier execution's scale

An independent test of the clients ran `SELECT quantity * ?` five times with 1 and then with 0.15. `getObject` returned 0 for 0.45.

The row description had the scale of that execution's values. The driver keeps the fifth description and rounds to it.

A statement with parameters now declares no precision or scale, as PostgreSQL does for expressions. The cost is that its plain
columns lack them in the result's metadata too. `PostgresClientsTest.aResultIsNotRoundedToTheScaleOfAnEarlierExecution` shows the bug.
