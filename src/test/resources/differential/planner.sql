-- Spellings.
SELECT id, k / 2::float8, -k::int8, '2024-03-01'::date - sold_on, price::text, 'k' || k + 1, k + 1 || 'k' FROM items WHERE sold_on >= '2024-01-01'::date;
SELECT id AS date, k AS value, n AS year, label AS count FROM regions ORDER BY date;
SELECT id FROM orders WHERE price != '12.5' AND k <= '7' AND sold_at > '2024-02-29' AND flag = 'true';
SELECT id FROM orders WHERE k = 2.5 OR k > 18.5 OR x_tiny = 300 OR price IN (5, 10.005, NULL) OR x_int < -3000000000;
SELECT id, substring(note FROM 2 FOR 3), substring(note FOR 2), trim(BOTH 'a' FROM note), trim(LEADING FROM note), position('b' IN note) FROM items;
SELECT id, concat(label, k, NULL), concat_ws('--', label, k, note), label ILIKE 'a%' FROM items;
SELECT id, sold_on + INTERVAL '1 month 2 days', sold_at - INTERVAL '3' MONTH, sold_on + k * INTERVAL '1 day', sold_on - 3, sold_at + INTERVAL '1 day 02:30:00' FROM items;
SELECT id FROM items WHERE (k, flag) IN ((1, TRUE), (2, FALSE)) OR (k, id) > (17, 20) AND k IS NOT NULL;
SELECT * FROM (VALUES (1, 'a'), (2.5, NULL), (NULL, 'longer')) v (number, text) ORDER BY number DESC;
SELECT NULL UNION ALL SELECT NULL UNION ALL SELECT 1 UNION ALL SELECT price FROM regions;

-- Comparisons of truncated times become ranges.
SELECT id, sold_at::date = '2024-02-29', sold_at::date <> '2024-12-31', sold_at::date <= '2024-02-29', sold_at::date > '1969-12-31' FROM orders;
SELECT id, sold_on < TIMESTAMP '2024-02-29 12:00:00', sold_on = TIMESTAMP '2024-02-29 12:00:00', sold_on >= TIMESTAMP '2024-02-29 00:00:00' FROM orders;
SELECT id, date_trunc('month', sold_at) = DATE '2024-02-01', date_trunc('week', sold_on) > '2024-02-27', date_trunc('quarter', sold_at) <= '2024-10-01' FROM orders;
SELECT id, extract(year FROM sold_on) = 2024, extract(year FROM x_time) < 1970, extract(year FROM sold_at) IN (1969, 2025) FROM orders;
SELECT id, x_date < TIMESTAMP '9999-12-31 12:00:00', x_time::date <= '9999-12-31', date_trunc('week', x_time) >= '0001-01-01' FROM items;

-- An input column hides an alias in GROUP BY and in expressions; an alias hides it as an item of ORDER BY.
SELECT k / 5 AS k, count(*) FROM orders GROUP BY k;
SELECT -id AS id FROM regions ORDER BY id;
SELECT k, sum(price) AS price FROM orders GROUP BY k HAVING sum(price) > 0 ORDER BY sum(price), k;
SELECT k + 1 AS next, count(*) AS total FROM orders GROUP BY next HAVING total > 9;
SELECT r.*, count(*) FROM (SELECT k, flag FROM orders) r GROUP BY 1, 2;

-- USING and NATURAL.
SELECT * FROM (SELECT k, id AS a FROM items) x JOIN (SELECT id AS b, k FROM regions) y USING (k) WHERE k > 2;
SELECT k, count(*) FROM regions FULL JOIN items USING (k) FULL JOIN singleton USING (k) GROUP BY k ORDER BY k;
SELECT * FROM (SELECT k, flag, id FROM regions) x NATURAL RIGHT JOIN (SELECT flag, k, n FROM items) y;

