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
