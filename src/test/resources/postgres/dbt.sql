-- The forms of the statements with which dbt-postgres builds a table, a view and an incremental model, and then builds them again.
-- They follow its macros. Each line is one request, and "b" is a second thread.
select distinct nspname from pg_namespace where nspname = 'marts'
BEGIN
/* {"app": "dbt", "profile_name": "shop", "connection_name": "create_postgres_marts"} */ create schema if not exists "marts"
COMMIT

-- A seed
BEGIN
create table "postgres"."marts"."orders" ("id" integer,"day" date,"amount" float8,"note" text)
insert into "postgres"."marts"."orders" ("id", "day", "amount", "note") values (1,'2026-01-01'::date,1.5,'a'),(2,'2026-01-02'::date,2.5,NULL)
COMMIT

-- A table, a view on it, and an incremental model
BEGIN
create  table "postgres"."marts"."daily__dbt_tmp" as ( with source as (select * from "postgres"."marts"."orders") select day, sum(amount) as total from source group by 1 );
b: BEGIN
b: create  table "postgres"."marts"."facts" as ( select * from "postgres"."marts"."orders" );
alter table "postgres"."marts"."daily__dbt_tmp" rename to "daily"
create  index if not exists "2f1c" on "postgres"."marts"."daily" using btree (day)
COMMIT
b: COMMIT
drop table if exists "postgres"."marts"."daily__dbt_backup" cascade
BEGIN
create view "postgres"."marts"."report__dbt_tmp" as ( select * from "postgres"."marts"."daily" where total > 2 );
alter table "postgres"."marts"."report__dbt_tmp" rename to "report"
COMMIT
drop view if exists "postgres"."marts"."report__dbt_backup" cascade

-- The second run fills its cache of relations and their dependencies
select tablename, schemaname, 'table' as type from pg_tables where schemaname ilike 'marts' union all select viewname, schemaname, 'view' from pg_views where schemaname ilike 'marts' union all select matviewname, schemaname, 'materialized_view' from pg_matviews where schemaname ilike 'marts' union all select distinct proname, ns.nspname, 'function' from pg_proc join pg_namespace as ns on pronamespace = ns.oid where ns.nspname ilike 'marts'
select distinct vn.nspname, v.relname, tn.nspname, t.relname from pg_class v join pg_namespace vn on vn.oid = v.relnamespace join pg_depend own on own.refobjid = v.oid and own.classid = 'pg_rewrite'::regclass and own.refclassid = 'pg_class'::regclass and own.deptype = 'i' join pg_depend used on used.objid = own.objid and used.classid = 'pg_rewrite'::regclass and used.refclassid = 'pg_class'::regclass and used.refobjid != own.refobjid join pg_class t on t.oid = used.refobjid join pg_namespace tn on tn.oid = t.relnamespace and tn.nspname != 'information_schema' and tn.nspname not like 'pg\_%' where vn.nspname = 'marts'
BEGIN
truncate table "postgres"."marts"."orders"
insert into "postgres"."marts"."orders" ("id", "day", "amount", "note") values (2,'2026-01-02'::date,4.5,'changed'),(3,'2026-01-03'::date,3,'new')
COMMIT
BEGIN
create  table "postgres"."marts"."daily__dbt_tmp" as ( select day, sum(amount) as total from "postgres"."marts"."orders" group by 1 );
alter table "postgres"."marts"."daily" rename to "daily__dbt_backup"
alter table "postgres"."marts"."daily__dbt_tmp" rename to "daily"
COMMIT
select * from "postgres"."marts"."report"
drop table if exists "postgres"."marts"."daily__dbt_backup" cascade
select count(*) from pg_views where schemaname = 'marts'
BEGIN
create view "postgres"."marts"."report__dbt_tmp" as ( select * from "postgres"."marts"."daily" where total > 2 );
alter table "postgres"."marts"."report__dbt_tmp" rename to "report"
COMMIT
b: create temporary table "facts__dbt_tmp101500123456" as ( select * from "postgres"."marts"."orders" where day >= (select max(day) from "postgres"."marts"."facts") );
b: BEGIN
b: select column_name, data_type, character_maximum_length, numeric_precision, numeric_scale from INFORMATION_SCHEMA.columns where table_name = 'facts__dbt_tmp101500123456' order by ordinal_position
b: select column_name, data_type, character_maximum_length, numeric_precision, numeric_scale from "postgres".INFORMATION_SCHEMA.columns where table_name = 'facts' and table_schema = 'marts' order by ordinal_position
b: delete from "postgres"."marts"."facts" where (id, day) in ( select distinct id, day from "facts__dbt_tmp101500123456" as DBT_INTERNAL_SOURCE ); insert into "postgres"."marts"."facts" ("id", "day", "amount", "note") ( select "id", "day", "amount", "note" from "facts__dbt_tmp101500123456" )
b: select grantee, privilege_type from "postgres".INFORMATION_SCHEMA.role_table_grants where grantor = current_role and grantee != current_role and table_schema = 'marts' and table_name = 'facts'
b: COMMIT
select * from "postgres"."marts"."facts"

-- A test
select count(*) as failures, count(*) != 0 as should_warn, count(*) != 0 as should_error from ( select id from "postgres"."marts"."facts" where id is not null group by id having count(*) > 1 ) dbt_internal_test
select * from "postgres"."marts"."report"
drop schema if exists "marts" cascade
