-- Each line is sent as one request, in the session "a" unless it names another.

-- Schemas and the search path
CREATE SCHEMA shop
CREATE SCHEMA shop
CREATE SCHEMA IF NOT EXISTS shop
CREATE TABLE absent.t (id int)
CREATE TABLE shop.t (id int NOT NULL, name varchar(5), price decimal(6, 2))
CREATE TABLE t AS SELECT 7 AS id
INSERT INTO shop.t VALUES (1, 'a', 1.5), (2, 'b', NULL), (3, NULL, 3), (3, NULL, 3)
SELECT shop.t.id, t.name FROM postgres.shop.t
SELECT * FROM t
SET search_path = absent, shop, public
SELECT * FROM t
CREATE TABLE u AS SELECT id AS k, id * 10 AS v FROM t WHERE id < 3
b: SELECT * FROM t
b: SELECT * FROM u
b: SELECT * FROM shop.u
DROP SCHEMA shop

-- UPDATE
UPDATE t SET price = price * 1.005, name = DEFAULT WHERE id = 1
UPDATE t SET id = id + 10 WHERE name IS NULL
UPDATE t AS x SET id = x.id - 10 WHERE x.id > 10
UPDATE t SET id = NULL WHERE id = 2
UPDATE t SET name = 'too long'
UPDATE t SET id = 1, id = 2
UPDATE t SET absent = 1
UPDATE t SET id = true
UPDATE u SET k = sum(k), v = max(v)
UPDATE u SET k = row_number() OVER ()
UPDATE t SET id = 0 WHERE false
UPDATE t SET id = 0 WHERE count(*) > 0
UPDATE u SET k = v, v = k
SELECT * FROM u
UPDATE u SET (k, v) = (v)
UPDATE u SET (k, v) = (v, k)
UPDATE t SET price = v FROM u WHERE k = id
UPDATE t SET name = 'many' FROM u, u w WHERE id = 3
UPDATE t SET price = (SELECT v + 1 FROM u WHERE k = id)
UPDATE t SET price = (SELECT v FROM u)
UPDATE t SET price = 9 WHERE price IS NULL AND EXISTS (SELECT 1 FROM u)
UPDATE t SET id = o.id + 100 FROM t o WHERE o.id = t.id AND t.id = 1
UPDATE t SET name = 'all' WHERE random() < 2
UPDATE t SET name = x.name FROM (VALUES (2, 'two')) x(id, name) WHERE x.id = t.id
SELECT * FROM t

-- DELETE and TRUNCATE
CREATE TABLE d AS SELECT nullif(i % 10, 0) AS k, i / 4.0::float8 AS f, interval '1 day' * (i % 3) AS span, i % 2 = 0 AS flag FROM generate_series(1, 100) i
DELETE FROM d WHERE k NOT IN (SELECT k FROM d)
DELETE FROM d WHERE k IN (SELECT k FROM u)
DELETE FROM d WHERE NOT EXISTS (SELECT 1 FROM d o WHERE o.k = d.k) AND f < 10
DELETE FROM d USING u WHERE d.f = u.v / 4.0 + 0.75
DELETE FROM d WHERE span = (SELECT interval '24 hours') AND flag
DELETE FROM d WHERE (k, flag) IN (SELECT 3, false)
DELETE FROM d WHERE f IN (SELECT f FROM d ORDER BY f DESC LIMIT 5)
DELETE FROM d WHERE EXISTS (SELECT 1 FROM u WHERE k = 99)
DELETE FROM d WHERE 1 / (k - 4) > 0
DELETE FROM d WHERE k > 7
SELECT * FROM d
DELETE FROM d USING u
INSERT INTO d (k) VALUES (1)
TRUNCATE d, absent
SELECT count(*) FROM d
TRUNCATE TABLE d, d
DELETE FROM d

-- Values that are equal, but not the same
CREATE TABLE e (id int, f float8, span interval, note text)
INSERT INTO e VALUES (1, '0', '1 day'), (2, '-0', '1 day'), (3, '0', '24 hours'), (4, 'NaN', NULL), (5, NULL, '1 mon')
UPDATE e SET note = f::text || span::text FROM u WHERE k = 1
SELECT * FROM e
MERGE INTO e USING u ON k = 1 AND f::text = '-0' WHEN MATCHED THEN UPDATE SET id = 20
DELETE FROM e USING u WHERE span::text = '24:00:00'
SELECT * FROM e

