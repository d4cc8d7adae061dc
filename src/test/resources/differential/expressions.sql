SELECT 7 / 2, -7 / 2, -7 % 2, 7.0 / 2, 1 + 2 * 3, 7 / 2::double precision, 'a' || NULL, NULL IS NULL;
SELECT CAST(2.5 AS INTEGER), CAST(-2.5 AS INTEGER), CAST('12' AS BIGINT), CAST('1.005' AS DECIMAL(5,2));
SELECT id, CASE WHEN k <> 0 THEN 100 / k END FROM orders;
SELECT id FROM orders WHERE k <> 0 AND 100 / k > 10;
SELECT id, x_wide * 1000, x_wide * price, CAST(x_big AS DECIMAL(20,0)) * x_int FROM items;
SELECT id, sqrt(abs(weight)), power(weight, 2), exp(weight), ln(abs(weight) + 1), round(weight), sign(n) FROM items;
SELECT id, sold_on + INTERVAL '1' MONTH, sold_at - INTERVAL '1 year 2 days', date_trunc('month', sold_on) FROM items;
SELECT id FROM facts WHERE sold_on >= '2024-03-01' AND sold_at < '2025-01-01'::date /* a comment */ AND id < 3000;
SELECT id FROM facts WHERE note LIKE '%!%%!_%' ESCAPE '!' OR note LIKE label || '_';
SELECT ID, "label" FROM Items WHERE x_double > 1e308 OR x_big IN (9223372036854775807, -9223372036854775808);

SELECT regexp_replace(id || 'é-A', '(\d)(x)?|a', '[\1\2\\]', 'gi'), regexp_replace(nullif(id % 30, 3)::text, '1', '') FROM orders;
-- error: ARITHMETIC_ERROR
SELECT 1 / id FROM items;
-- error: ARITHMETIC_ERROR
SELECT id + 9223372036854775807 FROM items;
-- error: ARITHMETIC_ERROR
SELECT CAST(id AS TINYINT) FROM orders;
-- error: ARITHMETIC_ERROR
SELECT CAST(id AS DECIMAL(38,0)) * 10000000000000000000000000000000000000 FROM items;
-- error: INVALID_VALUE
SELECT CAST(id || 'x' AS INTEGER) FROM items;
-- error: INVALID_SQL
SELECT missing FROM items;
