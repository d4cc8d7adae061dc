"""The loads that run beside the dashboards. Each returns its responses, or the sockets that are to stay open."""
import concurrent.futures

HEAVY_SQL = ("SELECT brand, channel, sum(amount) AS revenue FROM sales JOIN product USING (product_id)"
             " WHERE unit_cost > {} GROUP BY 1, 2 ORDER BY revenue DESC LIMIT 10")


def submit_queries(client, statements, thread_count, **properties):
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(lambda sql: client.submit_query(sql, **properties), statements))


def format_list(first_value, count):
    return ",".join(str(first_value + 977 * index) for index in range(count))


def format_alias(number):
    return "x" + "".join(chr(ord("a") + int(digit)) for digit in str(number))


def submit_backlog(client):
    return submit_queries(client, [HEAVY_SQL.format(index / 80) for index in range(2000)], 8)


def submit_varied_backlog(client):
    """No two statements have the same shape."""
    statements = [HEAVY_SQL.format(index / 80).replace("revenue", format_alias(index)) for index in range(2000)]
    return submit_queries(client, statements, 8)


def submit_cheap_backlog(client):
    """Each query scans no more rows than a dashboard."""
    sql = "SELECT count(DISTINCT customer_id) FROM sales WHERE sale_date > DATE '2026-12-24' AND amount > {}"
    return submit_queries(client, [sql.format(index / 100) for index in range(5000)], 8)


def submit_huge_lists(client):
    sql = "SELECT count(*) FROM sales WHERE customer_id IN ({})"
    return submit_queries(client, [sql.format(format_list(10**8 + index, 100_000)) for index in range(6)], 6, limit=1)


def keep_finished_lists(client):
    sql = "SELECT count(*) FROM product WHERE product_id IN ({})"
    return [client.submit_query(sql.format(format_list(10**8 + index, 20_000)), limit=1) for index in range(461)]


def submit_slow_plans(client):
    """Short statements that take long to plan."""
    branch = "SELECT region AS {} FROM store JOIN sales USING (store_id) WHERE sale_id = {}"
    statements = ["EXPLAIN " + " UNION ALL ".join(branch.format(format_alias(index), key) for key in range(100))
                  for index in range(100)]
    return submit_queries(client, statements, 16, limit=1)


def abandon_sorts(client):
    sql = "SELECT * FROM sales JOIN product USING (product_id) WHERE sale_date > DATE '2026-11-10' ORDER BY amount, sale_id"
    return submit_queries(client, [sql] * 90, 90, limit=100)


def fill_spool(client):
    return submit_queries(client, ["SELECT * FROM sales"] * 40, 4)


def abandon_exports(client):
    return submit_queries(client, ["SELECT * FROM sales WHERE sale_date > DATE '2026-10-01'"] * 2000, 8)


def submit_regular_expression(client):
    return [client.submit_query(r"SELECT max(length(regexp_replace(description, '(\w+)\s+', '\1_', 'g'))) FROM product")]


def open_unread_sockets(client):
    query = client.submit_query("SELECT * FROM sales LIMIT 1000000", retain=True)
    path = f"/v1/queries/{query['query_id']}/rows"
    client.send_request("GET", path + "?offset=999999")
    return [client.open_socket(f"GET {path}?limit=1000000") for _ in range(400)]


def open_idle_sockets(client):
    return [client.open_socket() for _ in range(5000)]


def send_partial_bodies(client):
    return [client.open_socket("POST /v1/queries", b" " * 4_000_000, 4_000_001) for _ in range(300)]


LOADS = {
    "none": lambda client: [],
    "backlog": submit_backlog,
    "varied-backlog": submit_varied_backlog,
    "cheap-backlog": submit_cheap_backlog,
    "huge-lists": submit_huge_lists,
    "finished-lists": keep_finished_lists,
    "slow-plans": submit_slow_plans,
    "abandoned-sorts": abandon_sorts,
    "full-spool": fill_spool,
    "abandoned-exports": abandon_exports,
    "regular-expression": submit_regular_expression,
    "unread-sockets": open_unread_sockets,
    "idle-sockets": open_idle_sockets,
    "partial-bodies": send_partial_bodies,
}
