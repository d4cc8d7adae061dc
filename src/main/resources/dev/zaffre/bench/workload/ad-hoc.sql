-- slice_hour_by_channel
SELECT CAST(EXTRACT(HOUR FROM s.sale_time) AS INTEGER) AS sale_hour, s.channel, count(*) AS sale_count, sum(s.amount) AS revenue
FROM sales s
WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}'
GROUP BY 1, 2 ORDER BY 1, 2;

-- slice_brands_of_store
SELECT p.brand, sum(s.quantity) AS unit_count, sum(s.amount) AS revenue, sum(s.amount - s.quantity * p.unit_cost) AS margin
FROM sales s JOIN product p ON s.product_id = p.product_id
WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND s.store_id = {store}
GROUP BY p.brand ORDER BY margin DESC, p.brand LIMIT 50;

-- slice_low_margin_by_region
SELECT t.region, p.category, count(*) AS sale_count, sum(s.amount) AS revenue, sum(s.quantity * (p.unit_cost * {markup} - s.unit_price)) AS margin_shortfall
FROM sales s JOIN product p ON s.product_id = p.product_id JOIN store t ON s.store_id = t.store_id
WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND s.unit_price < p.unit_cost * {markup}
GROUP BY t.region, p.category ORDER BY t.region, p.category;

-- slice_largest_anonymous_sales
SELECT s.sale_id, s.sale_time, t.store_name, p.product_name, s.quantity, s.amount
FROM sales s JOIN product p ON s.product_id = p.product_id JOIN store t ON s.store_id = t.store_id
WHERE s.sale_date = DATE '{end}' AND s.channel = '{channel}' AND s.customer_id IS NULL AND s.quantity >= 8
ORDER BY s.amount DESC, s.sale_id LIMIT 200;

-- distinct_customers_by_day_and_region
SELECT s.sale_date, t.region, count(DISTINCT s.customer_id) AS customer_count, sum(s.amount) AS revenue
FROM sales s JOIN store t ON s.store_id = t.store_id
WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND s.channel = '{channel}'
GROUP BY s.sale_date, t.region ORDER BY s.sale_date, t.region;

-- distinct_reach_of_subcategories
SELECT p.subcategory, count(DISTINCT s.customer_id) AS customer_count, count(DISTINCT s.product_id) AS product_count, count(*) AS sale_count
FROM sales s JOIN product p ON s.product_id = p.product_id
WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND p.category = 'category_{category}'
GROUP BY p.subcategory ORDER BY p.subcategory;

-- cohort_subcategory_retention
WITH activity AS (
    SELECT DISTINCT s.customer_id, s.sale_date
    FROM sales s JOIN product p ON s.product_id = p.product_id
    WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND p.subcategory = 'subcategory_{subcategory}' AND s.customer_id IS NOT NULL
), cohort AS (
    SELECT customer_id, min(sale_date) AS cohort_date FROM activity GROUP BY customer_id
)
SELECT c.cohort_date, a.sale_date - c.cohort_date AS day_offset, count(*) AS customer_count
FROM cohort c JOIN activity a ON a.customer_id = c.customer_id
GROUP BY 1, 2 ORDER BY 1, 2;

-- cohort_active_days_by_region
WITH activity AS (
    SELECT t.region, s.customer_id, min(s.sale_date) AS first_date, count(DISTINCT s.sale_date) AS active_day_count, sum(s.amount) AS revenue
    FROM sales s JOIN store t ON s.store_id = t.store_id
    WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND s.channel = '{channel}' AND s.customer_id IS NOT NULL AND t.region IN ('region_{region}', 'region_{other_region}')
    GROUP BY t.region, s.customer_id
)
SELECT region, first_date, active_day_count, count(*) AS customer_count, sum(revenue) AS revenue
FROM activity GROUP BY region, first_date, active_day_count ORDER BY region, first_date, active_day_count;

-- basket_category_pairs_in_stores
WITH basket AS (
    SELECT DISTINCT s.sale_date, s.store_id, s.customer_id, p.category
    FROM sales s JOIN product p ON s.product_id = p.product_id
    WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND s.store_id IN ({stores}) AND s.customer_id IS NOT NULL
)
SELECT a.category AS first_category, b.category AS second_category, count(*) AS basket_count
FROM basket a JOIN basket b
    ON a.sale_date = b.sale_date AND a.store_id = b.store_id AND a.customer_id = b.customer_id AND a.category < b.category
GROUP BY a.category, b.category ORDER BY basket_count DESC, first_category, second_category LIMIT 100;