-- MERGE
CREATE TABLE m (k int NOT NULL, v decimal(5, 1), note text)
MERGE INTO m USING u ON m.k = u.k WHEN NOT MATCHED THEN INSERT VALUES (k, v / 3.0)
MERGE INTO m USING (VALUES (1)) s(k) ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
CREATE TABLE marker (id int, note text)
MERGE INTO marker USING (VALUES (1), (2)) s(k) ON id = k WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
TABLE marker
INSERT INTO m VALUES (3, 1, 'twin'), (3, 1, 'twin'), (4, NULL, 'old'), (5, 5, 'kept')
MERGE INTO m t USING (VALUES (1, 7), (2, 0), (3, 8), (4, 1), (6, 6), (6, 6), (7, 0)) s(k, v) ON t.k = s.k WHEN MATCHED AND s.v = 0 THEN DELETE WHEN MATCHED AND t.v IS NULL THEN DO NOTHING WHEN MATCHED THEN UPDATE SET v = t.v + s.v WHEN NOT MATCHED AND v > 0 THEN INSERT (note, k) VALUES (CASE WHEN v > 1 THEN 'new' END, 60 / v)
SELECT * FROM m
MERGE INTO m USING (VALUES (1), (1)) s(k) ON m.k = s.k WHEN MATCHED THEN DELETE
MERGE INTO m USING (VALUES (1, true), (1, false)) s(k, flag) ON m.k = s.k WHEN MATCHED AND flag THEN UPDATE SET note = 'once', v = DEFAULT
MERGE INTO m USING u ON false WHEN NOT MATCHED THEN INSERT (v) VALUES (1)
MERGE INTO m USING u ON m.k > u.k + 7 WHEN MATCHED THEN UPDATE SET k = u.k
MERGE INTO m USING m o ON m.k = o.k AND o.note = 'kept' WHEN MATCHED THEN UPDATE SET k = 0 WHEN NOT MATCHED THEN DO NOTHING
MERGE INTO m USING u ON m.k = u.k WHEN NOT MATCHED THEN UPDATE SET k = 1
SELECT * FROM m

-- A row change has the catalog of its statement, and decides each row once
CREATE TABLE names (name text, n int, list int[])
INSERT INTO names VALUES ('shop', 1, '{}'), ('public', 2, '{1,2}'), ('u', 3, '{3}'), ('absent', 4, NULL), ('absent', 4, NULL)
UPDATE names SET n = n + 10 WHERE name = current_schema()
UPDATE names SET n = n + 100 WHERE to_regclass(name) IS NOT NULL
SELECT * FROM names
UPDATE names SET n = unnest(list)
UPDATE names SET n = generate_series(1, n) FROM u
MERGE INTO names USING u ON n = v WHEN MATCHED THEN UPDATE SET n = unnest(list)
UPDATE names SET n = (SELECT count(*) FROM (SELECT names.*) copy) WHERE name IN (SELECT 'absent')
DELETE FROM names WHERE name = current_schema()
DELETE FROM names WHERE name IN (SELECT table_name FROM information_schema.tables)
MERGE INTO names USING (VALUES ('public', 0), ('new', 0), ('zero', 1)) s(name, z) ON names.name = s.name WHEN MATCHED AND z = 0 THEN UPDATE SET n = (SELECT max(k) FROM u WHERE k > n) WHEN MATCHED THEN UPDATE SET n = (SELECT k FROM u WHERE k > z) WHEN NOT MATCHED AND z = 0 THEN DO NOTHING WHEN NOT MATCHED AND 1 / z = 1 THEN INSERT (name, n) VALUES (name, (SELECT length(name)))
MERGE INTO names USING u ON false WHEN NOT MATCHED THEN INSERT (n) VALUES (names.n)
MERGE INTO names USING (VALUES ('public'), ('absent')) s(name) ON names.name = s.name WHEN MATCHED AND n = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET list = '{9}'
SELECT * FROM names
DELETE FROM names WHERE to_regclass(name) IS NULL
SELECT * FROM names

-- ADD COLUMN
CREATE VIEW narrow AS SELECT * FROM m
ALTER TABLE m ADD COLUMN code varchar(2), ADD share numeric, ADD price decimal(5, 2)
ALTER TABLE m ADD COLUMN code int
ALTER TABLE m ADD COLUMN required int NOT NULL
INSERT INTO m (k, code) VALUES (9, 'abc')
INSERT INTO m (k, code, share) VALUES (9, 'ab', 0.5)
UPDATE m SET price = 1.005 WHERE code IS NULL AND k = 3
DELETE FROM m WHERE code IS NULL AND k IN (SELECT k FROM u)
SELECT * FROM m
SELECT * FROM narrow

