-- One query on each line, as in queries.sql.

-- Series
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5) SELECT * FROM r
WITH RECURSIVE r(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM r WHERE n < 20000) SELECT count(*), sum(n) FROM r
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r LIMIT 7
WITH RECURSIVE r(a, b) AS (SELECT 0::bigint, 1::bigint UNION ALL SELECT b, a + b FROM r WHERE b < 1000000000000) SELECT max(a) FROM r
WITH RECURSIVE r(day) AS (SELECT DATE '2026-01-30' UNION ALL SELECT day + 1 FROM r WHERE day < '2026-02-03') SELECT day, k FROM r LEFT JOIN numbers ON k = extract(day FROM day)
WITH RECURSIVE r(n, balance) AS (SELECT 1, 100::numeric UNION ALL SELECT n + 1, round(balance * 1.05, 2) FROM r WHERE n < 30) SELECT * FROM r
WITH RECURSIVE r(word) AS (SELECT 'a' UNION ALL SELECT word || letter FROM r, unnest(ARRAY['x', 'y', 'z']) letter WHERE length(word) < 10) SELECT count(*), count(DISTINCT word), max(word) FROM r
WITH RECURSIVE r(a, b) AS (SELECT k, k FROM numbers UNION ALL SELECT a + 1, a + 1 FROM r WHERE a < 4) SELECT b FROM r WHERE a > 2
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT 2 UNION ALL SELECT n * 3 FROM r WHERE n < 50) SELECT * FROM r
WITH RECURSIVE r(n) AS (SELECT k FROM numbers WHERE false UNION ALL SELECT n + 1 FROM r) SELECT * FROM r
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE false) SELECT * FROM r

-- Graphs
WITH RECURSIVE r AS (SELECT 1 AS id, 0 AS depth, '1' AS path UNION ALL SELECT k, depth + 1, path || '/' || k FROM numbers JOIN r ON k / 2 = id) SELECT * FROM r
WITH RECURSIVE r(id) AS (SELECT 1 UNION ALL SELECT b.k FROM numbers a, numbers b, r WHERE a.k = id AND b.k = a.k + 1) SELECT * FROM r
WITH RECURSIVE r(id, v) AS (SELECT 0, 0 UNION ALL SELECT id + 1, numbers.v FROM numbers RIGHT JOIN r ON k = id WHERE id < 9) SELECT * FROM r
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < (SELECT max(k) FROM numbers) AND n IN (SELECT k FROM numbers) AND NOT EXISTS (SELECT 1 FROM numbers WHERE v = n * 100)) SELECT * FROM r
WITH RECURSIVE edges(a, b) AS (VALUES (1, 2), (2, 3), (3, 1), (2, 4)), r(id, path) AS (SELECT 1, ARRAY[1] UNION ALL SELECT b, path || b FROM r JOIN edges ON a = id WHERE b <> ALL (path)) SELECT * FROM r
WITH RECURSIVE r(id) AS (SELECT 1 UNION SELECT b FROM r JOIN edges ON a = id), edges(a, b) AS (VALUES (1, 2), (2, 3), (3, 1), (2, NULL), (3, NULL), (7, 8)) SELECT * FROM r
WITH RECURSIVE r(n, label) AS (SELECT k % 2, 'start' FROM numbers UNION SELECT (n * 7 + step) % 30011, 'step ' || n % 3 FROM r, generate_series(1, 3) step) SELECT count(*), sum(n), min(label) FROM r

-- Uses
WITH RECURSIVE r AS (SELECT 1 AS n UNION SELECT 1), s AS (SELECT n FROM r) SELECT * FROM s
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 4) SELECT * FROM r a JOIN r b ON a.n < b.n
WITH RECURSIVE r(n) AS MATERIALIZED (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 4) SELECT * FROM r a FULL JOIN r b ON a.n = b.n + 2
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 4), s(n) AS (SELECT n FROM r UNION SELECT s.n + r.n FROM s, r WHERE s.n < 12) SELECT * FROM s
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 2 FROM r WHERE n < 6) SELECT k, (SELECT count(*) FROM r WHERE n < k) FROM numbers WHERE k IN (SELECT n FROM r)
WITH RECURSIVE r(k, n) AS (SELECT k, count(*) FROM numbers GROUP BY k UNION ALL SELECT k / 2, n FROM r WHERE k > 0) SELECT k, sum(n) FROM r GROUP BY k ORDER BY k DESC LIMIT 3
