-- An addition to layout.sql for many small workers. It spreads D3 evenly over them, and each looks up only its own customers.
-- At the real density it takes 18% of the space of sales; journal/dense-test.md.
CREATE MATERIALIZED VIEW sales_by_store_customer
WITH (distribute_by = 'hash(customer_id)', cluster_by = 'sale_date, store_id, customer_id', file_rows = '8388608') AS
SELECT sale_date, store_id, customer_id, count(*) AS sale_count, sum(amount) AS revenue
FROM sales GROUP BY sale_date, store_id, customer_id;
