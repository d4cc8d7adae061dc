# A limit below a sort counted the whole output of a join

An independent test of [resumption in any order](resumption-depended-on-row-order.md) found that a sort of 200,000 rows of a cross join took over
15 s instead of 0.2 s. To take its rows in table order, the limit first counts the output of each split, and that count had no end.

The count now stops once it exceeds both the needed and the scanned rows. If it covered several splits, it is repeated for the first quarter of
them. The query takes 0.2 s again. `RecoveryTest.aLimitBelowASortEndsAJoinOfTrillionsOfRows` times out without the fix.