-- Views
CREATE VIEW v (number) AS SELECT id, name FROM t WHERE id < 100
CREATE VIEW public.w AS SELECT a.number, count(*) AS n FROM v a JOIN v b USING (number) GROUP BY 1
CREATE VIEW t AS SELECT 1
CREATE TABLE v (id int)
CREATE VIEW twice AS SELECT 1 AS a, 2 AS a
b: SELECT * FROM w
b: WITH t AS (SELECT 1 AS id), v AS (SELECT 2 AS number) SELECT * FROM w
CREATE OR REPLACE VIEW v (number) AS SELECT id, name, price FROM t
CREATE OR REPLACE VIEW v (number) AS SELECT id FROM t
SELECT * FROM v
INSERT INTO w VALUES (1, 1)
DELETE FROM d WHERE k IN (SELECT number FROM w)
DROP TABLE t
DROP VIEW v
DROP TABLE v
DROP VIEW t
ALTER TABLE t RENAME TO u
ALTER TABLE t RENAME TO old
CREATE TABLE t AS SELECT 5 AS id, 'new' AS name
ALTER VIEW v RENAME TO v2
ALTER TABLE IF EXISTS absent RENAME TO other
SELECT * FROM w
SELECT * FROM v
DROP TABLE old CASCADE
SELECT * FROM w
DROP VIEW IF EXISTS w, v2

-- Transactions
BEGIN
INSERT INTO t VALUES (6, 'six')
CREATE TABLE fresh AS SELECT * FROM t
UPDATE fresh SET id = id * 2
SELECT * FROM fresh JOIN t USING (name)
b: SELECT * FROM shop.t
b: SELECT * FROM shop.fresh
b: INSERT INTO shop.t VALUES (7, 'seven')
SELECT * FROM t
SAVEPOINT p
DELETE FROM t
DROP TABLE fresh
SELECT 1 / 0
SELECT 1
ROLLBACK TO p
SELECT * FROM fresh
DELETE FROM t WHERE id = 5
b: INSERT INTO shop.t VALUES (5, 'late')
COMMIT
b: SELECT * FROM shop.t
b: SELECT * FROM shop.fresh
BEGIN
TRUNCATE t
DROP SCHEMA shop CASCADE
ROLLBACK
SELECT * FROM t
BEGIN
INSERT INTO t VALUES (8, 'eight')
INSERT INTO t VALUES ('x', 'bad')
COMMIT
INSERT INTO t VALUES (9, 'nine'); SELECT 1 / 0
INSERT INTO t VALUES (10, 'ten'); INSERT INTO t VALUES (11, 'one'); SELECT 1
INSERT INTO t VALUES (12, 'two'); COMMIT; INSERT INTO t VALUES (13, 'three'); DELETE FROM absent
INSERT INTO t VALUES (14, 'four'); DELETE FROM t WHERE id >= 12
b: SELECT * FROM shop.t
BEGIN READ ONLY; DELETE FROM t
ROLLBACK
BEGIN; CREATE TABLE next AS SELECT 1 AS id; ALTER TABLE t RENAME TO backup; ALTER TABLE next RENAME TO t; INSERT INTO t VALUES (2); COMMIT
b: SELECT * FROM shop.t
b: SELECT count(*) FROM shop.backup

-- Temporary tables and views
CREATE LOCAL TEMPORARY TABLE t ("ID" integer) ON COMMIT PRESERVE ROWS
b: CREATE TEMP TABLE t AS SELECT 'b' AS session
INSERT INTO t VALUES (42)
CREATE TEMP VIEW tv AS SELECT * FROM t, shop.t p
CREATE TEMP TABLE shop.other (id int)
SELECT * FROM tv
SELECT * FROM pg_temp.t
b: SELECT * FROM t
b: SELECT * FROM tv
c: SELECT * FROM t
c: BEGIN; CREATE TEMP TABLE t AS SELECT 1; ROLLBACK
c: SELECT * FROM t
b: DISCARD TEMP
b: SELECT * FROM t
DROP TABLE t CASCADE
SELECT * FROM t
DROP SCHEMA shop CASCADE
SELECT * FROM t
DROP SCHEMA IF EXISTS shop

-- The first existing schema of the search path may be the temporary one
c: DISCARD TEMP
c: SET search_path = absent, pg_temp, public
c: CREATE TABLE scratch (id int)
c: CREATE VIEW scratch_view AS SELECT * FROM scratch
c: CREATE TABLE public.lasting AS SELECT 1 AS id
c: SELECT * FROM pg_temp.scratch_view
SELECT * FROM scratch
SELECT * FROM lasting
b: SET search_path = public, pg_temp
b: CREATE TABLE lasting_too AS SELECT 2 AS id
SELECT * FROM lasting_too
c: DISCARD TEMP
c: SET search_path = pg_temp
c: CREATE TABLE scratch AS SELECT 3 AS id
c: SELECT * FROM pg_temp.scratch