-- Outer joins that preserve the smaller side, also where a side cannot be evaluated twice.
SELECT r.id, count(f.id) FROM regions r LEFT JOIN facts f ON f.k = r.k AND f.n > 110 AND r.flag WHERE r.id > -9 GROUP BY r.id;
SELECT a.id, b.id FROM (SELECT id, k FROM orders ORDER BY id LIMIT 9) a FULL JOIN (SELECT id, k FROM items ORDER BY id DESC LIMIT 7) b ON a.k = b.k;
SELECT * FROM (SELECT k, sum(weight) FROM orders GROUP BY k) a FULL JOIN (SELECT n, sum(weight) FROM items GROUP BY n) b ON a.k = b.n;
SELECT r.id, i.one, i.fallback FROM regions r LEFT JOIN (SELECT id, 1 AS one, coalesce(k, 0) AS fallback FROM singleton) i ON i.id = r.id;
SELECT r.id, i.id FROM regions r FULL JOIN items i ON r.k = i.k WHERE r.id IS NOT NULL OR i.flag;
SELECT r.id, i.id FROM regions r FULL JOIN items i ON r.k = i.k WHERE i.n > 0;
SELECT r.id, i.id FROM regions r LEFT JOIN items i ON FALSE;
SELECT r.id, i.id FROM regions r LEFT JOIN items i ON r.k = i.k AND EXISTS (SELECT 1 FROM orders o WHERE o.n = i.n) AND r.n IN (SELECT n FROM items);

-- Keys of different types, and null-safe keys.
SELECT o.id, i.id FROM orders o JOIN items i ON o.price = i.n;
SELECT o.id, i.id FROM orders o JOIN items i ON o.x_wide = i.k;
SELECT o.id, i.id FROM orders o JOIN items i ON o.x_big = i.rate;
SELECT r.id, i.id FROM regions r JOIN items i ON r.label IS NOT DISTINCT FROM i.label AND r.price IS NOT DISTINCT FROM i.n;
SELECT r.id, i.id FROM regions r JOIN items i ON r.x_bytes IS NOT DISTINCT FROM i.x_bytes AND r.sold_on IS NOT DISTINCT FROM i.sold_at;
SELECT o.id, i.id FROM orders o JOIN items i ON o.k = i.id AND o.n = i.id;
SELECT count(*) FROM orders o, items i WHERE (o.k = i.k AND o.n > 0 AND i.flag) OR (o.k = i.k AND o.n < -50 AND NOT i.flag);

-- Late materialization. The first statement makes the key known to be unique.
SELECT count(*) FROM facts f JOIN items i ON f.k = i.id;
SELECT i.id, i.note, sum(f.price) AS total FROM facts f JOIN items i ON f.k = i.id WHERE i.n > 0 GROUP BY i.id, i.note ORDER BY total, i.id LIMIT 5;
SELECT f.n, i.note, count(*) FROM facts f LEFT JOIN items i ON f.n = i.id AND i.flag GROUP BY f.n, i.note;
SELECT f.n, i.id, i.note, count(*) FROM facts f JOIN items i ON f.n = i.id AND f.k < i.k GROUP BY f.n, i.id, i.note HAVING max(i.price) > 0;
SELECT f.id, i.id, upper(i.label), j.note, p.note FROM facts f JOIN items i ON f.n = i.id LEFT JOIN items j ON j.id = i.k LEFT JOIN profiles p ON p.id = j.k
ORDER BY i.price, f.id LIMIT 20 OFFSET 3;

