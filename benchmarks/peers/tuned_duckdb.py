"""DuckDB in this process on pre-joined, sorted and compressed in-memory tables, with SQL that is rewritten for them.

Each table is divided by month, and the client names the months that a query reads."""
from dataclasses import dataclass

import duckdb
from environment import Environment
from tuned_workload import DASHBOARD_NAMES, Query, Result

ENUM_COLUMNS = {"product": ("brand", "category", "subcategory"), "store": ("region",),
                "customer_profile": ("segment", "loyalty_tier", "city"), "sales": ("channel",)}
DIMENSION_QUERIES = {
    "product": "SELECT product_id, sku, product_name, brand::brand_enum brand, category::category_enum category, "
               "subcategory::subcategory_enum subcategory, unit_cost::DECIMAL(9,2) unit_cost FROM product_file",
    "store": "SELECT store_id::SMALLINT store_id, region::region_enum region FROM store_file",
    "customer_profile": "SELECT customer_id, segment::segment_enum segment, loyalty_tier::loyalty_tier_enum loyalty_tier, "
                        "city::city_enum city FROM customer_profile_file",
}
# The last four tables are pre-aggregated for the same queries as the views in layout.sql, and have the dimensions' columns as well.
MONTHLY_QUERIES = {
    "by_store": """SELECT sale_id, sale_date, sale_time, s.store_id::SMALLINT store_id, product_id, customer_id,
        channel::channel_enum channel, quantity::TINYINT quantity, amount::DECIMAL(9,2) amount, sku, product_name, brand, category,
        subcategory, unit_cost, region, segment, loyalty_tier, city
        FROM sales_file s LEFT JOIN product USING (product_id) LEFT JOIN store USING (store_id) LEFT JOIN customer_profile USING (customer_id)
        WHERE sale_date BETWEEN DATE '{month}' AND last_day(DATE '{month}') ORDER BY sale_date, region, store_id, category""",
    "by_category": """SELECT sale_id, sale_date, sale_time, product_id, amount, sku, product_name, category, subcategory, segment, city
        FROM {by_store} ORDER BY category, sale_date, product_id""",
    "store_totals": """SELECT sale_date, region, store_id, category, count(*)::INT sale_count, sum(amount)::DECIMAL(18,2) revenue,
        sum(amount - quantity * unit_cost)::DECIMAL(18,2) margin
        FROM {by_store} WHERE category IS NOT NULL GROUP BY ALL ORDER BY region, sale_date""",
    "category_totals": """SELECT category, sale_date, product_id, product_name, sum(amount)::DECIMAL(18,2) revenue
        FROM {by_store} WHERE category IS NOT NULL GROUP BY ALL ORDER BY category, sale_date, product_id""",
    "product_totals": """SELECT sale_date, product_id, channel, brand, unit_cost, sum(quantity)::INT unit_count,
        sum(amount)::DECIMAL(18,2) revenue FROM {by_store} WHERE category IS NOT NULL GROUP BY ALL ORDER BY unit_cost""",
    "customer_totals": """SELECT segment, sale_date, customer_id, city, count(*)::INT sale_count, sum(amount)::DECIMAL(18,2) revenue
        FROM {by_store} WHERE segment IS NOT NULL GROUP BY ALL ORDER BY segment, sale_date""",
}
DATE_FILTER = "sale_date BETWEEN {start} AND {end}"
# Each query's table and text. A literal is cast to the ENUM type, because DuckDB would otherwise cast the column to VARCHAR.
PRE_JOINED_QUERIES = {
    "D1": ("by_store", "SELECT category, count(*), sum(amount) revenue, sum(amount - quantity * unit_cost) FROM {source} WHERE "
           f"{DATE_FILTER} AND region = 'region_{{region}}'::region_enum AND category IS NOT NULL GROUP BY 1 ORDER BY revenue DESC, 1"),
    "D2": ("by_category", "SELECT product_id, product_name, sum(amount) revenue FROM {source} WHERE "
           f"{DATE_FILTER} AND category = 'category_{{category}}'::category_enum GROUP BY 1, 2 ORDER BY revenue DESC, 1 LIMIT 10"),
    "D3": ("by_store", "SELECT segment, loyalty_tier, count(*), sum(amount) FROM {source} WHERE "
           f"{DATE_FILTER} AND store_id = {{store}} AND segment IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2"),
    "D4": ("by_store", "SELECT sale_id, sale_time, product_name, loyalty_tier, amount FROM {source} WHERE "
           "sale_date = {end} AND store_id = {store} AND category IS NOT NULL ORDER BY sale_time DESC, sale_id LIMIT 100"),
    "A1": ("by_store", "SELECT brand, channel, sum(quantity)::BIGINT, sum(amount) revenue FROM {source} WHERE "
           f"{DATE_FILTER} AND unit_cost > {{cost}} GROUP BY 1, 2 ORDER BY revenue DESC, 1, 2"),
    "A2": ("by_store", "SELECT customer_id, city, count(*), sum(amount) revenue FROM {source} WHERE "
           f"{DATE_FILTER} AND segment = 'segment_{{segment}}'::segment_enum GROUP BY 1, 2 ORDER BY revenue DESC, 1 LIMIT 100000"),
    "A3": ("by_category", "SELECT sale_id, sale_time, sku, product_name, segment, city, amount FROM {source} WHERE "
           f"{DATE_FILTER} AND subcategory = 'subcategory_{{subcategory}}'::subcategory_enum ORDER BY sale_time, sale_id"),
}
PRE_AGGREGATED_QUERIES = PRE_JOINED_QUERIES | {
    "D1": ("store_totals", "SELECT category, sum(sale_count)::BIGINT, sum(revenue), sum(margin) FROM {source} WHERE "
           f"{DATE_FILTER} AND region = 'region_{{region}}'::region_enum GROUP BY 1 ORDER BY 3 DESC, 1"),
    "D2": ("category_totals", "SELECT product_id, product_name, sum(revenue) FROM {source} WHERE "
           f"{DATE_FILTER} AND category = 'category_{{category}}'::category_enum GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 10"),
    "A1": ("product_totals", "SELECT brand, channel, sum(unit_count)::BIGINT, sum(revenue) FROM {source} WHERE "
           f"{DATE_FILTER} AND unit_cost > {{cost}} GROUP BY 1, 2 ORDER BY 4 DESC, 1, 2"),
    "A2": ("customer_totals", "SELECT customer_id, city, sum(sale_count)::BIGINT, sum(revenue) FROM {source} WHERE "
           f"{DATE_FILTER} AND segment = 'segment_{{segment}}'::segment_enum GROUP BY 1, 2 ORDER BY 4 DESC, 1 LIMIT 100000"),
}


