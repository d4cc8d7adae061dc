-- One query on each line. Zaffre returns the rows of PostgreSQL, or INVALID_SQL where PostgreSQL refuses the query.

-- Ambiguous names
SELECT x FROM (SELECT 1 AS x, 2 AS x) j
SELECT j.x + 1 FROM (SELECT 1 AS x, 2 AS X) j
SELECT 1 FROM (SELECT 1 AS x, 2 AS x) j WHERE x = 1
SELECT 1 FROM (SELECT 1 AS x, 2 AS x) j GROUP BY x
SELECT 1 FROM (SELECT 1 AS x, 2 AS x) j GROUP BY j.x
SELECT 1 FROM (SELECT 1 AS x, 2 AS x) j ORDER BY j.x
SELECT * FROM (SELECT 1 AS x, 2 AS x) j ORDER BY x
SELECT sum(x) FROM (SELECT 1 AS x, 2 AS x) j
SELECT (SELECT x) FROM (SELECT 1 AS x, 2 AS x) j
SELECT (SELECT max(k) + x FROM numbers) FROM (SELECT 1 AS x, 2 AS x) j
SELECT 1 FROM (SELECT 1 AS x, 2 AS x) j JOIN numbers ON k = x
SELECT 1 FROM (SELECT 1 AS k, 2 AS k) j JOIN numbers USING (k)
SELECT 1 FROM (SELECT 1 AS k, 2 AS k) j NATURAL JOIN numbers
SELECT x FROM (SELECT * FROM (SELECT 1 AS x, 2 AS x) i) j
SELECT x FROM (SELECT 1 AS x, 2 AS x UNION ALL SELECT 3, 4) j
WITH w AS (SELECT * FROM numbers a, numbers b) SELECT v FROM w
SELECT v FROM (SELECT a.*, b.* FROM numbers a, numbers b) j
SELECT v FROM (SELECT *, v + 1 AS v FROM numbers) j
SELECT v FROM (SELECT * FROM numbers a JOIN numbers b USING (k)) j
SELECT v0 FROM (SELECT * FROM numbers a, numbers b) j
SELECT j.v FROM (numbers a JOIN numbers b ON a.k = b.k) j
SELECT k AS x, v AS x FROM numbers ORDER BY x DESC NULLS LAST
SELECT k AS x, k + 1 AS x FROM numbers GROUP BY x
SELECT *, -k AS v FROM numbers ORDER BY v
SELECT a.k, b.k FROM numbers a, numbers b ORDER BY k
SELECT k AS x, v AS x FROM numbers UNION SELECT 1, 2 ORDER BY x

-- Repeated names that are not ambiguous
SELECT * FROM (SELECT 1 AS x, 2 AS x) j
SELECT j.*, y FROM (SELECT 1 AS x, 2 AS x, 3 AS y) j ORDER BY 2
SELECT * FROM (SELECT 1 AS x, 2 AS x) j GROUP BY 1, 2
SELECT DISTINCT * FROM (SELECT * FROM numbers a, numbers b) j
SELECT * FROM (SELECT 1 AS x, 2 AS x, 1 AS k) x JOIN numbers USING (k)
SELECT k FROM (SELECT * FROM numbers a JOIN numbers b USING (k)) j
SELECT v0 FROM (SELECT *, 5 AS v0 FROM numbers a, numbers b) j
SELECT y FROM (SELECT 1 AS x, 2 AS x) j(x, y)
SELECT k, n.k, * FROM numbers n ORDER BY k LIMIT 1
SELECT a.* FROM numbers a, numbers b ORDER BY k LIMIT 1
SELECT k + 1 AS x, k + 1 AS x FROM numbers GROUP BY x
SELECT k, k FROM numbers a FULL JOIN numbers b USING (k) ORDER BY k LIMIT 1

-- Equal select items as keys of grouping sets
SELECT k AS a, k AS b FROM numbers GROUP BY GROUPING SETS ((a), (b))
SELECT k AS a, n.k AS b, k AS c, sum(v) FROM numbers n GROUP BY CUBE (1, 2, 3)
SELECT k AS a, k AS b, grouping(k) FROM numbers GROUP BY ROLLUP (k, b)
SELECT k + 1 AS a, k + 1 AS b FROM numbers GROUP BY ROLLUP (a, b)
SELECT k AS a, k AS b FROM numbers GROUP BY ROLLUP (b)

