"""Writes tables.zip: Iceberg and Delta tables with a history, and the rows that Spark reads in each version.

It needs pyspark 4.1.2, pyarrow, and a directory with the jars of iceberg-spark-runtime-4.1_2.13 1.12.0 and delta-spark_4.1_2.13 4.4.1.
Usage: python make_tables.py JAR_DIRECTORY
"""

import os
import shutil
import sys
import zipfile
from pathlib import Path

import pyarrow
import pyarrow.parquet
from pyspark.sql import SparkSession

# The metadata of an Iceberg table has absolute paths, so the tests read each table as a copy.
ROOT = Path("/tmp/lakehouse")
ROWS = """SELECT id, date_add(DATE '2026-01-01', CAST(id % 3 AS INT)) AS day, IF(id % 7 = 0, NULL, concat('n', id)) AS name,
    CAST(id / 4 AS DECIMAL(9, 2)) AS amount, CAST(id AS INT) AS quantity FROM range({}, {}, 1, 1)"""
COLUMNS = "id BIGINT, day DATE, name STRING, amount DECIMAL(9, 2), quantity INT"
TYPED_ROWS = """SELECT id = 1 AS flag, CAST(id AS FLOAT) / 2 AS ratio, CAST('12345678901234567890.5' AS DECIMAL(38, 1)) AS wide,
    TIMESTAMP '2026-01-02 03:04:05.678' AS instant, TIMESTAMP_NTZ '2026-01-02 03:04:05' AS wall_time,
    IF(id = 0, NULL, 'a b/ü%=+') AS label, CAST(id AS DECIMAL(5, 2)) AS price FROM range(0, 2, 1, 1)"""

shutil.rmtree(ROOT, ignore_errors=True)
spark = SparkSession.builder.master("local[2]").config(map={
    "spark.driver.extraClassPath": f"{sys.argv[1]}/*",
    "spark.driver.host": "127.0.0.1",
    "spark.ui.enabled": "false",
    "spark.sql.shuffle.partitions": "1",
    "spark.sql.session.timeZone": "UTC",
    "spark.databricks.delta.snapshotPartitions": "1",
    "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions,io.delta.sql.DeltaSparkSessionExtension",
    "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
    "spark.sql.catalog.iceberg": "org.apache.iceberg.spark.SparkCatalog",
    "spark.sql.catalog.iceberg.type": "hadoop",
    "spark.sql.catalog.iceberg.cache-enabled": "false",
    "spark.sql.catalog.iceberg.warehouse": str(ROOT),
}).getOrCreate()
iceberg = spark._jvm.org.apache.iceberg


def record_rows(name, table):
    """Writes expected/NAME/VERSION.txt: the column names, then the sorted rows."""
    if name.startswith("delta"):
        version = max(int(path.name[:20]) for path in (ROOT / name / "_delta_log").glob("*.json"))
    else:
        version = int((ROOT / name / "metadata/version-hint.text").read_text())
    result = spark.sql(f"SELECT * FROM {table}")
    rows = result.selectExpr(*(f"coalesce(CAST(`{column}` AS STRING), 'null')" for column in result.columns)).collect()
    path = ROOT / "expected" / name / f"{version}.txt"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("\n".join(["|".join(result.columns), *sorted("|".join(row) for row in rows)]) + "\n")


def run_steps(name, *steps):
    table = f"delta.`{ROOT / name}`" if name.startswith("delta") else f"iceberg.{name}"
    for step in steps:
        if callable(step):
            step(name)
        else:
            spark.sql(step.replace("$T", table)).collect()
        record_rows(name, table)


def delete_by_name(name):
    """Commits an equality delete of two names and of NULL for the first day, as Flink would."""
    table = iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, f"iceberg.{name}")
    path = ROOT / name / "data/equality.parquet"
    schema = pyarrow.schema([pyarrow.field("name", pyarrow.string(), metadata={"PARQUET:field_id": "3"})])
    pyarrow.parquet.write_table(pyarrow.table({"name": ["n3", "n4", None]}, schema), path)
    field_ids = spark.sparkContext._gateway.new_array(spark._jvm.int, 1)
    field_ids[0] = 3
    delete_file = (iceberg.FileMetadata.deleteFileBuilder(table.spec()).ofEqualityDeletes(field_ids).withPath(str(path))
                   .withPartitionPath("day=2026-01-01").withFileSizeInBytes(path.stat().st_size).withRecordCount(3).build())
    table.newRowDelta().addDeletes(delete_file).commit()


