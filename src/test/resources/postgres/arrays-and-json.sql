-- One query on each line, as in queries.sql.

-- Arrays
SELECT ARRAY[k, v], ARRAY['a b', '', 'NULL', NULL, 'x"y\z', '{', k::text], ARRAY[k > 1, NULL], ARRAY[DATE '2026-01-01' + k] FROM numbers
SELECT ARRAY[]::int[], '{ 1, "02" ,NULL}'::int[], '{1.5}'::numeric(4,2)[], '{yes,f}'::bool[], ARRAY[1, 2]::text[], NULL::int[]
SELECT '{"2026-01-01 01:00:00+01"}'::timestamptz[]::text, '{"1 day",2h}'::interval[], '{1e3}'::float8[], '{1:2}'::time[]
SELECT (ARRAY[10, v])[k], (ARRAY['a,b', 'c'])[k], cardinality(ARRAY[k, v]), array_length(ARRAY[k], k), array_lower(ARRAY[k], 1), array_upper('{}'::int[], 1) FROM numbers
SELECT (ARRAY[10, v, 30])[k:2], (ARRAY['a,b', NULL, 'c'])[2:k], (ARRAY[k, v])[:k], (ARRAY[k, v])[k:], (ARRAY[k, v])[:], (ARRAY[k, 2, 3])[-v:v], ((ARRAY[1, k, 3])[2:3])[1] FROM numbers
SELECT (ARRAY[1, 2])[5:9], (ARRAY[1, 2])[2:1], (ARRAY[1, 2])[-3:0], ('{}'::int[])[1:1], (NULL::int[])[1:2], (ARRAY[1, 2])[NULL:2], (ARRAY[1, 2, 3])[1.6:2.4]
SELECT ARRAY[k] || v, v || ARRAY[k], ARRAY[k] || ARRAY[v::bigint], ARRAY[k] || '{7}', ARRAY[k] || NULL::int[], array_append(ARRAY['a'], 'b'), array_prepend(0, ARRAY[k]) FROM numbers
SELECT array_remove(ARRAY[k, v, 1], 1), array_remove(ARRAY[k, v], NULL), array_position(ARRAY[v, k], 2), array_position(ARRAY['a', 'b'], 'b') FROM numbers
SELECT array_to_string(ARRAY[k, v], '-'), array_to_string(ARRAY[k, v], '-', '?'), array_to_string(ARRAY[k, v], '-', NULL), array_to_string(ARRAY[true], '') FROM numbers
SELECT string_to_array('a,,b c,NULL', ','), string_to_array('', ','), string_to_array('ab', ''), string_to_array('äb', NULL), string_to_array(NULL, ',')
SELECT ARRAY[k, v] @> ARRAY[10], ARRAY[v] <@ ARRAY[10, NULL], ARRAY[k, v] && ARRAY[4, NULL], ARRAY[k, v] = '{1,10}', ARRAY[k] <> ARRAY[2] FROM numbers
SELECT k, x, x = ANY(a), x <> ALL(a), x < ANY(a), x >= ALL(a) FROM (SELECT k, CASE WHEN k = 2 THEN '{}' WHEN k <> 3 THEN ARRAY[k, v] END AS a FROM numbers) n, (VALUES (1), (4), (20), (NULL)) t(x)
SELECT 'b' = ANY(string_to_array('a,b', ',')), 1.0 = ANY(ARRAY[k] || 7), 1.5 = ANY(ARRAY[k] || 2) FROM numbers
SELECT ARRAY[v], count(*) FROM numbers GROUP BY 1
SELECT ARRAY[k] FROM numbers UNION SELECT ARRAY[v::bigint] FROM numbers
SELECT array_agg(v ORDER BY k DESC), array_agg(DISTINCT v), array_agg(k::text || ' ' ORDER BY k) FILTER (WHERE v = 10), array_agg(k) FILTER (WHERE false), sum(k) FROM numbers
SELECT y, array_agg(x * 3 ORDER BY x NULLS FIRST), array_agg(DISTINCT x * 3) FROM pairs GROUP BY ROLLUP (y)
SELECT ARRAY(SELECT v FROM numbers ORDER BY k DESC), ARRAY(SELECT k FROM numbers WHERE false)
SELECT k, ARRAY(SELECT DISTINCT x FROM pairs WHERE x < k ORDER BY 1 DESC), ARRAY(SELECT e * 2 FROM unnest(ARRAY[v, k, 7]) e) FROM numbers
SELECT percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY k), percentile_disc(ARRAY[0, 1]) WITHIN GROUP (ORDER BY v) FROM numbers
SELECT ARRAY[1, 'a']
SELECT ARRAY[1] = ARRAY[true]
SELECT (1)[1]

