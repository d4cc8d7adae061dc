-- Sorts and aggregations whose state exceeds a small memory limit.
SELECT id, note, x_wide FROM bulk ORDER BY note DESC, x_wide, id LIMIT 1000 OFFSET 280000;
SELECT id, label FROM bulk ORDER BY price, sold_at DESC, id;
SELECT count(*), sum(total), min(last_note), sum(row_count * key)
FROM (SELECT id / 2 AS key, label, sum(x_wide) AS total, max(note) AS last_note, count(*) AS row_count
      FROM bulk GROUP BY 1, 2) AS grouped;
SELECT k, count(DISTINCT note || id), count(DISTINCT id), sum(price) FROM bulk GROUP BY k;
SELECT count(*) FROM (SELECT note, n, price FROM bulk UNION SELECT note, n, price FROM facts) AS merged;
SELECT b.id, p.label, sum(b.price) AS total FROM bulk b JOIN profiles p ON p.id = b.k
GROUP BY b.id, p.label ORDER BY total DESC, b.id LIMIT 5000;
-- A partitioned join.
SELECT a.flag, count(*), count(b.id), sum(b.total), max(a.note) FROM bulk a
FULL JOIN (SELECT id + 1000 AS id, sum(k) AS total FROM bulk GROUP BY 1) b ON b.id = a.id GROUP BY 1;
-- Partitions of a window that exceed the memory.
SELECT sum(position * id), sum(remaining), max(previous || id), count(previous)
FROM (SELECT id, row_number() OVER w AS position, lag(note || id, 70000) OVER w AS previous,
             sum(price) OVER (w ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS remaining
      FROM bulk WINDOW w AS (ORDER BY n, id)) AS windows;
SELECT flag, median(id * n), max_by(id, id % 1000 * 1000000 + id) FROM bulk GROUP BY flag;