def add_column_with_default(name):
    table = iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, f"iceberg.{name}")
    table.updateSchema().addColumn("region", iceberg.types.Types.StringType.get(), iceberg.expressions.Literal.of("north")).commit()


MERGE_ON_READ = "'write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read'"
run_steps(
    "iceberg_v2",
    f"CREATE TABLE $T ({COLUMNS}) USING iceberg PARTITIONED BY (day) TBLPROPERTIES ('format-version' = '2')",
    "INSERT INTO $T " + ROWS.format(0, 30),
    "DELETE FROM $T WHERE id = 1",
    f"ALTER TABLE $T SET TBLPROPERTIES ({MERGE_ON_READ})",
    "DELETE FROM $T WHERE id IN (2, 5, 10)",
    delete_by_name,
    "INSERT INTO $T " + ROWS.format(3, 4),
    "ALTER TABLE $T ADD COLUMN note STRING",
    "UPDATE $T SET note = 'changed' WHERE id = 8",
    "ALTER TABLE $T RENAME COLUMN amount TO price",
    "ALTER TABLE $T ALTER COLUMN quantity TYPE BIGINT",
    "ALTER TABLE $T DROP COLUMN note",
    "ALTER TABLE $T ADD COLUMN note STRING",
    "CALL iceberg.system.rewrite_data_files(table => '$T', options => map('rewrite-all', 'true'))",
    "ALTER TABLE $T REPLACE PARTITION FIELD day WITH bucket(2, id)",
    "INSERT INTO $T SELECT *, 'new' FROM (" + ROWS.format(30, 36) + ")",
    "DELETE FROM $T")
run_steps(
    "iceberg_v3",
    f"CREATE TABLE $T USING iceberg TBLPROPERTIES ('format-version' = '3', {MERGE_ON_READ}, 'write.parquet.row-group-size-bytes' = '1',"
    " 'write.metadata.compression-codec' = 'gzip', 'write.avro.compression-codec' = 'zstd') AS " + ROWS.format(0, 350),
    "DELETE FROM $T WHERE id % 5 = 0 OR id BETWEEN 90 AND 210",
    "UPDATE $T SET name = 'updated' WHERE id IN (1, 349)",
    add_column_with_default)
run_steps("iceberg_types", "CREATE TABLE $T USING iceberg PARTITIONED BY (flag, instant, wall_time, label, price) AS " + TYPED_ROWS)
run_steps("iceberg_orc", "CREATE TABLE $T USING iceberg TBLPROPERTIES ('write.format.default' = 'orc') AS " + ROWS.format(0, 1))
run_steps(
    "delta_classic",
    f"CREATE TABLE $T ({COLUMNS}) USING delta PARTITIONED BY (day) TBLPROPERTIES ('delta.checkpointInterval' = '3')",
    "INSERT INTO $T " + ROWS.format(0, 30),
    "DELETE FROM $T WHERE id = 1",
    "INSERT INTO $T " + ROWS.format(30, 32),
    "ALTER TABLE $T ADD COLUMN note STRING",
    "OPTIMIZE $T")
run_steps(
    "delta_features",
    f"CREATE TABLE $T ({COLUMNS}) USING delta PARTITIONED BY (day) TBLPROPERTIES ('delta.checkpointInterval' = '3', 'delta.checkpointPolicy' = 'v2',"
    " 'delta.enableDeletionVectors' = 'true', 'delta.columnMapping.mode' = 'name', 'delta.enableTypeWidening' = 'true')",
    "INSERT INTO $T " + ROWS.format(0, 30),
    "DELETE FROM $T WHERE id IN (2, 5, 10)",
    "UPDATE $T SET name = 'updated' WHERE id = 8",
    "ALTER TABLE $T RENAME COLUMN day TO sale_day",
    "ALTER TABLE $T DROP COLUMN name",
    "ALTER TABLE $T ALTER COLUMN amount TYPE DECIMAL(20, 4)")
run_steps(
    "delta_types",
    "CREATE TABLE $T USING delta PARTITIONED BY (flag, instant, wall_time, label, price) AS " + TYPED_ROWS)
run_steps(
    "delta_ids",
    "CREATE TABLE $T USING delta TBLPROPERTIES ('delta.columnMapping.mode' = 'id') AS " + TYPED_ROWS)
spark.stop()

with zipfile.ZipFile(Path(__file__).with_name("tables.zip"), "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
    for file in sorted(ROOT.rglob("*")):
        if file.is_file() and not file.name.startswith(".") and file.suffix != ".crc":
            archive.write(file, os.path.relpath(file, ROOT))
shutil.rmtree(ROOT)