-- Functions that return rows
SELECT * FROM unnest(ARRAY['a b', '', 'NULL', NULL, 'x"y\z', 'plain']) WITH ORDINALITY
SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY['a']) t(n, s)
SELECT k, e FROM numbers, unnest(CASE WHEN k = 2 THEN '{}' WHEN k <> 3 THEN ARRAY[k, v] END) e WHERE e IS DISTINCT FROM 10
SELECT k, e, n FROM numbers LEFT JOIN LATERAL unnest(CASE WHEN k > 2 THEN ARRAY[k, v] END) WITH ORDINALITY u(e, n) ON e > 3
SELECT k, s FROM numbers CROSS JOIN generate_series(k, 3) s JOIN pairs ON x = s AND y = 1
SELECT k, i FROM numbers a, pairs JOIN generate_series(1, k) i ON i = x AND y = 2
SELECT k, unnest(ARRAY[k, v]) + 1, generate_series(1, k) FROM numbers
SELECT unnest(ARRAY[k * 10, v]) AS e, count(*) FROM numbers GROUP BY 1
SELECT DISTINCT unnest(array_agg(v)) FROM numbers
SELECT generate_subscripts(ARRAY[k, v], 1), string_to_table('a b c', ' ') FROM numbers WHERE k = 1
SELECT k, generate_series(k, -1, -2), generate_series(0.5, k, 1.5) FROM numbers
SELECT count(*), sum(i) FROM generate_series(1, (SELECT max(k) * 5000 FROM numbers)) i
SELECT count(*), sum(e) FROM unnest(ARRAY(SELECT generate_series(1, 20000))) e
SELECT k, t::date::text FROM numbers, generate_series(DATE '2026-01-01', DATE '2026-01-01' + k * 20, INTERVAL '10 days') t
SELECT k, t::text FROM numbers, generate_series(TIMESTAMP '2026-05-15', TIMESTAMP '2026-06-15' - k * INTERVAL '1 mon', INTERVAL '-1 mon') t
SELECT generate_series(DATE '2026-01-31', DATE '2026-04-07', INTERVAL '1 mon')::date::text
SELECT k, s, u FROM numbers, upper('a' || k) s, lower('B') u
SELECT k FROM numbers WHERE EXISTS (SELECT 1 FROM unnest(ARRAY[k, v]) e WHERE e = 10)

-- LATERAL
SELECT k, x FROM numbers, LATERAL (SELECT x FROM pairs WHERE y = k ORDER BY x DESC NULLS LAST LIMIT 2 OFFSET 1) p
SELECT k, x FROM numbers LEFT JOIN LATERAL (SELECT x FROM pairs WHERE y = k ORDER BY x LIMIT 1) p ON true
SELECT k, c, m FROM numbers, LATERAL (SELECT count(*) AS c, max(x) + k AS m FROM pairs WHERE y = k) p
SELECT k, d, e FROM numbers, LATERAL (SELECT v * 2 AS d) a JOIN LATERAL (SELECT d + k AS e) b ON e > 21
SELECT k, x, one FROM numbers LEFT JOIN LATERAL (SELECT x, 1 AS one FROM pairs WHERE y = k) p ON x > 4
SELECT k, e FROM numbers, LATERAL (VALUES (k), (v)) t(e)
SELECT k, x FROM numbers, LATERAL (SELECT 1 AS x) p
SELECT 1 FROM numbers RIGHT JOIN LATERAL (SELECT k) p ON true
SELECT 1 FROM numbers, (SELECT k) p
SELECT count(*) FROM numbers n TABLESAMPLE BERNOULLI (100), pairs TABLESAMPLE SYSTEM (100) WHERE n.k = pairs.x