-- Lookup tables.
SELECT id, note FROM profiles WHERE id IN (1, 2, 2, 999, NULL) OR id = 3;
SELECT label, k FROM labels WHERE label IN (SELECT label FROM items);
SELECT a.id, b.note FROM profiles a JOIN profiles b ON b.id = a.k WHERE a.id IN (1, 2, 3, 4, 5);
WITH p AS (SELECT id AS key, coalesce(label, '?') AS name FROM profiles WHERE n > 0) SELECT o.id, name FROM p RIGHT JOIN orders o ON key = o.n;
SELECT id, n IN (SELECT id FROM profiles), EXISTS (SELECT 1 FROM profiles p WHERE p.id = o.n AND p.k > o.k) FROM orders o;
SELECT id FROM orders o WHERE n NOT IN (SELECT id FROM profiles) AND k IN (SELECT DISTINCT id FROM profiles WHERE flag);
SELECT id, (SELECT coalesce(p.k, -1) + o.k FROM profiles p WHERE p.id = o.n), (SELECT count(*) FROM regions) FROM orders o;
SELECT o.id, p.note FROM orders o JOIN profiles p ON p.id = o.price;
SELECT f.n, p.label, count(*), avg(f.price) FROM facts f LEFT JOIN profiles p ON p.id = f.n GROUP BY f.n, p.label;
SELECT p.id, upper(p.label), f.flag, sum(f.k), count(DISTINCT f.k) FROM facts f JOIN profiles p ON p.id = f.n AND p.k > f.k GROUP BY 1, 2, 3;
SELECT f.n, min(f.price), count(*) FROM facts f JOIN profiles p ON p.id = f.n WHERE p.price > f.rate GROUP BY f.n;

-- Correlation.
SELECT r.id, (SELECT i.id FROM items i WHERE i.flag = r.flag ORDER BY i.price DESC, i.id LIMIT 1) FROM regions r;
SELECT r.id, (SELECT i.price FROM items i WHERE i.k < r.k ORDER BY i.price NULLS FIRST LIMIT 1) FROM regions r;
SELECT r.id, (SELECT count(*) FROM items i WHERE i.k = r.k HAVING count(*) > 2), (SELECT sum(i.n * r.k) + r.id FROM items i) FROM regions r;
SELECT r.id, (SELECT count(*) FROM items i WHERE i.k = r.k OR r.k IS NULL), (SELECT count(DISTINCT i.label) FROM items i WHERE i.flag = r.flag) FROM regions r;
SELECT r.id, (SELECT r.k + 1), (SELECT r.k WHERE r.flag), (SELECT count(*) FROM items i WHERE i.k = r.k GROUP BY i.k) FROM regions r;
SELECT r.id, (SELECT i.k FROM items i WHERE i.id = r.id AND i.id <> 0) FROM regions r;
SELECT r.id, (SELECT count(*) FROM (SELECT k FROM items WHERE n > r.n UNION SELECT r.k) u) FROM regions r;
SELECT r.id, (SELECT count(i.id) FROM singleton s LEFT JOIN items i ON i.k = r.k) FROM regions r;
SELECT r.id, r.k IN (SELECT max(k) FROM items i WHERE i.label = r.label), EXISTS (SELECT count(*) FROM nothing WHERE k = r.k) FROM regions r;
SELECT r.id FROM regions r WHERE EXISTS (SELECT 1 FROM items i WHERE i.k = r.k GROUP BY i.flag HAVING count(*) > r.id LIMIT 1);
SELECT r.id FROM regions r WHERE EXISTS (SELECT 1 FROM items i WHERE i.n > (SELECT avg(o.n) FROM orders o WHERE o.k = r.k AND o.flag = i.flag) + 100);
SELECT k, (SELECT count(*) FROM items i WHERE i.k = o.k) FROM orders o GROUP BY k HAVING count(*) > (SELECT count(*) FROM items i WHERE i.k > o.k);
SELECT id, k > ALL (SELECT k FROM regions), k <= ANY (SELECT k FROM regions r WHERE r.flag = i.flag), k <> ALL (SELECT k FROM nothing) FROM items i;
SELECT id, 5 IN (SELECT k FROM regions), NULL IN (SELECT k FROM regions), price NOT IN (SELECT n FROM regions) FROM items;
SELECT a.id, (SELECT count(*) FROM items i WHERE i.n < a.n) FROM (SELECT * FROM orders ORDER BY id LIMIT 5) a;
SELECT r.id, i.id FROM regions r JOIN items i ON i.id = (SELECT max(j.id) FROM items j WHERE j.k = r.k);