-- Offsets
SELECT count(*) FROM events WHERE instant >= '2026-11-27 00:00:00-05:00'
SELECT count(*) FROM events WHERE instant = '2026-11-27T07:30+0530'
SELECT count(*) FROM events WHERE instant IN ('2026-11-26 23:00 -03', '2000-01-01')
SELECT count(*) FROM events WHERE instant BETWEEN '2026-11-27 01:29:45-00:30:15' AND '2026-11-27 02:00Z'

-- UUIDs
SELECT count(*) FROM events WHERE id = '0a1b2c3d-0000-4000-8000-00000000abcd'
SELECT count(*) FROM events WHERE id IN ('0A1B2C3D00004000800000000000ABCD', '0a1b2c3d-0000-4000-8000-00000000abce')
SELECT count(*) FROM events WHERE id > '0a1b2c3d-0000-4000-8000-00000000abcc'
SELECT count(*) FROM events WHERE id = '0a1b2c3d'
SELECT id::text, max(id::text), 'id=' || id FROM events GROUP BY id
SELECT a.id::text, b.id::text FROM events a JOIN events b ON a.id = upper(b.id::text)::uuid
SELECT id::text FROM (SELECT id FROM events UNION SELECT 'ffffffff-0000-4000-8000-00000000abcd') u

-- Infinite dates in Parquet
SELECT max(valid_to)::text, min(valid_from)::text FROM events
SELECT (valid_to + 1)::text, valid_from::date::text FROM events WHERE valid_to > instant AND valid_to = 'infinity'

-- Types that reach a division or a set operation
SELECT round(count(v), 2) / count(*), count(v) / nullif(count(*), 0.0) FROM numbers
SELECT floor(k) / 2, ceil(k) / 2, round(k) / 2, trunc(k) / 2, sign(k) / 2 FROM numbers
SELECT x::text FROM (SELECT 0.1::real AS x UNION SELECT 0.1) u

-- Inner joins on the right side of an outer join
SELECT * FROM numbers a LEFT JOIN numbers b ON b.k = a.k + 1 JOIN pairs ON x = b.k
SELECT * FROM numbers a FULL JOIN numbers b ON b.k = a.k + 1 JOIN pairs ON x = b.k
SELECT * FROM numbers a LEFT JOIN numbers b ON b.k = a.k + 1 JOIN pairs ON x = coalesce(b.k, 1)
SELECT * FROM (SELECT coalesce(b.k, 1) AS k FROM numbers a LEFT JOIN numbers b ON b.k = a.k + 1) j JOIN pairs ON x = k

-- Rows with NULL in IN
SELECT x, y, (x, y) IN (SELECT k, v / 10 FROM numbers) FROM pairs
SELECT x, y, (x, y) IN (SELECT k, v / 10 FROM numbers WHERE v IS NULL) FROM pairs
SELECT x, y, (x, y, 1) IN (SELECT k, v / 10, k FROM numbers WHERE v > 0) FROM pairs
SELECT x, y, (x, y) NOT IN (SELECT k, v FROM numbers WHERE k < 0) FROM pairs
SELECT x, y FROM pairs WHERE (x, y) NOT IN (SELECT k, v / 10 FROM numbers)

-- Windows
SELECT k, rank() OVER w, percent_rank() OVER w * 3 > 1, ntile(3) OVER (ORDER BY k), sum(k) OVER w FROM numbers WINDOW w AS (ORDER BY v DESC)
SELECT k, lag(v, 1, -1) OVER w, lead(v, 9) OVER w, nth_value(k, 2) OVER w FROM numbers WINDOW p AS (), w AS (p ORDER BY k) ORDER BY rank() OVER w
SELECT k, row_number() OVER () FROM (SELECT k FROM numbers ORDER BY k DESC) t
SELECT k, sum(k) OVER (ORDER BY v + (SELECT count(*) FROM pairs WHERE x < k) RANGE 9 PRECEDING) FROM numbers
SELECT DISTINCT count(*) OVER (PARTITION BY v) FROM numbers
SELECT row_number() OVER (), count(*) OVER (ORDER BY 1)
SELECT sum(rows) OVER (PARTITION BY partition ORDER BY range ROWS 1 PRECEDING) FROM (SELECT 1 AS rows, 2 AS range, 3 AS partition) qualify
SELECT DISTINCT ON (v) * FROM numbers ORDER BY v, k DESC
SELECT DISTINCT ON (x % 2) x, count(y) AS c FROM pairs GROUP BY x ORDER BY x % 2, c, x DESC
SELECT DISTINCT ON (rank() OVER (ORDER BY v)) v FROM numbers
SELECT DISTINCT ON (v) k FROM numbers ORDER BY k
SELECT k FROM numbers WHERE rank() OVER () = 1
SELECT k FROM numbers GROUP BY k HAVING rank() OVER () = 1
SELECT rank() OVER () FROM numbers GROUP BY 1
SELECT sum(rank() OVER ()) FROM numbers
SELECT sum(rank() OVER ()) OVER () FROM numbers
SELECT rank() OVER (ORDER BY k) FROM numbers GROUP BY v
SELECT rank() FROM numbers
SELECT abs(k) OVER () FROM numbers
SELECT rank() OVER missing FROM numbers
SELECT rank() OVER (w ORDER BY v) FROM numbers WINDOW w AS (ORDER BY k)
SELECT sum(k) OVER (ROWS BETWEEN 1 FOLLOWING AND CURRENT ROW) FROM numbers
SELECT sum(k) OVER (ROWS BETWEEN -1 PRECEDING AND CURRENT ROW) FROM numbers
SELECT sum(k) OVER (ORDER BY k, v RANGE 1 PRECEDING) FROM numbers
SELECT ntile(0) OVER () FROM numbers