-- Chained transactions
CREATE TABLE chained (id int)
d: COMMIT AND CHAIN
d: BEGIN; INSERT INTO chained VALUES (1); COMMIT AND CHAIN
d: INSERT INTO chained VALUES (2)
TABLE chained
d: ROLLBACK AND CHAIN
d: INSERT INTO chained VALUES (3)
d: SELECT 1 / 0
d: COMMIT AND CHAIN
d: SET TRANSACTION READ ONLY; COMMIT AND CHAIN
d: INSERT INTO chained VALUES (4)
d: ROLLBACK AND NO CHAIN
d: TABLE chained

-- DISCARD TEMP in a transaction block
d: CREATE TEMP TABLE chained AS SELECT 10 AS id
d: BEGIN; INSERT INTO chained VALUES (11); SAVEPOINT s; DISCARD TEMP
d: TABLE chained
d: CREATE TEMP TABLE chained AS SELECT 12 AS id
d: TABLE chained
d: ROLLBACK TO s
d: TABLE chained
d: DISCARD TEMP; ROLLBACK
d: TABLE chained
d: BEGIN; INSERT INTO chained VALUES (13); DISCARD TEMP; INSERT INTO chained VALUES (5); CREATE TEMP TABLE kept AS SELECT 14 AS id; COMMIT
d: TABLE chained
d: TABLE kept
e: BEGIN; CREATE TEMP TABLE chained AS SELECT 15 AS id; DISCARD TEMP; COMMIT
e: TABLE chained
e: BEGIN; CREATE TEMP TABLE chained AS SELECT 16 AS id; SAVEPOINT s; DISCARD TEMP; ROLLBACK TO s; COMMIT
e: TABLE chained

-- Timeouts are whole milliseconds
d: SET lock_timeout = '1.5s'; SET statement_timeout = '100us'; SET idle_in_transaction_session_timeout = 120000
d: SELECT name, setting::int, unit, vartype FROM pg_settings WHERE name IN ('lock_timeout', 'statement_timeout', 'idle_in_transaction_session_timeout')
d: SELECT current_setting('lock_timeout'), current_setting('statement_timeout'), current_setting('idle_in_transaction_session_timeout')
d: SET lock_timeout = '.s'

-- Spaces beyond the length of a column
CREATE TABLE padded (id int, code varchar(3))
INSERT INTO padded VALUES (1, 'ab   '), (2, 'äöü '), (3, 'a '), (4, NULL)
INSERT INTO padded VALUES (5, 'abcd ')
INSERT INTO padded SELECT id + 10, code || '     ' FROM padded
UPDATE padded SET code = 'x     ' WHERE id = 4
MERGE INTO padded USING (VALUES (3), (6)) s(k) ON id = k WHEN MATCHED THEN UPDATE SET code = 'yy  ' WHEN NOT MATCHED THEN INSERT VALUES (k, '    ')
SELECT id, '<' || code || '>' FROM padded

-- A subquery for a list of columns
CREATE TABLE extremes (id int, low numeric, high int)
INSERT INTO extremes VALUES (1, 0, 0), (2, 0, 0), (99, 0, 0)
UPDATE extremes t SET (low, high) = (SELECT min(p.id), max(p.id) FROM padded p WHERE p.id % 10 = t.id)
TABLE extremes
UPDATE extremes t SET (high, low) = (SELECT id, id + t.high FROM padded WHERE id = t.id), id = id + 1
TABLE extremes
UPDATE extremes SET (low, high) = (SELECT id, id FROM padded)
UPDATE extremes SET (low, high) = (SELECT 1)
UPDATE extremes SET (low, high) = (SELECT 1, 2, 3)
UPDATE extremes SET (low, high) = (SELECT n, n FROM (SELECT (random() * 1000000)::int AS n) r)
SELECT count(*) FROM extremes WHERE low = high
UPDATE extremes t SET (low, high) = (SELECT id, id FROM padded WHERE id > t.id ORDER BY random() LIMIT 1)
SELECT count(*) FROM extremes WHERE low IS NOT DISTINCT FROM high
MERGE INTO extremes t USING (VALUES (2)) s(k) ON id = k WHEN MATCHED THEN UPDATE SET (low, high) = (SELECT k + 1, k + 2)
SELECT * FROM extremes WHERE id = 2
DROP TABLE extremes

-- The relative literals of a view denote its creation
CREATE VIEW created AS SELECT 'now'::timestamptz AS at, 'now'::text::timestamptz AS read_at, now() AS called_at
CREATE TABLE first_read AS TABLE created
SELECT a.at = b.at, a.read_at = b.read_at, a.called_at = b.called_at FROM created a, first_read b