-- JSON
SELECT ' {"b": [1, 2.50, 1e2], "aa": null, "a": "\u00e4\n", "b": {}} '::json, '{"b": [1], "aa": null, "a": "\u00e4\n", "b": [2.50, 1e2, true]}'::jsonb
SELECT j -> 'a', j ->> 'a', j -> 'b' -> -1, j -> 'b' ->> 0, j ->> 'b', j ->> 'n', j -> 'n', j -> 'x', j -> 0, j #> '{b,1}', j #>> '{b,1,c}' FROM (SELECT '{"a": "x\"y", "b": [1.0 , {"c":false} ], "n": null}'::json AS j) t
SELECT j -> 'b', j['b'][0], (j -> 'b' -> 0)::int, jsonb_typeof(j -> 'b'), jsonb_array_length(j -> 'b'), jsonb_extract_path_text(j, 'b', '1') FROM (SELECT '{"b": [1 , {"c":false} ]}'::jsonb AS j) t
SELECT j ?? 'a', j ?? '1', j ?? NULL, j ??| ARRAY['x', 'b', NULL], j ??& '{a,b}', j ??& ARRAY['a', NULL], j ??& '{}', j ??| '{}', NOT j ?? 'a' || 'b', jsonb_exists(j, 'c') FROM (VALUES ('{"a": null, "b": {"c": 1}}'::jsonb), ('["a", 1, ["b"], null]'), ('"a"'), ('1'), ('null'), ('{}'), (NULL)) t(j)
SELECT j @> '{"b": [{"c": false}]}', j @> '{"b": 1}', j -> 'b' @> '1.0', '{}' <@ j, j = '{"b":[1,{"c":false}]}' FROM (SELECT '{"b": [1, {"c": false}]}'::jsonb AS j) t
SELECT json_build_object('k', k, 'v', v, 'a', ARRAY[k, v], k, 'x"'), jsonb_build_object('v', v > 10, 'j', '[1]'::json), json_build_array(), jsonb_build_array(k, NULL) FROM numbers
SELECT to_json(TIMESTAMP '2026-01-01 10:00:00.5'), to_json(instant), to_jsonb(id), to_json('NaN'::float8), to_json(1.50), array_to_json(ARRAY['a', NULL]) FROM events
SELECT json_agg(v ORDER BY k), jsonb_agg(json_build_object('k', k) ORDER BY k), json_object_agg(k, v ORDER BY k), jsonb_object_agg(k, v), json_agg(k) FILTER (WHERE false) FROM numbers
SELECT * FROM json_each_text('{"a": "x", "b": [1], "c": null}')
SELECT k, value, jsonb_object_keys('{"b": 1, "a": 2}') FROM numbers, jsonb_array_elements(jsonb_build_array(k, 'a,b'))
SELECT '{"a": 1'::json
SELECT '1 2'::jsonb

