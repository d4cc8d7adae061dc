-- distinct_all
SELECT count(DISTINCT customer_id), count(DISTINCT product_id), count(DISTINCT sale_id) FROM sales WHERE sale_date BETWEEN DATE '{start}' AND DATE '{end}';

-- duplicate_ids
SELECT sale_id, count(*) FROM sales WHERE sale_date BETWEEN DATE '{start}' AND DATE '{end}' GROUP BY 1 HAVING count(*) > 1 ORDER BY 1 LIMIT 10;

-- sessions
WITH gap AS (SELECT customer_id, amount, sale_time - lag(sale_time) OVER (PARTITION BY customer_id ORDER BY sale_time, sale_id) AS pause FROM sales WHERE sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND customer_id IS NOT NULL)
SELECT count(*) FILTER (WHERE pause IS NULL OR pause > INTERVAL '30 minutes') AS session_count, sum(amount) FROM gap;

-- sessions_with_nulls
WITH gap AS (SELECT customer_id, amount, sale_time - lag(sale_time) OVER (PARTITION BY customer_id ORDER BY sale_time, sale_id) AS pause FROM sales WHERE sale_date = DATE '{end}')
SELECT customer_id IS NULL, count(*) FILTER (WHERE pause IS NULL OR pause > INTERVAL '30 minutes') AS session_count, sum(amount) FROM gap GROUP BY 1 ORDER BY 1;

-- deciles
SELECT decile, count(*), sum(revenue) FROM (SELECT revenue, ntile(10) OVER (ORDER BY revenue DESC, customer_id) AS decile FROM (SELECT customer_id, sum(amount) AS revenue FROM sales WHERE sale_date BETWEEN DATE '{start}' AND DATE '{end}' GROUP BY 1) c) d GROUP BY 1 ORDER BY 1;

-- running_total_by_channel
SELECT channel, min(sale_time) FROM (SELECT channel, sale_time, sum(amount) OVER (PARTITION BY channel ORDER BY sale_time, sale_id) AS total FROM sales WHERE sale_date = DATE '{end}') r WHERE total > {revenue} GROUP BY 1 ORDER BY 1;

-- median_all
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) FROM sales WHERE sale_date BETWEEN DATE '{start}' AND DATE '{end}';

-- join_by_id
SELECT count(*), sum(a.amount - b.unit_price) FROM sales a JOIN sales b ON b.sale_id = a.sale_id + 1 WHERE a.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND b.sale_date BETWEEN DATE '{start}' AND DATE '{end}';

-- one_sale
SELECT * FROM sales WHERE sale_id = {sale};

-- one_customer
SELECT count(*), sum(amount) FROM sales WHERE sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND (customer_id + 0 = {customer} OR customer_id = {other_customer});
