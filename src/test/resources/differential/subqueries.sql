-- NOT IN with NULLs on either side, and with an empty list.
SELECT id FROM orders WHERE k NOT IN (SELECT k FROM regions UNION ALL SELECT NULL);
SELECT id FROM orders WHERE k NOT IN (SELECT k FROM regions WHERE k IS NOT NULL);
SELECT id FROM orders WHERE k NOT IN (SELECT k FROM nothing);
SELECT id, k IN (SELECT k FROM regions), k IN (SELECT k FROM nothing) FROM items;
SELECT o.id FROM orders o WHERE o.k NOT IN (SELECT i.k FROM items i WHERE i.label = o.label);

-- A null-safe correlation that is spelled as a disjunction.
SELECT o.id, (SELECT count(*) FROM items i WHERE i.k = o.k OR (i.k IS NULL AND o.k IS NULL)) FROM orders o;
SELECT o.id, (SELECT max(i.price) FROM items i WHERE (o.label IS NULL AND i.label IS NULL) OR o.label = i.label) FROM orders o;
SELECT o.id FROM orders o WHERE EXISTS (SELECT 1 FROM items i WHERE i.k = o.k OR (i.k IS NULL AND o.k IS NULL) GROUP BY i.flag HAVING count(*) > 1);
SELECT o.id, t.n FROM orders o, LATERAL (SELECT count(*) AS n FROM items i WHERE i.k = o.k OR (i.k IS NULL AND o.k IS NULL) GROUP BY i.flag) t;
SELECT p.id FROM profiles p WHERE EXISTS (SELECT 1 FROM orders o WHERE o.k = p.id OR (o.k IS NULL AND p.id IS NULL)) AND p.id IN (1, 2, 3, 4, 5);

-- Groups by the key of a lookup table, which share one of its rows.
SELECT o.k, max(p.label), count(*), sum(o.id % 7 * p.id) FROM orders o JOIN profiles p ON p.id = o.k WHERE p.label <> 'a' GROUP BY 1;
SELECT o.k, count(p.id), max(p.label), count(*) FROM orders o LEFT JOIN profiles p ON p.id = o.k AND p.label > o.label GROUP BY 1;
SELECT p.id, o.flag, count(p.label) FROM orders o LEFT JOIN profiles p ON p.id = o.k AND p.label IS NULL GROUP BY ROLLUP (1, 2);
SELECT o.id, p.label, count(*) OVER (PARTITION BY o.k) FROM orders o JOIN profiles p ON p.id = o.k WHERE p.label IS NOT NULL;
SELECT o.k % 5, max(p.label), min(q.label) FROM orders o JOIN profiles p ON p.id = o.k % 5 LEFT JOIN profiles q ON q.id = p.id + 1 GROUP BY 1;

-- A correlated count is 0, not NULL, without a match.
SELECT o.id, (SELECT count(*) + 1 FROM regions r WHERE r.k = o.k) FROM orders o;
SELECT o.id FROM orders o WHERE (SELECT count(*) FROM regions r WHERE r.k = o.k) = 0;
SELECT i.id, (SELECT max(r.price) FROM regions r WHERE r.n < i.n) FROM items i;
SELECT i.id, (SELECT r.label FROM regions r WHERE r.id = i.k) FROM items i;
SELECT id, (SELECT k FROM nothing), (SELECT k FROM singleton) FROM regions;

SELECT r.id FROM regions r WHERE EXISTS (
  SELECT 1 FROM items i WHERE i.k = r.k AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.n = i.n AND o.flag));
SELECT k, sum(price) FROM orders GROUP BY k HAVING sum(price) > (SELECT min(price) FROM regions);
WITH totals AS (SELECT k, sum(price) AS total FROM orders GROUP BY k)
SELECT * FROM totals WHERE total = (SELECT max(total) FROM totals);

-- error: INVALID_VALUE
SELECT (SELECT id FROM regions) FROM singleton;

-- The references to a WITH query agree.
WITH some_rows AS (SELECT id, k FROM facts ORDER BY flag LIMIT 40)
SELECT count(*) FROM some_rows a JOIN some_rows b ON a.id = b.id WHERE a.id IN (SELECT id FROM some_rows);

-- NOT IN over a filtered lookup table needs a row that passes the filter only for NULL.
SELECT id, k IN (SELECT id FROM profiles WHERE id > 1) FROM orders WHERE n NOT IN (SELECT id FROM profiles WHERE id > 1) OR flag;
SELECT id FROM orders WHERE k NOT IN (SELECT id FROM profiles WHERE id > 1);
SELECT id FROM orders WHERE k IS NOT NULL AND k NOT IN (SELECT id FROM profiles WHERE flag);
-- error: UNSUPPORTED
SELECT id FROM orders WHERE nullif(id, id) NOT IN (SELECT id FROM profiles WHERE id < -1000);

-- An existence test with one inequality compares with the extremes of each key.
SELECT a.id FROM orders a WHERE NOT EXISTS (SELECT 1 FROM facts b WHERE b.k = a.k AND b.sold_on < a.sold_on);
SELECT a.id, EXISTS (SELECT 1 FROM orders b WHERE b.k = a.k AND a.label <> b.label) FROM items a;
SELECT a.id, EXISTS (SELECT 1 FROM orders b WHERE b.flag = a.flag AND a.weight >= b.weight AND a.k > 3) FROM items a;
SELECT id, price > ALL (SELECT price FROM regions), k <= ANY (SELECT k FROM nothing), label <> ANY (SELECT label FROM items) FROM orders;
SELECT id, k >= ALL (SELECT k - 3 FROM items), k * 1.5 > ALL (SELECT k FROM items WHERE k IS NOT NULL), k < ALL (SELECT k + 1 FROM nothing) FROM orders;
SELECT id, k * 1.5 > ALL (SELECT k FROM orders o WHERE o.flag = r.flag), k NOT IN (SELECT k FROM orders o WHERE o.flag = r.flag), k = ALL (SELECT k * 0 FROM orders) FROM regions r;

-- A build side is reduced to the keys of a filtered table of the probe side.
SELECT r.id, (SELECT count(*) FROM facts f WHERE f.k = r.k) FROM regions r WHERE r.id = 3;
SELECT o.id FROM orders o JOIN regions r ON r.k = o.k WHERE r.id = 2 AND o.price < (SELECT max(price) FROM facts f WHERE f.k = o.k);
SELECT o.id, r.id, (SELECT max(f.id) FROM facts f WHERE f.k = o.k) FROM orders o LEFT JOIN regions r ON r.k = o.k AND r.id = 2;
SELECT a.id FROM facts a WHERE a.id < 4 AND NOT EXISTS (SELECT 1 FROM facts b WHERE b.n = a.n AND b.id > a.id AND b.k < a.k);
SELECT r.id, t.* FROM (SELECT k, n, sum(price) FROM facts GROUP BY k, n) t JOIN regions r ON r.k = t.k WHERE r.id = 2;
SELECT t.*, r.id FROM (SELECT k, count(*) FROM facts GROUP BY k) t LEFT JOIN regions r ON r.k = t.k AND r.id = 2;
-- A NUMERIC operand that depends only on the subquery's row is computed once for each such row.
SELECT count(*), sum(f.id) FROM facts f WHERE f.price > (SELECT 1.5 * avg(o.price) + 0.000001 FROM facts o WHERE o.k = f.k);
SELECT f.id FROM facts f WHERE (SELECT avg(o.n) - 0.000001 FROM orders o WHERE o.k = f.k) >= f.n AND f.id % 7 = 0;