-- repeat_purchase_of_same_product
SELECT p.brand, count(DISTINCT a.customer_id) AS repeat_customer_count, count(DISTINCT b.sale_id) AS repeat_sale_count
FROM sales a JOIN product p ON a.product_id = p.product_id
JOIN sales b ON b.customer_id = a.customer_id AND b.product_id = a.product_id AND b.sale_time > a.sale_time
WHERE a.sale_date = DATE '{start}' AND b.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND p.category = 'category_{category}'
GROUP BY p.brand ORDER BY repeat_customer_count DESC, p.brand LIMIT 100;

-- window_channel_transitions_per_customer
WITH transition AS (
    SELECT s.channel, s.amount, lag(s.channel) OVER (PARTITION BY s.customer_id ORDER BY s.sale_time, s.sale_id) AS previous_channel
    FROM sales s JOIN product p ON s.product_id = p.product_id
    WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND p.category = 'category_{category}' AND s.customer_id IS NOT NULL
)
SELECT coalesce(previous_channel, 'none') AS previous_channel, channel, count(*) AS sale_count, sum(amount) AS revenue
FROM transition GROUP BY 1, 2 ORDER BY 1, 2;

-- window_top_products_per_store
WITH ranked AS (
    SELECT s.store_id, s.product_id, sum(s.amount) AS revenue,
        row_number() OVER (PARTITION BY s.store_id ORDER BY sum(s.amount) DESC, s.product_id) AS revenue_rank
    FROM sales s JOIN store t ON s.store_id = t.store_id
    WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND t.region = 'region_{region}'
    GROUP BY s.store_id, s.product_id
)
SELECT r.store_id, r.revenue_rank, r.product_id, p.product_name, r.revenue
FROM ranked r LEFT JOIN product p ON r.product_id = p.product_id
WHERE r.revenue_rank <= 5 ORDER BY r.store_id, r.revenue_rank;

-- period_store_channel_first_and_last_day
SELECT s.store_id, s.channel,
    sum(CASE WHEN s.sale_date = DATE '{start}' THEN s.amount ELSE 0 END) AS first_day_revenue,
    sum(CASE WHEN s.sale_date = DATE '{end}' THEN s.amount ELSE 0 END) AS last_day_revenue,
    sum(CASE WHEN s.sale_date = DATE '{end}' THEN s.amount ELSE 0 END) - sum(CASE WHEN s.sale_date = DATE '{start}' THEN s.amount ELSE 0 END) AS revenue_change
FROM sales s
WHERE s.sale_date IN (DATE '{start}', DATE '{end}')
GROUP BY s.store_id, s.channel ORDER BY revenue_change, s.store_id, s.channel LIMIT 100;

-- period_brand_growth_between_halves
WITH half AS (
    SELECT p.brand, 2 * (s.sale_date - DATE '{start}') <= DATE '{end}' - DATE '{start}' AS is_first_half,
        sum(s.amount) AS revenue, count(DISTINCT s.sale_date) AS day_count
    FROM sales s JOIN product p ON s.product_id = p.product_id JOIN store t ON s.store_id = t.store_id
    WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND t.region = 'region_{region}'
    GROUP BY 1, 2
)
SELECT a.brand, a.revenue AS first_half_revenue, b.revenue AS second_half_revenue,
    (CAST(b.revenue AS DOUBLE PRECISION) / b.day_count) / (CAST(a.revenue AS DOUBLE PRECISION) / a.day_count) AS daily_revenue_ratio
FROM half a LEFT JOIN half b ON b.brand = a.brand AND NOT b.is_first_half
WHERE a.is_first_half ORDER BY a.revenue DESC, a.brand LIMIT 500;

-- percentile_amount_by_channel
SELECT s.channel, count(*) AS sale_count,
    percentile_disc(0.5) WITHIN GROUP (ORDER BY s.amount) AS median_amount,
    percentile_disc(0.95) WITHIN GROUP (ORDER BY s.amount) AS p95_amount
FROM sales s JOIN store t ON s.store_id = t.store_id
WHERE s.sale_date = DATE '{end}' AND t.region = 'region_{region}'
GROUP BY s.channel ORDER BY s.channel;

-- percentile_customer_spend_by_subcategory
WITH spend AS (
    SELECT p.subcategory, s.customer_id, CAST(sum(s.amount) AS DOUBLE PRECISION) AS revenue
    FROM sales s JOIN product p ON s.product_id = p.product_id
    WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND p.category = 'category_{category}' AND s.customer_id IS NOT NULL
    GROUP BY p.subcategory, s.customer_id
)
SELECT subcategory, count(*) AS customer_count,
    percentile_cont(0.5) WITHIN GROUP (ORDER BY revenue) AS median_spend,
    percentile_cont(0.9) WITHIN GROUP (ORDER BY revenue) AS p90_spend