-- Ordered aggregates and bags
SELECT mode() WITHIN GROUP (ORDER BY v), mode() WITHIN GROUP (ORDER BY k DESC), percentile_disc(0) WITHIN GROUP (ORDER BY v DESC) FROM numbers
SELECT y, percentile_cont(0.3) WITHIN GROUP (ORDER BY x), string_agg(x::text, 'é' ORDER BY x DESC) FROM pairs GROUP BY y
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY k) FROM numbers
SELECT sum(k) WITHIN GROUP (ORDER BY k) FROM numbers
SELECT y FROM pairs EXCEPT ALL SELECT x FROM pairs
SELECT y FROM pairs INTERSECT ALL SELECT x FROM pairs

-- Table aliases, whole rows and series
SELECT k FROM numbers n ORDER BY (WITH w AS (SELECT -n.k AS j) SELECT j FROM w) LIMIT 1
SELECT sum(x), sum(v) FROM numbers n(x)
WITH w(x) AS (SELECT * FROM numbers) SELECT x, v FROM w
SELECT v FROM numbers n(v)
SELECT v FROM numbers GROUP BY ALL v, k
SELECT a.*, count(b.*) FROM numbers a LEFT JOIN (SELECT NULL::int AS x) b ON a.k > 2 GROUP BY 1, 2 ORDER BY count(a.*)
SELECT count(DISTINCT (x % 2, y)), count((x, y)), count(DISTINCT (repeat('1', x), repeat('1', y))) FROM pairs
SELECT ((v / 2.0) * (v / 4.0) * (v / 5.0) * (v / 10.0))::int FROM numbers
SELECT * FROM generate_series(1, 3), generate_series(10, 1, -4) g JOIN generate_series(0.5, 6) AS h(x) ON x < g
SELECT count(*), sum(g), min(g), max(g) FROM generate_series(-5, 2000100, 2) g
SELECT * FROM generate_series(3, 1) a FULL JOIN generate_series(1, NULL::int) b ON a = b
SELECT d::date::text FROM generate_series(DATE '2024-02-27', DATE '2024-03-02', '1 day') d LIMIT 4

