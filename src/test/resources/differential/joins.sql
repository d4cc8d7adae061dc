-- Every column of every type survives a scan, each side of a join and a lookup.
SELECT * FROM facts;
SELECT * FROM regions r LEFT JOIN items i ON r.k = i.k;
SELECT * FROM regions r RIGHT JOIN orders o ON r.label = o.label AND r.flag = o.flag;
SELECT * FROM orders o LEFT JOIN profiles p ON p.id = o.k;
SELECT label, l.note, i.id FROM labels l JOIN items i USING (label);

-- An empty side.
SELECT count(*), count(e.id) FROM orders o LEFT JOIN nothing e ON o.k = e.k;
SELECT count(*), count(e.id) FROM nothing e RIGHT JOIN orders o ON o.k = e.k;
SELECT count(*) FROM orders CROSS JOIN nothing;

-- The unmatched rows of a preserved build side appear once for the cluster.
SELECT r.id, count(f.id) FROM regions r LEFT JOIN facts f ON f.k = r.id AND f.price > r.price GROUP BY r.id ORDER BY r.id;

-- A condition on the preserved side belongs to the join; one in WHERE does not.
SELECT o.id, r.id FROM orders o LEFT JOIN regions r ON o.k = r.k AND o.flag;
SELECT o.id, r.id FROM orders o LEFT JOIN regions r ON o.k = r.k WHERE r.flag IS NOT FALSE;
SELECT o.id, p.id FROM orders o LEFT JOIN profiles p ON o.k = p.id AND p.price > 0 WHERE p.id IS NULL;

-- Expressions of the NULL-supplying side are NULL for unmatched rows.
SELECT o.id, d.one, d.name FROM orders o
LEFT JOIN (SELECT id, 1 AS one, COALESCE(label, 'none') AS name FROM regions) d ON d.id = o.k;

-- Keys of different types and scales.
SELECT a.id, b.id FROM items a JOIN items b ON a.price = b.rate;
SELECT a.id, b.id FROM items a JOIN items b ON a.x_wide = b.x_tiny;
SELECT a.id, b.id FROM items a JOIN items b ON a.x_double = b.x_double;
SELECT a.id, b.id FROM items a JOIN items b ON a.sold_on = b.sold_at;
SELECT o.id, p.label FROM orders o JOIN profiles p ON p.id = o.rate;

-- A lookup that is keyed by another lookup, and one below an aggregation.
SELECT o.id, l.note FROM orders o JOIN profiles p ON p.id = o.k LEFT JOIN labels l ON l.label = p.label;
SELECT p.label, f.k, count(*), sum(f.price) FROM profiles p, facts f WHERE f.k = p.id GROUP BY p.label, f.k;

-- error: UNSUPPORTED
SELECT count(*) FROM profiles;
-- Joins that are partitioned if planner.partitioned_join_rows is 0.
SELECT a.k, b.n, count(*), max(a.label), min(b.label), sum(b.total) FROM orders a
FULL JOIN (SELECT n, label, sum(price) AS total FROM facts GROUP BY 1, 2) b ON b.n = a.k AND a.price < b.total GROUP BY 1, 2;
SELECT a.label, count(*), count(b.k), sum(b.weight) FROM orders a
LEFT JOIN (SELECT DISTINCT label, k, n, weight FROM facts) b ON b.label IS NOT DISTINCT FROM a.label AND b.k = a.k AND b.n = a.k GROUP BY 1;
SELECT a.x_double, count(*) FROM orders a JOIN (SELECT DISTINCT x_double, rate FROM orders) b ON b.x_double = a.x_double GROUP BY 1;
SELECT id, EXISTS (SELECT 1 FROM facts f WHERE f.n = o.k AND f.sold_on > o.sold_on) FROM orders o
WHERE NOT EXISTS (SELECT 1 FROM facts f WHERE f.note = o.note AND f.k = o.k) ORDER BY id LIMIT 200;

-- An equality or two NULLs is a join key.
SELECT a.id, b.id FROM items a JOIN regions b ON a.k = b.k OR (a.k IS NULL AND b.k IS NULL);
SELECT a.id, b.id FROM items a FULL JOIN regions b ON (b.n IS NULL AND a.x_tiny IS NULL) OR a.x_tiny = b.n;
SELECT a.id, b.id FROM items a LEFT JOIN regions b ON (a.label = b.label OR (a.label IS NULL AND b.label IS NULL)) AND (a.price = b.k OR (a.price IS NULL AND b.k IS NULL));
SELECT id, EXISTS (SELECT 1 FROM regions b WHERE a.k = b.k OR (a.k IS NULL AND b.k IS NULL)) FROM items a;
SELECT a.id, b.id FROM items a JOIN regions b ON a.k = b.k OR (a.k IS NULL AND b.n IS NULL);
-- Bounds are transferred across an offset.
SELECT a.id, b.id FROM items a JOIN items b ON b.sold_on = a.sold_on - 1 WHERE a.sold_on BETWEEN '2024-02-29' AND '2024-03-01';
SELECT a.id, b.id FROM items a LEFT JOIN items b ON a.sold_on = b.sold_on + INTERVAL '1 month' WHERE a.sold_on = '2024-02-29';
SELECT a.id, b.id FROM items a JOIN items b ON a.sold_on - INTERVAL '1 year' = b.sold_on + 1 WHERE b.sold_on < '2024-01-01';
SELECT a.id, b.id FROM items a JOIN regions b ON a.k + 2 = b.k - 1 WHERE a.k > 3 AND b.k <= 12;
