-- monthly_summary: 365 days
SELECT date_trunc('month', sale_date) AS sale_month, count(*) AS sale_count, count(DISTINCT store_id) AS store_count,
  sum(amount) AS revenue, sum(amount) FILTER (WHERE customer_id IS NULL) AS guest_revenue
FROM sales WHERE sale_date BETWEEN {start} AND {end} GROUP BY 1 ORDER BY 1;

-- year_over_year
SELECT p.category,
  sum(CASE WHEN extract(year FROM s.sale_date) = 2026 THEN s.amount ELSE 0 END) AS this_year,
  sum(CASE WHEN extract(year FROM s.sale_date) = 2025 THEN s.amount ELSE 0 END) AS last_year
FROM sales s JOIN product p USING (product_id)
WHERE extract(month FROM s.sale_date) = extract(month FROM {end}) GROUP BY p.category ORDER BY this_year DESC;

-- calendar_month
SELECT channel, count(*) AS sale_count, sum(amount) AS revenue FROM sales
WHERE date_trunc('month', sale_time) = date_trunc('month', {end}) GROUP BY channel;

-- cast_to_date
SELECT extract(hour FROM sale_time) AS sale_hour, sum(amount) AS revenue FROM sales
WHERE CAST(sale_time AS DATE) = {end} GROUP BY 1 ORDER BY 1;

-- share_of_total: 90 days
WITH brands AS (SELECT p.brand, sum(s.amount) AS revenue FROM sales s JOIN product p ON p.product_id = s.product_id
                WHERE s.sale_date BETWEEN {start} AND {end} GROUP BY p.brand)
SELECT brand, revenue, 100.0 * revenue / (SELECT sum(revenue) FROM brands) AS percentage FROM brands
WHERE revenue > (SELECT avg(revenue) FROM brands) ORDER BY revenue DESC, brand LIMIT 50;

-- best_in_category: 30 days
WITH totals AS (SELECT p.category, p.product_id, sum(s.amount) AS revenue FROM sales s JOIN product p USING (product_id)
                WHERE s.sale_date BETWEEN {start} AND {end} GROUP BY 1, 2)
SELECT t.category, t.product_id, t.revenue FROM totals t
JOIN (SELECT category, max(revenue) AS revenue FROM totals GROUP BY category) best
  ON best.category = t.category AND best.revenue = t.revenue ORDER BY t.category;

-- purchase_frequency: 90 days
SELECT sale_count, count(*) AS customer_count, avg(revenue) AS mean_revenue
FROM (SELECT customer_id, count(*) AS sale_count, sum(amount) AS revenue FROM sales
      WHERE sale_date BETWEEN {start} AND {end} AND customer_id IS NOT NULL GROUP BY customer_id) customers
GROUP BY sale_count ORDER BY sale_count LIMIT 50;

-- cohorts: 60 days
WITH first_sales AS (SELECT customer_id, min(sale_date) AS first_date FROM sales
                     WHERE sale_date BETWEEN {start} AND {end} GROUP BY customer_id)
SELECT date_trunc('week', f.first_date) AS cohort, date_trunc('week', s.sale_date) AS sale_week,
  count(DISTINCT s.customer_id) AS customer_count
FROM sales s JOIN first_sales f ON f.customer_id = s.customer_id
WHERE s.sale_date BETWEEN {start} AND {end} GROUP BY 1, 2 ORDER BY 1, 2;

-- lost_customers: 60 days
SELECT count(*) AS customer_count FROM (
  SELECT customer_id FROM sales WHERE sale_date >= {start} AND sale_date < {end} - INTERVAL '30 days'
  EXCEPT
  SELECT customer_id FROM sales WHERE sale_date >= {end} - INTERVAL '30 days' AND sale_date <= {end}) lost;

-- unsold_products: 90 days
SELECT p.brand, count(*) AS product_count FROM product p
LEFT JOIN sales s ON s.product_id = p.product_id AND s.sale_date BETWEEN {start} AND {end}
WHERE s.sale_id IS NULL AND p.category = 'category_{category}' GROUP BY p.brand ORDER BY 2 DESC, 1 LIMIT 20;

-- all_stores: 90 days
SELECT t.store_name, t.region, count(s.sale_id) AS sale_count, coalesce(sum(s.amount), 0) AS revenue
FROM store t LEFT JOIN sales s ON s.store_id = t.store_id AND s.sale_date BETWEEN {start} AND {end}
GROUP BY t.store_name, t.region ORDER BY revenue, t.store_name LIMIT 20;

-- price_bands: 180 days
SELECT CASE WHEN unit_price < 10 THEN 'budget' WHEN unit_price < 50 THEN 'standard'
            WHEN unit_price < 150 THEN 'premium' ELSE 'luxury' END AS band,
  upper(channel) AS channel_name, count(*) AS sale_count, avg(quantity) AS mean_quantity
FROM sales WHERE sale_date BETWEEN {start} AND {end} GROUP BY 1, 2 ORDER BY 1, 2;

-- name_search: 30 days
SELECT t.region, sum(s.amount) AS revenue FROM sales s, product p, store t
WHERE s.product_id = p.product_id AND s.store_id = t.store_id AND s.sale_date BETWEEN {start} AND {end}
  AND (p.product_name ILIKE '%{code}%' OR lower(p.product_name) LIKE 'rugged oak%') GROUP BY t.region;

-- average_basket: 90 days
SELECT t.region, count(DISTINCT s.sale_id) AS sale_count, sum(s.amount) / count(DISTINCT s.sale_id) AS basket
FROM sales s JOIN store t ON t.store_id = s.store_id WHERE s.sale_date BETWEEN {start} AND {end} GROUP BY t.region;

-- bought_together: 7 days
SELECT pa.category AS first_category, pb.category AS second_category, count(*) AS pair_count
FROM sales a JOIN sales b ON a.customer_id = b.customer_id AND a.sale_date = b.sale_date AND a.sale_id < b.sale_id
JOIN product pa ON pa.product_id = a.product_id JOIN product pb ON pb.product_id = b.product_id
WHERE a.sale_date BETWEEN {start} AND {end} GROUP BY 1, 2 ORDER BY pair_count DESC, 1, 2 LIMIT 20;

-- table_overview
SELECT count(*) AS sale_count, min(sale_date) AS first_date, max(sale_date) AS last_date,
  count(DISTINCT channel) AS channel_count, count(DISTINCT store_id) AS store_count FROM sales;