-- TIME
SELECT '1:02 pm'::time::text, '24:00'::time::text, '10:00:00.1200'::time::text, '10:00:00.6'::time(0)::text, instant::time::text FROM events
SELECT k, (TIMESTAMP '2026-01-01 10:00' + k * INTERVAL '45.5 min')::time BETWEEN '11:30' AND '12:16:30' FROM numbers
SELECT (TIME '23:00' + INTERVAL '2h')::text, (TIME '1:00' - INTERVAL '2h')::text, (TIME '12:00' - TIME '13:30')::text, (DATE '2026-01-01' + TIME '12:00')::text
SELECT extract(hour FROM TIME '13:30')::int, extract(epoch FROM TIME '1:00')::int, to_char(TIME '13:30', 'HH12:MI AM'), max(t)::text FROM (VALUES (TIME '9:00'), ('10:00:00.5'), ('10:00')) v(t)
SELECT '25:00'::time

-- Formatting
SELECT f, n, to_char(n, f) FROM unnest(ARRAY['FM999,999,990.00', '999,999.99', 'FM999.99', '0999', 'S990D0', '999MI', 'FM999G999', '$999.0', 'FM990.0%', '9.99S']) f, unnest(ARRAY[0, 0.5, -0.004, 12, -12.345, 1234.5, 7654321]) n
SELECT to_char(DATE '2026-01-01' + k * 7, 'YYYY-WW W'), to_timestamp('2026-11-01 00:00:01.5', 'YYYY-MM-DD HH24:MI:SS.US')::text FROM numbers
SELECT format('%s %I %L %% %2$L', k, 'Ab', v), format('%I.%I', 'order', 'a_1'), quote_ident('a"b'), quote_literal('a''\'), quote_nullable(v), parse_ident('Ab . "C.d"') FROM numbers
SELECT n, hashtext(left('Pack my box with five dozen liquor jugs ä', n)) FROM generate_series(0, 41) n
SELECT k & 6, k | 4, k & v FROM numbers

-- The text of arrays
SELECT '{ a b , "c\\\"" ,nUll,"null",""}'::text[], '{"}"}'::text[]
SELECT '{a,}'::text[]
SELECT '{ ,a}'::text[]
SELECT '{"a}'::text[]
SELECT '{"a\}'::text[]
SELECT '{"a"b}'::text[]
SELECT '{a}}'::text[]

-- A cast of an array casts its elements.
SELECT a::int[], a::float8[], a::numeric(3,1)[], a::text[], a::varchar(2)[] FROM (SELECT ARRAY[k * 1.25, NULL, -v * 0.05] AS a FROM numbers) t
SELECT a::int[], a::text[], (a::int[])::bool[] FROM (SELECT ARRAY[k > 1, NULL, v = 10] AS a FROM numbers) t
SELECT a::varchar(3)[], '{abcdef,NULL,"a b c"}'::varchar(3)[], array_remove(a, '')::char[] FROM (SELECT string_to_array('abcd,,x"y\z' || k, ',') AS a FROM numbers) t
SELECT a::timestamp(1)[], a::date[], a::time[], a::time(0)[] FROM (SELECT ARRAY[TIMESTAMP '2026-01-01 23:59:59.87' + k * INTERVAL '1 day'] AS a FROM numbers) t
SELECT a::interval day[], a::interval(0)[] FROM (SELECT ARRAY[INTERVAL '1 day 2:03:04.6' * k] AS a FROM numbers) t
SELECT r[1]::float8 = ANY(r), r::float8[], r || 0.1::float8, r @> ARRAY[r[1]], array_position(r, r[1]) FROM (SELECT ARRAY[(k * 0.1)::real] AS r FROM numbers) t
SELECT (ARRAY[k] || 1)::smallint[], ('{}'::numeric[] || NULL::numeric[])::int[], (CASE WHEN k > 1 THEN ARRAY[k * 0.5] END)::int[] FROM numbers

-- Elements keep their order, and the arrays of one aggregation correspond.
SELECT ARRAY(SELECT generate_series(12, 1, -1)), ARRAY(VALUES (3), (10), (2)), ARRAY(SELECT 'z' UNION ALL SELECT 'b' UNION ALL SELECT unnest('{y,a}'::text[]))
SELECT k, ARRAY(SELECT unnest(a)), ARRAY(SELECT unnest(a) LIMIT 2), ARRAY(SELECT unnest(a) OFFSET 1), (SELECT unnest(a) LIMIT 1) FROM (SELECT k, ARRAY[30, v, k, 100] AS a FROM numbers) t
SELECT k, ARRAY(SELECT jsonb_array_elements_text(jsonb_build_array('z', k, 'b'))), ARRAY(VALUES (9), (k), (5), (v)) FROM numbers
SELECT k, array_agg(e), string_agg(e::text, '-'), jsonb_agg(e) FILTER (WHERE e <> 30) FROM numbers, unnest(ARRAY[100, k, 30, v]) e GROUP BY k
SELECT k, array_agg(e) FROM (SELECT k, unnest(ARRAY[100, k, 30]) AS e FROM numbers) t GROUP BY k
SELECT ARRAY(SELECT unnest(ARRAY[100, k, 30]) FROM numbers WHERE k = 2), ARRAY(SELECT unnest(ARRAY[9, k]) FROM (SELECT k FROM numbers ORDER BY k DESC) t)
SELECT p, q FROM (SELECT array_agg(k) AS a, array_agg(-v) AS b FROM numbers) t, unnest(a, b) u(p, q)
SELECT p, q FROM (SELECT array_agg(x ORDER BY y) AS a, array_agg((9 - x) * y ORDER BY y) AS b FROM pairs GROUP BY ROLLUP (y)) t, unnest(a, b) u(p, q)
SELECT array_agg(e) FROM (SELECT k FROM numbers ORDER BY k DESC) t, unnest(ARRAY[k, 100, 30]) e
SELECT array_agg(k * 1000 + e) FROM (SELECT k, ARRAY[7, 5] AS a FROM numbers ORDER BY k DESC) t CROSS JOIN unnest(a) e
SELECT string_agg(e::text, ',') FROM (SELECT k FROM numbers WHERE k IN (1, 2)) t, generate_series(10 * k, 10 * k + 2) e
SELECT ARRAY(SELECT unnest(ARRAY[9, k]) FROM numbers WHERE k = 1 UNION ALL SELECT 4 UNION ALL SELECT generate_series(3, 1, -1) UNION ALL SELECT unnest('{8,6}'::int[]))
SELECT cardinality(array_agg(DISTINCT d)) FROM (SELECT (k - 2.5)::float8 * 0 AS d FROM numbers) t

-- The array of ANY and ALL belongs to the enclosing query.
SELECT k, 15 < ANY (lag(ARRAY[k, v]) OVER (ORDER BY k)), k >= ALL (array_append(ARRAY[1::bigint], count(*) OVER ())) FROM numbers
SELECT y, 2 < ALL (array_agg(x + y) FILTER (WHERE x > 0)), sum(x) > ANY (array_append(ARRAY[50::bigint], count(*))) FROM pairs GROUP BY y
SELECT k, k < ANY (ARRAY(SELECT x FROM pairs WHERE y = k) || 1) FROM numbers

-- Functions of JSONB read text as JSONB.
SELECT key, value FROM jsonb_each_text('{"b": 1, "a": 2, "b": 3}')
SELECT jsonb_extract_path_text('{"a": {"y":1e2,"x":2}}', 'a'), jsonb_array_elements('[1e2, {"b":1,"a":2}]'), jsonb_object_keys('{"b":1,"a":2,"b":3}')
SELECT j::int, j::bigint, (jsonb_build_array(k, v))['1'], (jsonb_build_array(k, v))[-1], (jsonb_build_object('1', k))[1] FROM (SELECT k, v, to_jsonb(k + 0.5) AS j FROM numbers) t
SELECT k, percentile_cont(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY v), percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY k) FILTER (WHERE k > 2) FROM numbers GROUP BY k
SELECT percentile_disc(ARRAY[0.5, 1]) WITHIN GROUP (ORDER BY k) FROM numbers WHERE k > 9
SELECT k, e::text FROM numbers, generate_series(TIMESTAMP '2024-01-28' + k * INTERVAL '1 day', '2024-06-01', INTERVAL '1 month') e
SELECT k, e::text FROM numbers, generate_series(TIMESTAMP '2024-05-30' + k * INTERVAL '1 day', '2024-01-01', INTERVAL '-1 month -1 day -1 hour') e
SELECT k, e::text FROM numbers, generate_series(TIMESTAMP '2024-05-30' + k * INTERVAL '9 hours', '2024-05-31', INTERVAL '7 hours') e

