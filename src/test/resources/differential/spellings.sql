-- Spellings of analysts and BI tools.
SELECT "Orders"."ID" AS "Order Id" FROM orders AS "Orders" WHERE (0 = 1) OR "Orders"."K" = 3 ORDER BY "Order Id";
SELECT count(*) FROM ((orders o INNER JOIN regions r ON ((o.k = r.k)))) LEFT JOIN (items i JOIN singleton s ON TRUE) ON i.k = o.k;
SELECT k, count(*) AS total FROM orders GROUP BY k ORDER BY -total, k;
SELECT id FROM regions ORDER BY 1 LIMIT ALL OFFSET 5;
SELECT id FROM regions ORDER BY 1 OFFSET 5 ROWS FETCH NEXT ROW ONLY;
SELECT count(*) FROM orders WHERE sold_on > current_date - 300000 AND sold_at < now() + INTERVAL '500 years';
SELECT id, sold_at - sold_on::timestamp > INTERVAL '12 hours', extract(day FROM sold_at - TIMESTAMP '2024-01-01') FROM items;
SELECT id, extract(epoch FROM sold_at), make_date(2024, 2, 1 + id::int % 28) FROM regions WHERE id >= 0;
SELECT id, k ^ 2, 2 * -k ^ 2, label ~~ 'a%', label ~ '^a.*$', k = ANY (ARRAY[1, 2, 3]) FROM items;
SELECT id FROM orders WHERE (k > 3) IS TRUE AND flag IS NOT FALSE AND id IN (VALUES (1), (2), (40));
SELECT p.label, count(*) FROM profiles p RIGHT JOIN orders o ON p.id = o.k GROUP BY 1;
SELECT p.id, count(o.id) FROM profiles p LEFT JOIN orders o ON p.id = o.k WHERE p.id IN (1, 2, 3) GROUP BY 1;
-- A comma binds less tightly than JOIN.
SELECT count(*), count(a.id) FROM regions a, regions b RIGHT JOIN items i ON b.id = i.id;
SELECT count(*), count(a.id) FROM regions a, regions b JOIN regions c ON c.id = b.k FULL JOIN items i ON b.id = i.id;
SELECT count(*) FROM regions a, (SELECT id FROM regions) b NATURAL JOIN (SELECT id, k FROM items) i;
SELECT * FROM (VALUES (1), (2)) v(x), (SELECT id, k FROM regions) r JOIN (SELECT id FROM items) i USING (id);
-- Repeated grouping sets.
SELECT k, flag, grouping(flag), count(*) FROM orders GROUP BY k, ROLLUP (k, flag);
SELECT k, flag, count(*) FROM orders GROUP BY CUBE ((k, flag), k);
SELECT grouping(k, flag), count(*) FROM orders WHERE FALSE GROUP BY GROUPING SETS (ROLLUP (k), ROLLUP (flag));