def get_month_index(date_text: str) -> int:
    """`date_text` starts with YYYY-MM."""
    return int(date_text[:4]) * 12 + int(date_text[5:7])


def load_tables(connection: duckdb.DuckDBPyConnection, environment: Environment) -> None:
    """ENUM values are in string order, so that ORDER BY gives the workload's order."""
    for table, columns in ENUM_COLUMNS.items():
        connection.read_parquet(str(environment.data_directory / table / "*.parquet")).create_view(f"{table}_file")
        for column in columns:
            connection.execute(f"CREATE TYPE {column}_enum AS ENUM (SELECT DISTINCT {column} FROM {table}_file ORDER BY 1)")
    for table, sql in DIMENSION_QUERIES.items():
        connection.execute(f"CREATE TABLE {table} AS {sql}")
    connection.execute("ATTACH ':memory:' AS monthly (COMPRESS)")
    for (month,) in connection.execute("SELECT DISTINCT date_trunc('month', sale_date)::DATE::VARCHAR FROM sales_file").fetchall():
        index = get_month_index(month)
        for table, sql in MONTHLY_QUERIES.items():
            connection.execute(f"CREATE TABLE monthly.{table}_{index} AS " + sql.format(month=month, by_store=f"monthly.by_store_{index}"))
        connection.execute("CHECKPOINT monthly")


@dataclass(frozen=True)
class DuckDbClient:
    cursor: duckdb.DuckDBPyConnection
    queries: dict[str, tuple[str, str]]

    def run_query(self, query: Query) -> Result:
        """The relational API materializes a large result in parallel, whereas `execute` has less overhead."""
        table, template = self.queries[query.name]
        first_index, last_index = (get_month_index(query.parameters[bound].removeprefix("DATE '")) for bound in ("start", "end"))
        source = " UNION ALL ".join(f"FROM monthly.{table}_{index}" for index in range(first_index, last_index + 1))
        sql = template.format(source=f"({source})", **query.parameters)
        return self.cursor.execute(sql).fetchall() if query.name in DASHBOARD_NAMES else self.cursor.sql(sql).to_arrow_table()

    def release_result(self) -> None:
        """Does nothing, because the engine keeps no result."""

    def close(self) -> None:
        self.cursor.close()


class DuckDbEngine:
    """The closed loop has one single-threaded fork for each core, because Python threads keep half of the cores idle."""

    def __init__(self, connection: duckdb.DuckDBPyConnection, queries: dict[str, tuple[str, str]], core_count: int) -> None:
        self.connection, self.queries = connection, queries
        self.thread_counts = (core_count, min(4, core_count), 1)
        self.client_count = core_count
        self.server_process_ids: list[int] = []

    def create_client(self) -> DuckDbClient:
        return DuckDbClient(self.connection.cursor(), self.queries)

    def set_thread_count(self, thread_count: int) -> None:
        self.connection.execute(f"SET threads = {thread_count}")