FROM spend GROUP BY subcategory ORDER BY subcategory;

-- semi_join_other_purchases_of_brand_buyers
SELECT p.category, count(*) AS sale_count, sum(s.amount) AS revenue
FROM sales s JOIN product p ON s.product_id = p.product_id
WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND p.brand <> 'brand_{brand}' AND s.customer_id IN (
    SELECT b.customer_id FROM sales b JOIN product q ON b.product_id = q.product_id
    WHERE b.sale_date = DATE '{start}' AND q.brand = 'brand_{brand}')
GROUP BY p.category ORDER BY revenue DESC, p.category;

-- anti_join_products_unsold_in_store
SELECT p.product_id, p.sku, p.product_name, p.unit_cost
FROM product p
WHERE p.subcategory = 'subcategory_{subcategory}' AND NOT EXISTS (
    SELECT 1 FROM sales s WHERE s.product_id = p.product_id AND s.store_id = {store} AND s.sale_date BETWEEN DATE '{start}' AND DATE '{end}')
ORDER BY p.unit_cost DESC, p.product_id LIMIT 1000;

-- rollup_region_channel_category
SELECT t.region, s.channel, p.category, grouping(t.region, s.channel, p.category) AS grouping_level,
    sum(s.quantity) AS unit_count, sum(s.amount) AS revenue
FROM sales s JOIN product p ON s.product_id = p.product_id JOIN store t ON s.store_id = t.store_id
WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}'
GROUP BY ROLLUP (t.region, s.channel, p.category)
ORDER BY grouping_level, t.region NULLS LAST, s.channel NULLS LAST, p.category NULLS LAST;

-- search_product_name_by_region
SELECT t.region, s.sale_date, sum(s.quantity) AS unit_count, sum(s.amount) AS revenue
FROM sales s JOIN product p ON s.product_id = p.product_id JOIN store t ON s.store_id = t.store_id
WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND p.product_name ILIKE '%{name}%'
GROUP BY t.region, s.sale_date ORDER BY t.region, s.sale_date;

-- search_description_top_products
SELECT p.product_id, p.product_name, p.brand, count(DISTINCT s.store_id) AS store_count, sum(s.amount) AS revenue
FROM sales s JOIN product p ON s.product_id = p.product_id
WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND s.channel = '{channel}'
    AND p.description LIKE '%{word}%' AND p.description LIKE '%{other_word}%' AND p.description NOT LIKE '%{excluded_word}%'
GROUP BY p.product_id, p.product_name, p.brand ORDER BY revenue DESC, p.product_id LIMIT 100;

-- history_latest_sales_of_customer
SELECT s.sale_id, s.sale_time, t.store_name, s.channel, p.product_name, s.quantity, s.amount
FROM sales s JOIN store t ON s.store_id = t.store_id LEFT JOIN product p ON s.product_id = p.product_id
WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND s.customer_id = {customer}
ORDER BY s.sale_time DESC, s.sale_id LIMIT 1000;

-- profile_birth_decade_of_subcategory_buyers
SELECT c.birth_year - c.birth_year % 10 AS birth_decade, c.loyalty_tier, count(*) AS sale_count, sum(s.amount) AS revenue
FROM sales s JOIN product p ON s.product_id = p.product_id JOIN customer_profile c ON s.customer_id = c.customer_id
WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND p.subcategory = 'subcategory_{subcategory}'
GROUP BY 1, 2 ORDER BY 1, 2;

-- profile_top_spenders_in_region
WITH spend AS (
    SELECT s.customer_id, count(*) AS sale_count, sum(s.amount) AS revenue
    FROM sales s JOIN store t ON s.store_id = t.store_id
    WHERE s.sale_date BETWEEN DATE '{start}' AND DATE '{end}' AND s.channel = '{channel}' AND t.region = 'region_{region}' AND s.customer_id IS NOT NULL
    GROUP BY s.customer_id ORDER BY revenue DESC, s.customer_id LIMIT 5000
)
SELECT x.customer_id, c.segment, c.loyalty_tier, c.city, x.sale_count, x.revenue
FROM spend x LEFT JOIN customer_profile c ON x.customer_id = c.customer_id
ORDER BY x.revenue DESC, x.customer_id;
