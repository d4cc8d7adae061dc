-- Anti joins that mark the rows of a dimension, and inputs that are reduced by the joins of the other side.
SELECT id, label FROM items i WHERE n > 0 AND NOT EXISTS (SELECT 1 FROM bulk b WHERE b.k = i.id AND b.flag);
SELECT i.id, r.label FROM items i JOIN regions r ON r.id = i.k WHERE NOT EXISTS (SELECT 1 FROM bulk b WHERE b.n = i.id);
SELECT count(*), sum(a.id) FROM bulk a JOIN items i ON i.id = a.k JOIN regions r ON r.id = i.k
WHERE r.id = 1 AND EXISTS (SELECT 1 FROM bulk b WHERE b.id = a.id AND b.price <> i.price);
SELECT id / 2, count(DISTINCT k) FROM bulk GROUP BY 1 ORDER BY 2, 1 LIMIT 100;
-- Semi joins that mark the rows of a dimension.
SELECT id, label FROM items i WHERE n > 0 AND EXISTS (SELECT 1 FROM bulk b WHERE b.k = i.id AND b.flag);
SELECT id FROM items WHERE id IN (SELECT k FROM bulk) AND NOT EXISTS (SELECT 1 FROM bulk b WHERE b.n = items.id);
-- DISTINCT aggregates that are computed separately.
SELECT flag, count(DISTINCT id), sum(DISTINCT id + n), count(*), avg(weight), max(label) FROM bulk GROUP BY flag;
SELECT count(DISTINCT id), sum(price), count(*), stddev(weight) FROM bulk;
SELECT count(DISTINCT id), count(DISTINCT n), count(*) FROM bulk WHERE weight > 0.1 AND weight <> 1 AND k <> 1 AND k = 1;
SELECT k, count(DISTINCT k), count(DISTINCT id), count(*) FROM bulk GROUP BY k;
SELECT count(id), sum(total), count(*) FROM (SELECT id, sum(price) AS total FROM bulk GROUP BY id) t;
SELECT count(id), count(k), sum(total) FROM (SELECT id, k, sum(price) AS total FROM bulk GROUP BY GROUPING SETS (id, k)) t;
-- Scans that the bounds of a subquery or of a dimension narrow.
SELECT count(*), sum(price) FROM bulk WHERE id > (SELECT max(id) - 5000 FROM bulk);
SELECT count(*), sum(price) FROM bulk WHERE (SELECT min(id) FROM bulk) + 10 >= id;
SELECT count(*) FROM bulk WHERE id < coalesce((SELECT max(id) FROM nothing), 70000);
SELECT count(*) FROM bulk WHERE id < (SELECT max(id) FROM nothing);
SELECT count(*) FROM bulk b, (SELECT DISTINCT k * 1000 AS bound FROM regions) r WHERE b.id < r.bound;
SELECT count(*), count(r.k) FROM bulk b LEFT JOIN (SELECT DISTINCT k FROM regions) r ON r.k = b.id;
SELECT count(*) FROM bulk WHERE id NOT IN (SELECT id + 1 FROM regions);
SELECT b.id, o.label FROM bulk b JOIN orders o ON o.id = b.id WHERE o.flag;
-- Keys that are computed for each group.
SELECT CAST(sold_on AS VARCHAR), CASE WHEN flag THEN 'a' END, count(*), avg(weight), sum(k + 1), stddev(weight) FROM bulk GROUP BY 1, 2;
SELECT k % 3, sum(k % 3), max(note) FROM bulk GROUP BY 1;
