SELECT count(*), count(k), sum(k), min(label), max(sold_at), avg(price), count(DISTINCT k) FROM nothing;
SELECT k, count(*) FROM nothing GROUP BY k;
SELECT sum(x_tiny), sum(x_int), sum(x_big), sum(x_wide), avg(x_int), sum(DISTINCT x_big) FROM facts;
SELECT x_double, x_real, count(*) FROM facts GROUP BY 1, 2 ORDER BY 1, 2 DESC;
SELECT label, count(DISTINCT k), count(DISTINCT note), sum(DISTINCT price), sum(price), count(*) FROM facts GROUP BY label;
SELECT upper(label) AS name, k % 3 AS remainder, count(*) FROM facts GROUP BY name, remainder ORDER BY name, remainder;
SELECT k + 1, (k + 1) * sum(n) FROM orders GROUP BY k + 1 HAVING count(*) > 2 ORDER BY max(id);
SELECT DISTINCT x_bytes, flag FROM facts ORDER BY x_bytes DESC, flag NULLS FIRST;
SELECT count(*) FROM (SELECT id FROM facts LIMIT 4321 OFFSET 1000) AS limited;
SELECT k FROM items UNION SELECT price FROM regions UNION ALL SELECT NULL ORDER BY 1 LIMIT 20 OFFSET 2;
-- Groups that are computed before they are copied.
SELECT flag, k, grouping(flag, k), count(*), count(DISTINCT label), avg(weight), stddev(weight) FROM facts GROUP BY CUBE (flag, k);
SELECT flag, count(*), sum(k) FROM facts WHERE n + 1 <> n + 1 GROUP BY ROLLUP (flag);
SELECT count(DISTINCT flag), sum(DISTINCT k), count(*), min(note), stddev(weight) FROM facts;
-- Outer joins whose unmatched rows only create groups, or do more.
SELECT r.label, count(f.id), sum(f.price * r.rate), max(f.note) FROM regions r LEFT JOIN facts f ON f.n = r.id GROUP BY 1;
SELECT r.label, count(r.id), sum(coalesce(f.k, 1)) FROM regions r LEFT JOIN facts f ON f.n = r.id GROUP BY 1;
-- Keys that get codes.
SELECT date_trunc('month', sold_at), x_big, upper(label), CASE WHEN k < 0 THEN 'low' WHEN k < 9 THEN '' WHEN k < 15 THEN 'low' END,
  count(*), sum(CASE WHEN flag THEN price WHEN k > 3 THEN 0 END) FROM facts GROUP BY 1, 2, 3, 4;
