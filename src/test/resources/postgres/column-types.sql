-- Each line is sent as one request. The columns of new tables must have PostgreSQL's types and constraints.

CREATE SCHEMA declared
SET search_path = declared
CREATE TABLE source (id int NOT NULL, price numeric(6, 2), code varchar(3) NOT NULL, other varchar(5), tags varchar(3)[], prices numeric(4, 1)[])
INSERT INTO source VALUES (1, 1.25, 'abc', 'abcde', '{äöü,"a,\"",NULL}', '{1.25}')
INSERT INTO source (id, code, tags) VALUES (2, 'a', '{a,abcd}')
UPDATE source SET tags = tags || 'abcd'::text
SELECT id, tags::text, prices::text FROM source
SELECT column_name, is_nullable, data_type, character_maximum_length, udt_name FROM information_schema.columns WHERE table_schema = 'declared'
SELECT attname, attnotnull, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'source'::regclass AND attname IN ('id', 'price', 'code', 'tags')

-- CREATE TABLE AS keeps a scale or a length only from a column or a cast
CREATE VIEW reader AS SELECT price, price * 2 AS twice, code FROM source
CREATE TABLE computed AS SELECT 0::numeric AS a, id::numeric AS b, 0.0 AS c, price::numeric AS d, price + 0 AS e, round(price, 2) AS f, coalesce(price, 0) AS g, price, id::numeric(5, 1) AS h, code, code::text AS i, code || '' AS j, other::varchar(2) AS k FROM source
CREATE TABLE grouped AS SELECT price, code, sum(price) AS a, max(price) AS b, sum(id::bigint) AS c, max(code) AS d FROM source GROUP BY 1, 2 ORDER BY a
CREATE TABLE nested AS WITH q AS (SELECT DISTINCT price, twice, code FROM reader) SELECT * FROM q JOIN (SELECT 1.5 AS a, 1::numeric(3, 1) AS b) s ON true
CREATE TABLE united AS SELECT price AS a, price AS b, code AS c, code AS d FROM source UNION SELECT price, 1.25, code, other FROM source
CREATE TABLE merged AS SELECT price, code, other FROM source JOIN (SELECT 1.25::numeric(6, 3) AS price, 'abc'::varchar(4) AS code, other FROM source) s USING (price, code, other)
CREATE TABLE listed AS VALUES (1.5), (2.25)
CREATE TABLE wide AS SELECT ARRAY[1.50::numeric(38, 2), NULL] AS a
SELECT a[1]::float8, a[2] FROM wide
CREATE TABLE lists AS SELECT array_agg(price) AS a, prices FROM source GROUP BY prices
SELECT table_name, column_name, is_nullable, numeric_precision, numeric_scale, character_maximum_length FROM information_schema.columns WHERE table_schema = 'declared' AND table_name <> 'reader'
INSERT INTO computed (a, b, c, d, e, f, g, price, h) VALUES (12.75, 2.5, 0.25, 1.125, 1.125, 1.125, 1.125, 1.125, 1.25)
INSERT INTO computed (code) VALUES ('abcd')
INSERT INTO lists VALUES ('{1.125}', '{1.125}')
SELECT a::float8, b::float8, c::float8, d::float8, e::float8, f::float8, g::float8, price, h FROM computed
SELECT a::text, prices::text FROM lists

-- ALTER VIEW changes only a view
ALTER VIEW listed RENAME TO renamed
ALTER MATERIALIZED VIEW reader RENAME TO renamed
ALTER TABLE reader RENAME TO renamed
SELECT count(*) FROM renamed

-- An exact name wins over another letter case in an earlier schema
CREATE TABLE public."Kpi" AS SELECT 1 AS amount
CREATE TABLE kpi AS SELECT 2 AS amount
SET search_path = public, declared
UPDATE kpi SET amount = 5
SELECT a.amount, b.amount FROM public."Kpi" a, declared.kpi b
SELECT name, nspname FROM unnest(ARRAY['kpi', 'KPI', '"kpi"', '"Kpi"']) name JOIN pg_class c ON c.oid = to_regclass(name) JOIN pg_namespace n ON n.oid = relnamespace
DROP TABLE "Kpi"
DROP SCHEMA declared CASCADE
