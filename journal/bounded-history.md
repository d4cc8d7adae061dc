# The history is bounded by tiers, and collected beside the query

## Problem

Nobody could find out why a dashboard was slow two minutes ago. At thousands of statements a second, recording must not delay a query, and the slow one must still be there.

## Options

| option | result |
| --- | --- |
| A stored table | Not built. Each flush would be a catalog commit, and the history would be unreadable while workers are down, when it is needed most |
| One ring of records | Not built. At 1,000 statements a second, 12,000 records cover 12 s |
| A ring for each tier of duration and outcome | Chosen. Fast statements displace only each other |

Admission adds the query to a lock-free queue, and nothing else happens on its thread. A collector polls the open queries every 100 ms, because a record changes up to three times: at the last
row, when the workers report their usage, and when the client closes it. A second thread writes the file, so a stalled disk does not stop the collector.

A statement that reads `system.queries` fetches the other coordinators' records and plans them as constant rows, like `pg_catalog`. With 8,000 rows on two coordinators of a busy host, `count(*)` took
0.08 to 0.26 s and `SELECT *` 0.32 to 0.55 s. That cost grows with the coordinators, since no filter is pushed to them.