-- Time zones and formats
SELECT (instant::timestamptz AT TIME ZONE 'America/New_York')::text, (valid_from::timestamp AT TIME ZONE 'asia/tokyo' AT TIME ZONE 'UTC')::text FROM events
SELECT t::text, (t::timestamp AT TIME ZONE 'Europe/Paris')::timestamp::text, (t AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Paris')::text FROM generate_series(TIMESTAMP '2026-03-29 00:30', '2026-10-26', INTERVAL '1 hour') t WHERE t::date IN ('2026-03-29', '2026-10-25')
SELECT (TIMESTAMP WITH TIME ZONE '2026-01-01 00:00+02' AT TIME ZONE 'Asia/Kolkata')::text
SELECT now() AT TIME ZONE 'Nowhere'
SELECT to_date('20240229', 'YYYYMMDD')::text, to_date(k || ' December, 2024', 'DD Month, YYYY')::text, to_date('2024-' || v / 10, 'YYYY/MM')::text, to_timestamp('7/jan/2025T3:4:5', 'DD/Mon/YYYY"T"HH24:MI:SS')::timestamp::text FROM numbers
SELECT md5(v || 'é'), md5(''::bytea), width_bucket(k, 2, 4, 3), width_bucket(v, 20, 5, 4), width_bucket(k * 0.1, 0.1, 0.4, 3), width_bucket(k::float8, 0, 3.5, v) FROM numbers
SELECT to_timestamp(t, 'YYYY-MM-DD HH24:MI:SS')::timestamp::text FROM (VALUES ('2026-11-27 14:30'), ('2026-11-27 14'), ('2026-11-27 '), ('2026-12'), ('2026'), (''), (NULL), ('2026-1-2 3:4:5'), ('2026-11-27 14:30:15.25')) v(t)
SELECT to_date('202612', 'YYYYMMDD')::text, to_date('2026121', 'YYYYMMDD')::text, to_date('2026', 'YYYY Mon DD')::text, to_date('12/25', 'MM/DD/YYYY')::text, to_timestamp('2026-11-27', 'YYYY-MM-DD"T"HH24:MI')::timestamp::text, to_timestamp('20261127 1430', 'YYYYMMDD HH24MISS')::timestamp::text
SELECT '2026-331'::date::text, '2024-366'::date::text, '2026-012 10:30'::timestamp::text, '20261127'::date::text, '2026/1/2'::date::text
SELECT '2026-1127'::date
SELECT '202611-27'::date
SELECT (DATE '2026-01-01' + '5'::interval day)::text, (DATE '2026-01-01' + CAST('5' AS interval month))::text, (DATE '2026-01-01' - '1.9'::interval hour)::text, (DATE '2026-01-01' + '1.5'::interval second)::text
SELECT (DATE '2026-01-01' + '1 day 3 hours'::interval day)::text, (DATE '2026-01-01' + '-14 months 2 days'::interval year)::text, (DATE '2026-01-01' + INTERVAL '1:30:45' minute)::text

-- Literals and precedence
SELECT 100. * count(v) / 7, 7 / 2., 7 / -2., (7.) / 2, abs(-7.) / 2, coalesce(7., 1) / 2 FROM numbers
SELECT trim(CASE WHEN v IS DISTINCT FROM 10 THEN '-a-' END, '-'), trim('-' FROM CASE WHEN v IS NOT DISTINCT FROM 10 THEN '-a-' END) FROM numbers
SELECT k, (v > 10) IS DISTINCT FROM true = false, v > 10 IS NOT DISTINCT FROM k > 1, ((v > 10) IS DISTINCT FROM true) = false, v::boolean IS DISTINCT FROM (true) <> (k = 4) FROM numbers
SELECT k, (b) IS DISTINCT FROM true = false, (b IS DISTINCT FROM (true)) = false, b IS DISTINCT FROM true = ANY (SELECT false), NOT b IS DISTINCT FROM true = false FROM (SELECT k, v > 10 AS b FROM numbers) t
SELECT k, k <> ALL (ARRAY[(SELECT x FROM pairs WHERE x < 0)]), k = ANY (ARRAY[((SELECT x FROM pairs WHERE x < 0))]), k = ANY (ARRAY[(1)]) FROM numbers

-- Set operations
SELECT ((SELECT k FROM numbers) ORDER BY v DESC LIMIT 1)
SELECT DISTINCT k FROM (SELECT k FROM numbers WHERE 1 = 1 INTERSECT SELECT x FROM pairs WHERE 2 = 2) t
SELECT * FROM ((SELECT v FROM numbers) UNION (SELECT x FROM pairs) ORDER BY 1 LIMIT 2) t
SELECT * FROM numbers JOIN ((SELECT k FROM numbers ORDER BY k DESC LIMIT 2) UNION ALL SELECT 1 ORDER BY k OFFSET 1) t USING (k), ((SELECT 1) LIMIT 1) u
SELECT ((SELECT v FROM numbers) EXCEPT (SELECT 10) ORDER BY 1 LIMIT 1), 20 IN ((SELECT v FROM numbers) UNION (SELECT 1) ORDER BY 1 LIMIT 2)

-- An outer column hides an alias, except in a whole key
SELECT k, (SELECT sum(x) AS v FROM pairs WHERE x = k HAVING sum(x) > v) FROM numbers
SELECT k, (SELECT x AS k FROM pairs ORDER BY abs(x - k), x LIMIT 1), (SELECT -x AS k FROM pairs ORDER BY k LIMIT 1) FROM numbers
SELECT k, (SELECT count(*) FROM (SELECT x AS k FROM pairs GROUP BY ROLLUP (k)) t), (SELECT count(*) FROM (SELECT 1 AS k FROM pairs GROUP BY x / k) t) FROM numbers
SELECT k, (SELECT count(*) FROM (SELECT DISTINCT ON (x / k) x AS k FROM pairs) t) FROM numbers

-- Covariances
SELECT x, corr(x * y, y), covar_pop(x, y), covar_samp(x * y, y), regr_slope(x, y), regr_intercept(x, y) FROM pairs GROUP BY x
SELECT corr(k, v), covar_pop(k, v), covar_samp(k, v), regr_slope(k, v), regr_intercept(k, v), stddev(v::float8), var_pop(v::float8) FROM numbers WHERE k < 0
SELECT g, corr(y, x), covar_pop(y, x), covar_samp(y, x), regr_slope(y, x), regr_intercept(y, x), var_pop(y), stddev(y) FROM (VALUES (1, 'NaN'::float8, 1::float8), (2, 1, 'NaN'), (3, 'NaN', 'NaN'), (4, 'Infinity', 1), (5, 1, 'NaN'), (5, 1, 2), (6, 'NaN', 1), (6, 2, 1), (7, 'NaN', 1), (7, 2, 3)) t(g, y, x)
SELECT k, corr(k, v) OVER w, regr_slope(k, v) OVER w FROM numbers WINDOW w AS (ORDER BY k DESC ROWS 1 PRECEDING)
SELECT round(corr(y, x)::numeric, 5), round(covar_pop(y, x)::numeric, 2) FROM (SELECT 500 + i % 7 * 0.01 AS y, 1790000000000000 + i * 1024 AS x FROM generate_series(0, 3999) g(i)) t

-- An aggregate reads a derived table in its order
SELECT string_agg(k::text, ',') FROM (SELECT k FROM numbers ORDER BY v DESC, k) t
SELECT v, string_agg(k::text, ',') FILTER (WHERE k <> 2) FROM (SELECT * FROM numbers ORDER BY v, k DESC LIMIT 3) t GROUP BY v
SELECT string_agg(i::text, ',') FROM generate_series(12, 8, -1) g(i)

-- DISTINCT ON and windows read a derived table in its order
SELECT DISTINCT ON (k) k, id FROM (SELECT i AS id, i % 3 AS k FROM generate_series(0, 29) g(i) ORDER BY k, id DESC) t
SELECT DISTINCT ON (k) k, id FROM (SELECT i AS id, i % 3 AS k FROM generate_series(0, 29) g(i) ORDER BY k, i * 7 % 31 DESC) t ORDER BY k
SELECT DISTINCT ON (k) k, id FROM (SELECT i AS id, i % 3 AS k FROM generate_series(0, 29) g(i) ORDER BY k, id DESC LIMIT 15) t WHERE id < 27
SELECT id, row_number() OVER w, rank() OVER w, lag(id) OVER w, count(*) OVER w FROM (SELECT i AS id, i % 3 AS k FROM generate_series(0, 29) g(i) ORDER BY k, id DESC) t WINDOW w AS (PARTITION BY k)
WITH u AS (SELECT DISTINCT ON (k) k, id FROM (SELECT i AS id, i % 3 AS k FROM generate_series(0, 29) g(i) ORDER BY k, -i) t) SELECT * FROM u UNION ALL SELECT * FROM u
SELECT n, (SELECT max(id) FROM (SELECT DISTINCT ON (k) id FROM (SELECT i AS id, i % 3 AS k FROM generate_series(0, 29) g(i) WHERE i < n ORDER BY k, id DESC) t) u) FROM generate_series(8, 10) s(n)

-- DISTINCT is ordered by an aggregate with FILTER
SELECT DISTINCT k, count(*) FILTER (WHERE id > 4) AS n FROM (SELECT i AS id, i % 3 AS k FROM generate_series(0, 29) g(i)) t GROUP BY k ORDER BY n, k LIMIT 2
SELECT DISTINCT count(*) FILTER (WHERE id > 4) FROM (SELECT i AS id, i % 3 AS k FROM generate_series(0, 29) g(i)) t GROUP BY k ORDER BY 1 DESC NULLS LAST LIMIT 1
SELECT DISTINCT max(id) FILTER (WHERE id < 9) FROM (SELECT i AS id, i % 3 AS k FROM generate_series(0, 29) g(i)) t GROUP BY k ORDER BY max(id) FILTER (WHERE id < 9) DESC LIMIT 2
SELECT DISTINCT 1 + max(id) FILTER (WHERE id < 9) AS n FROM (SELECT i AS id, i % 3 AS k FROM generate_series(0, 29) g(i)) t GROUP BY k ORDER BY n LIMIT 2

-- Infinite offsets
SELECT x::text, count(*) OVER (ORDER BY x RANGE 'infinity'::float8 PRECEDING), count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' FOLLOWING) FROM (VALUES (1::float8), ('infinity'), ('-infinity'), ('NaN'), (NULL)) t(x)

-- Infinite timestamps in other units
SELECT nanoseconds::text, milliseconds::text FROM periods
SELECT count(*) FROM periods WHERE nanoseconds > '3000-01-01'

-- Abbreviations are fixed offsets, and a date or a string is an instant
SELECT (t::timestamptz AT TIME ZONE 'CET')::text, (t::timestamptz AT TIME ZONE 'met')::text, (t::timestamptz AT TIME ZONE 'EET')::text, (t::timestamp AT TIME ZONE 'WET' AT TIME ZONE 'UTC')::text FROM (VALUES ('2026-01-01'), ('2026-07-01')) v(t)
SELECT (d AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Paris' AT TIME ZONE 'UTC')::text, (date_trunc('month', d + 1) AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo' AT TIME ZONE 'UTC')::text, ((d + INTERVAL '1 hour') AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo')::text FROM (SELECT DATE '2026-07-01' + k AS d FROM numbers) t
SELECT (DATE '2026-07-01' AT TIME ZONE 'Europe/Paris')::text, ('2026-07-01 12:00' AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Paris' AT TIME ZONE 'UTC')::text

-- A merged column has the common type
SELECT k / 2, numbers.k / 2 FROM numbers JOIN (SELECT 3.0 AS k) u USING (k)
SELECT k / 2, count(*) FROM numbers LEFT JOIN (SELECT 3::float8 AS k) u USING (k) WHERE k / 2 <> 1 GROUP BY k
SELECT k / 2 FROM (SELECT * FROM (SELECT 3.0 AS k) u NATURAL RIGHT JOIN numbers) t
SELECT k / 2 FROM numbers a JOIN (SELECT k FROM numbers JOIN (SELECT 3.0 AS k) u USING (k)) t USING (k) JOIN numbers b USING (k)
SELECT d::text FROM (SELECT DATE '2026-01-01' AS d) t JOIN (SELECT TIMESTAMP '2026-01-01' AS d) u USING (d)

-- The division of an extracted field does not truncate
SELECT extract(month FROM DATE '2026-11-27') / 2, 3 / date_part('hour', instant), (extract(day FROM instant) - 2) / 4, extract(day FROM instant)::bigint / 2, extract(day FROM instant - TIMESTAMP '2026-11-20') / 2 FROM events
SELECT m / 2, n / 2, (SELECT m / 4), coalesce(-m, 0) / 2, CASE WHEN m > 0 THEN 7 END / 2, CASE WHEN m < 0 THEN m ELSE 7 END / 2, max(m) OVER () / 2, count(m) OVER () / 2 FROM (SELECT m, m::bigint AS n FROM (SELECT extract(month FROM instant) AS m FROM events) t) t
SELECT m / 2, max(m) / 2, count(m) / 2, (SELECT extract(day FROM instant) FROM events) / 2 FROM (SELECT 3 AS m UNION SELECT extract(month FROM instant) FROM events) t GROUP BY ROLLUP (m)

-- A row count may end with a point
SELECT k FROM numbers ORDER BY k FETCH FIRST 2. ROWS ONLY

-- Distinct rows of a table
SELECT count(DISTINCT s.*), count(s.*), count(*) FROM (SELECT v FROM numbers) s
SELECT a.k, count(DISTINCT b.*), count(DISTINCT a.*) FROM numbers a LEFT JOIN numbers b ON b.k < a.k GROUP BY 1
SELECT count(DISTINCT numbers.*) FILTER (WHERE k > 1) FROM numbers, pairs

-- A constant group key stands only for its own select item
SELECT 'All' AS scope, coalesce(v::text, 'All'), sum(k) FROM numbers GROUP BY ROLLUP ((scope, v))
SELECT 'All'::text AS scope, coalesce(v::text, 'All'::text), 'All'::text FROM numbers GROUP BY ROLLUP (1, v)
SELECT true AS is_detail, v, count(*) FROM numbers GROUP BY ROLLUP ((is_detail, v)) HAVING bool_or(k > 0) = true
SELECT 0 AS sort_order, round(sum(k * 1.25), 0) || ' units' FROM numbers GROUP BY 1 ORDER BY sort_order
SELECT NULL AS store, v, CASE WHEN count(*) > 1 THEN 5 END FROM numbers GROUP BY 1, 2
SELECT 'month' AS grain, date_trunc('month', max(DATE '2026-01-05' + k))::date::text FROM numbers GROUP BY 1

-- A group key has several spellings
SELECT DISTINCT (100) * k FROM numbers ORDER BY (100) * k
SELECT DISTINCT ON (2) * FROM numbers ORDER BY 2, 1
SELECT k * abs(2), k * abs(2) * 100 FROM numbers GROUP BY GROUPING SETS ((k), (k * abs(2))) HAVING k * abs(2) > 1
SELECT v, v::varchar(1), count(*) FROM numbers GROUP BY GROUPING SETS (v, CAST(v AS character varying(1)))
SELECT v, v::int8, v::numeric(5, 1) FROM numbers GROUP BY GROUPING SETS (v, v::bigint, v::decimal(5, 1))
SELECT v, v + 1, (2) * v FROM numbers GROUP BY GROUPING SETS (v, v + (1), 2 * v)

-- The match operators have the precedence of ||
SELECT 'abc' ~ 'a' || 'b', 'abc' !~ 'a' || 'b', 'abc' ~* 'A' || 'b', 'abc' !~* 'A' || 'b'
SELECT 'abc' ~~ 'a' || '%', 'abc' !~~ 'a' || '%', 'abc' ~~* 'A' || '%', 'abc' !~~* 'A' || '%'
SELECT 'abc' LIKE 'a' || '%', 'abc' NOT ILIKE 'A' || '%', 'abc' ~ ('a' || 'b'), 'a' || 'B' ~* '^ab$', 'a' || '~' || 'a'
SELECT 'a' || k + 2 ~ '3', 'a' || k + 2 * 3 || 4 - 1 ~ 'a73', 'a' ~ 'a' || k + 2, 'a' || k + 2 || 3 FROM numbers
SELECT 'a' ~ 'a' IN (true), 'a' ~ 'a' BETWEEN true AND true, 'a' ~ 'a' || 'b' LIKE 'tr%', NOT 'a' ~ 'b', true = 'a' ~ 'a'
SELECT k FROM numbers WHERE k::text ~ '^' || '1'
SELECT 1 + ('1' ~ '1')

-- ALL and ANY over operands that can fail
SELECT k, k > ALL (SELECT ln(x) FROM pairs WHERE y = k), k < ANY (SELECT 6 / x FROM pairs WHERE x > 1 AND y = k) FROM numbers
SELECT k, CASE WHEN k <> 2 THEN k >= ALL (SELECT x / abs(y - 2) - 2 FROM pairs WHERE y = k AND x > 0) END FROM numbers
SELECT k, CASE WHEN k > 1 THEN k = ANY (SELECT x - 1 FROM pairs WHERE y = k) END FROM numbers

-- Classes of letters and spaces include those outside ASCII
SELECT regexp_replace(s, '\W', '#', 'g'), regexp_replace(s, '\w+', '#', 'g'), regexp_replace(s, '[\W_]', '#', 'g'), regexp_replace(s, '[^\w\s]', '#', 'g'), regexp_replace(s, '[\w.-]+', '#', 'g'), regexp_replace(s, '\s+', '#', 'g'), regexp_replace(s, '\S+', '#', 'g') FROM (SELECT 'Straße_1, Éa-Жя ιΙ [日本] \w €' || chr(12288) || k AS s FROM numbers) t
SELECT regexp_replace(s, '[[:alpha:]]', '#', 'g'), regexp_replace(s, '[^[:alnum:]]', '#', 'g'), regexp_replace(s, '[[:space:][:digit:]]', '#', 'g'), regexp_replace(s, '[]\w]', '#', 'g'), regexp_replace(s, '[^]\W]', '#', 'g'), regexp_replace(s, '\\w|\[\w', '#', 'g'), regexp_replace(s, '[[\s]', '#', 'g'), regexp_replace(s, '[[:upper:]]', '#', 'g'), regexp_replace(s, '[[:lower:]]', '#', 'g') FROM (SELECT 'Straße_1, Éa-Жя ιΙ [日本] \w €' || chr(12288) || k AS s FROM numbers) t
SELECT regexp_replace(s, '\W', '#', 'gi'), regexp_replace(s, '\w+', '#', 'gi'), regexp_replace(s, '[\W_]', '#', 'gi'), regexp_replace(s, '[^\w\s]', '#', 'gi'), regexp_replace(s, '[\w.-]+', '#', 'gi'), regexp_replace(s, '\s+', '#', 'gi'), regexp_replace(s, '\S+', '#', 'gi') FROM (SELECT 'Straße_1, Éa-Жя ιΙ [日本] \w €' || chr(12288) || k AS s FROM numbers) t
SELECT regexp_replace(s, '[[:alpha:]]', '#', 'gi'), regexp_replace(s, '[^[:alnum:]]', '#', 'gi'), regexp_replace(s, '[[:space:][:digit:]]', '#', 'gi'), regexp_replace(s, '[]\w]', '#', 'gi'), regexp_replace(s, '[^]\W]', '#', 'gi'), regexp_replace(s, '\\w|\[\w', '#', 'gi'), regexp_replace(s, '[[\s]', '#', 'gi') FROM (SELECT 'Straße_1, Éa-Жя ιΙ [日本] \w €' || chr(12288) || k AS s FROM numbers) t
SELECT regexp_replace(s, '[[:upper:]]', '#', 'gi'), regexp_replace(s, '[^[:lower:]]', '#', 'gi'), s ~* '\[[[:lower:]]' FROM (SELECT 'Straße_1, Éa [日本] ' || k AS s FROM numbers) t

-- Spellings of row counts and timestamp types
SELECT k FROM numbers ORDER BY k OFFSET (1) ROWS FETCH FIRST (2) ROWS ONLY
SELECT k FROM (SELECT k FROM numbers ORDER BY k LIMIT (2) OFFSET (1)) t
SELECT CAST('2026-01-01 10:00:00.6' AS TIMESTAMP(0) WITHOUT TIME ZONE)::text, extract(second FROM '2026-01-01 10:00:00.66+00'::timestamp(1) with time zone)

-- A frame of times does not wrap around midnight.
SELECT t::text, count(*) OVER (ORDER BY t RANGE INTERVAL '1 hour' PRECEDING), count(*) OVER (ORDER BY t DESC RANGE BETWEEN '1 day 1 hour' PRECEDING AND '30 minutes' FOLLOWING) FROM (VALUES (TIME '00:10'), ('00:40'), ('09:00'), ('09:30'), ('23:30'), ('24:00'), (NULL)) v(t)
SELECT to_char(t, 'HH24:MI:SS HH12'), localtime IS NOT NULL FROM (VALUES (TIME '24:00'), ('00:01:02'), ('13:59')) v(t)
SELECT c, c ~ '[[:punct:]]' FROM (VALUES ('€'), ('¿'), ('—'), ('é'), ('+'), ('a'), (' ')) v(c)
SELECT regexp_replace(c, '[[:punct:]]', '', 'gi'), substring(c FROM '[[:punct:]]+') FROM (VALUES ('a€+b'), ('é')) v(c)
SELECT to_char(r, '990.9'), to_char(r, '990.99') FROM (VALUES (0.615::real), (0.45), (0.15), (1.345), (2.675)) v(r)
SELECT to_char(d, '990'), to_char(d, '990.99'), to_char(d::numeric, '990.99') FROM (VALUES (2.5::float8), (0.125), (2.675), (-3.5), (1.005), (0.1)) v(d)

-- A regular expression finds the longest match, in short and in long texts
SELECT regexp_replace(s, 'a|ab|abc', '#', 'g'), regexp_replace(s, 'A?(AB)?', '<\&>', 'gi'), substring(s FROM '(a|ab).*'), substring(s FROM 'b|bc|c.'), substring(s FROM '(?:ab|a)(?:c|bcd)?'), regexp_replace(s, '(x|xa)(b|abcd)?', '[\1,\2]') FROM (VALUES ('abc'), ('xabcd ab a'), (repeat('z', 300) || 'xabcd ab a'), ('')) v(s)
SELECT regexp_replace('Mr Li', '(Mr)|\w+', '\1', 'g'), substring('2024-01 x' FROM '(\d{4}-\d\d|\d+).*'), regexp_replace('a.b, c', '(\.)|\W+', '\1', 'g')
SELECT regexp_replace('Mrs Li', '^(Mr|Mrs) ?(.*)', '\2, \1'), substring('a1b1' FROM '(.*?)(?:1|1b)')