-- JSONB numbers are equal whatever their trailing zeros
SELECT '1'::jsonb = '1.0', '{"a": [1.50, 10]}'::jsonb = '{"a": [1.5, 10.00]}', '10'::jsonb = '1', '"1.0"'::jsonb = '"1"', '["\"", "1.0"]'::jsonb = '["\"", "1"]', '1.01'::jsonb = '1.1'
SELECT count(DISTINCT j), count(*) FILTER (WHERE j IN ('1.000', '3')) FROM (VALUES ('1'::jsonb), ('1.0'), ('2'), (NULL)) v(j)
SELECT count(*) FROM (VALUES ('1'::jsonb), ('1.0'), ('2')) v(j) GROUP BY j
SELECT count(*) OVER (PARTITION BY j) FROM (VALUES ('1'::jsonb), ('1.0'), ('2')) v(j)
SELECT a::text, b::text FROM (VALUES ('1'::jsonb), ('2.0')) v(a) JOIN (VALUES ('1.0'::jsonb), ('2.00')) w(b) ON a = b
SELECT cardinality(array_agg(DISTINCT j)), jsonb_array_length(jsonb_agg(DISTINCT j) FILTER (WHERE j <> '2')), array_agg(DISTINCT j) FILTER (WHERE j = '2') FROM (VALUES ('1'::jsonb), ('1.0'), ('2.0'), (NULL), (NULL)) v(j)
SELECT cardinality(array_agg(DISTINCT i)), json_array_length(json_agg(DISTINCT i)) FROM (VALUES (INTERVAL '1 day'), ('24 hours'), ('2 days'), (NULL)) v(i)
WITH RECURSIVE r(j, n, a) AS (SELECT '1.50'::jsonb, 1, NULL::jsonb[] UNION SELECT '1.5'::jsonb, least(n + 1, 2) - 1, a FROM r) SELECT * FROM r
WITH RECURSIVE r(n, j) AS (SELECT 1, '[2.50]'::jsonb UNION SELECT n + 1, j FROM r) SELECT * FROM r LIMIT 3
WITH RECURSIVE r(i) AS (SELECT INTERVAL '1 day' UNION SELECT x FROM r, (VALUES (INTERVAL '24 hours'), ('1 mon')) v(x)) SELECT i::text FROM r
SELECT a = b FROM (VALUES (ARRAY['{"a.0": [1.50, "x\"2.0\\", 3.00]}'::jsonb, '4.0', NULL], ARRAY['{"a.0": [1.5, "x\"2.0\\", 3]}'::jsonb, '4', NULL]), (ARRAY['"1.0"'::jsonb], ARRAY['"1"'::jsonb]), (ARRAY['["\"", "1.0"]'::jsonb], ARRAY['["\"", "1"]'::jsonb]), (ARRAY['10.010'::jsonb], ARRAY['10.01'::jsonb])) v(a, b)
SELECT count(*) FROM (SELECT '1'::jsonb UNION SELECT '1.0'::jsonb EXCEPT SELECT '2'::jsonb) v
SELECT j IN (SELECT '1.0'::jsonb), j = ANY (a), a @> ARRAY[j], a = ARRAY[j, NULL], array_position(a, j) FROM (VALUES ('1'::jsonb, ARRAY['1.00'::jsonb, NULL])) v(j, a)
