-- Ranking
SELECT id, row_number() OVER (PARTITION BY k ORDER BY price DESC, id), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w,
       cume_dist() OVER w, ntile(4) OVER (PARTITION BY k ORDER BY price DESC, id)
FROM orders WINDOW w AS (PARTITION BY k ORDER BY price DESC);
SELECT id, rank() OVER (ORDER BY x_double NULLS FIRST), dense_rank() OVER (PARTITION BY x_real, flag ORDER BY x_wide DESC, label),
       count(*) OVER (PARTITION BY x_bytes), count(*) OVER () FROM orders;
SELECT row_number() OVER (), sum(k) OVER (PARTITION BY k) FROM nothing;
-- Values
SELECT id, lag(note) OVER w, lead(x_wide, 2) OVER w, lag(k, 3, n) OVER w, lag(price, -1) OVER w, first_value(label) OVER w,
       last_value(sold_at) OVER (w ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING), nth_value(note, 3) OVER w,
       last_value(nullif(k % 3, 0) IGNORE NULLS) OVER w, lead(nullif(k % 3, 0) IGNORE NULLS) OVER w
FROM orders WINDOW w AS (PARTITION BY label ORDER BY id);
-- Frames
SELECT id, sum(price) OVER w, avg(weight) OVER w, min(note) OVER w, max(x_double) OVER w, count(n) OVER w, count(*) OVER w,
       sum(x_wide) FILTER (WHERE flag) OVER w, stddev(weight) OVER w, var_pop(k) OVER w, bool_or(flag) OVER w
FROM orders WINDOW w AS (PARTITION BY flag ORDER BY id ROWS BETWEEN 5 PRECEDING AND 2 FOLLOWING);
SELECT id, sum(k) OVER (w RANGE BETWEEN 10 PRECEDING AND 3 PRECEDING), max(label) OVER (w RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING),
       count(*) OVER (ORDER BY weight DESC RANGE BETWEEN 1.5 PRECEDING AND 0.25 FOLLOWING),
       sum(n) OVER (ORDER BY sold_on RANGE BETWEEN INTERVAL '2 days' PRECEDING AND CURRENT ROW)
FROM orders WINDOW w AS (PARTITION BY flag ORDER BY n + k);
-- Windows of groups, joins and subqueries
SELECT flag, k, sum(sum(price)) OVER (PARTITION BY flag ORDER BY k), rank() OVER (PARTITION BY grouping(flag, k) ORDER BY count(*) DESC)
FROM orders GROUP BY ROLLUP (flag, k);
SELECT id FROM items ORDER BY rank() OVER (PARTITION BY k ORDER BY n), id LIMIT 20;
SELECT id, (SELECT max(r) FROM (SELECT rank() OVER (ORDER BY i.n * regions.id) AS r FROM items i WHERE i.k < regions.k) AS ranked) FROM regions;
SELECT * FROM (SELECT id, k, n, sum(id) OVER (PARTITION BY k) AS total FROM orders) AS totals WHERE k > 5 AND n > 0;
WITH numbered AS (SELECT id, row_number() OVER (PARTITION BY flag) AS position FROM orders)
SELECT count(*) FROM numbered a JOIN numbered b USING (id, position);
SELECT sum(id * a), sum(id * b), count(DISTINCT c), max(d), sum(id * e)
FROM (SELECT id, sum(n) OVER (PARTITION BY flag) AS a, count(*) OVER () AS b, max(note) OVER (PARTITION BY k > 3) AS c,
             stddev(weight) OVER () AS d, rank() OVER (PARTITION BY k ORDER BY n) AS e FROM facts) AS totals;
-- Top-N for each partition
SELECT id, flag, row_number() OVER (PARTITION BY flag ORDER BY price DESC, id DESC) AS position FROM facts QUALIFY position <= 3;
SELECT id FROM facts QUALIFY rank() OVER (PARTITION BY label ORDER BY note DESC NULLS LAST, n) < 3;
SELECT id FROM facts QUALIFY dense_rank() OVER (ORDER BY n, k) = 5;
SELECT k, count(*) FROM items JOIN regions USING (k) GROUP BY k HAVING k <> 1 QUALIFY rank() OVER (ORDER BY sum(items.id), k) > (SELECT count(*) FROM singleton);
SELECT id, count(*) OVER () FROM (SELECT * FROM items QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) = 1) AS firsts;
SELECT k, count(*) OVER () FROM (SELECT k FROM items GROUP BY k QUALIFY rank() OVER (ORDER BY k) < 4) AS firsts;
SELECT k FROM items GROUP BY k QUALIFY rank() OVER (ORDER BY k) < 4 ORDER BY k;
SELECT id, count(DISTINCT nullif(k % 4, 0)) OVER (PARTITION BY label), count(DISTINCT note) FILTER (WHERE flag) OVER () FROM items;
SELECT DISTINCT ON (flag, label) label, flag, id FROM facts ORDER BY 1, flag DESC, sold_at DESC, id;
-- Aggregates that sort their groups
SELECT flag, k, median(weight), percentile_cont(0.9) WITHIN GROUP (ORDER BY n DESC), percentile_disc(0.25) WITHIN GROUP (ORDER BY note),
       string_agg(label, ', ' ORDER BY id DESC) FILTER (WHERE n > 0), string_agg(DISTINCT label, '' ORDER BY label),
       min_by(id, n * 1000 + id), max_by(id, -id), count(*), count(DISTINCT n)
FROM orders GROUP BY ROLLUP (flag, k);
SELECT flag, label, median(n), quantile_cont(weight, 0.37), quantile_disc(k, 0.8), count(*), avg(price) FROM orders GROUP BY ROLLUP (flag, label);
SELECT flag, median(k), quantile_cont(k, 0.37), quantile_disc(k, 0.8) FILTER (WHERE k > 2), count(*), avg(price) FROM facts GROUP BY flag;
SELECT flag, median(weight), count(*) FROM facts GROUP BY ROLLUP (flag);
SELECT median(k), count(*) FROM nothing;
SELECT flag, string_agg(DISTINCT label, ',' ORDER BY label), string_agg(DISTINCT note, '' ORDER BY note DESC) FILTER (WHERE k > 2) FROM orders GROUP BY ROLLUP (flag);
SELECT flag, string_agg(DISTINCT label, ',' ORDER BY label), string_agg(label, ',' ORDER BY label) FROM orders GROUP BY flag;
SELECT string_agg(DISTINCT label, ',' ORDER BY label) FROM nothing;
SELECT flag, max_by(id, n * 10000 + id) FROM facts GROUP BY ROLLUP (flag);
SELECT median(k), string_agg(note, ','), max_by(k, n) FROM nothing;
SELECT k % 3 AS remainder, 1, corr(n, weight), covar_samp(n, price), covar_pop(id, n), regr_slope(n, id), regr_intercept(n, id) FROM facts GROUP BY ALL;
SELECT k, flag FROM orders INTERSECT ALL SELECT k, flag FROM items EXCEPT ALL SELECT k, flag FROM regions;