-- Aggregates.
SELECT sum(n * k) FILTER (WHERE k <> 0), count(*) FILTER (WHERE flag), count(DISTINCT k) FILTER (WHERE n > 0), bool_and(flag), bool_or(flag) FROM orders;
SELECT flag, count(*), count(DISTINCT flag), sum(DISTINCT k), avg(DISTINCT n), count(flag), min(label) FROM orders GROUP BY flag;
SELECT flag, k, grouping(flag, k), count(*), sum(k), count(DISTINCT n) FROM items GROUP BY CUBE (flag, k);
SELECT k, count(*), sum(n), count(DISTINCT n), count(DISTINCT k) FROM nothing GROUP BY ROLLUP (k);
SELECT flag, count(*) FROM items GROUP BY GROUPING SETS ((flag), (), (flag));
SELECT flag, round(stddev(price), 6), round(var_pop(k), 6), round(variance(weight), 6) FROM orders GROUP BY flag;
SELECT count(*), 1 FROM (SELECT 1 FROM orders LIMIT 7) x HAVING count(*) > 0;
SELECT count(*) FROM (SELECT DISTINCT 1 FROM orders) x, (SELECT max(k) FROM nothing) y;

-- Set operations and order.
SELECT k, flag FROM orders INTERSECT SELECT k, flag FROM items EXCEPT SELECT k, flag FROM regions;
(SELECT id FROM orders ORDER BY id DESC LIMIT 3) UNION ALL (SELECT id FROM items ORDER BY id LIMIT 2) ORDER BY 1 OFFSET 1;
SELECT id, id, k FROM facts UNION ALL SELECT id, id, k FROM facts ORDER BY 1 DESC;
SELECT id FROM (SELECT id FROM orders ORDER BY price, id) x LIMIT 5;
SELECT * FROM regions LIMIT 0;

-- Guards.
SELECT id, CASE WHEN k <> 0 THEN 100 / k END, CASE WHEN id > 1000 THEN 1 / 0 ELSE 0 END FROM items;
SELECT id FROM (SELECT id, 100 / k AS ratio FROM items WHERE k <> 0) x WHERE ratio > 10;

-- A lookup table that is joined to another table before the join that supplies its keys.
SELECT o.id, r.id FROM profiles p LEFT JOIN regions r ON r.k = p.k JOIN orders o ON o.n = p.id;
SELECT o.id, l.note FROM profiles p LEFT JOIN labels l ON l.label = p.label, orders o WHERE o.n = p.id AND p.k NOT IN (SELECT id FROM singleton);
SELECT id, k IN (SELECT p.k FROM profiles p WHERE p.id = o.n) FROM orders o ORDER BY id LIMIT 150;
SELECT id FROM orders o WHERE k NOT IN (SELECT p.k FROM profiles p WHERE p.id = o.n) ORDER BY id OFFSET 3 ROWS;
SELECT p.id, o.id FROM profiles p LEFT JOIN orders o ON o.k = p.id WHERE p.id IN (1, 2, 22);

-- Join keys that fold to constants.
SELECT o.id, p.note FROM (SELECT id, 5 AS key FROM orders) o JOIN profiles p ON p.id = o.key;
SELECT o.id, p.note FROM (SELECT id, CAST(NULL AS BIGINT) AS key FROM items) o LEFT JOIN profiles p ON p.id = o.key;
SELECT count(*) FROM (SELECT id, CAST(NULL AS BIGINT) AS key FROM items) o JOIN profiles p ON p.id = o.key;
SELECT o.id FROM items o LEFT JOIN profiles p ON p.id = o.k AND p.n > NULL WHERE p.flag;
SELECT r.id, f.id FROM regions r LEFT JOIN facts f ON f.id = r.id AND r.k = 5 AND r.price = 7 AND r.sold_on = '2024-02-29';
SELECT r.id, i.id FROM regions r FULL JOIN items i ON i.k = 2.5 AND r.k = 300 AND r.x_tiny = 1000;
SELECT id, 2.5 IN (SELECT k FROM regions), 5 NOT IN (SELECT id FROM profiles), '3' IN (SELECT id FROM regions) FROM items;
