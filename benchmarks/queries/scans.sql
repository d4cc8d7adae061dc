-- sum_by_channel
SELECT channel, sum(amount) AS revenue FROM sales GROUP BY channel;

-- five_columns
SELECT store_id, channel, sum(quantity) AS unit_count, sum(amount) AS revenue, max(unit_price) AS top_price
FROM sales GROUP BY store_id, channel;

-- price_range
SELECT channel, count(*) AS sale_count, sum(quantity) AS unit_count, sum(amount) AS revenue
FROM sales WHERE unit_price BETWEEN {cost} AND {cost} + 0.29 GROUP BY channel;

-- one_customer
SELECT sale_id, sale_time, store_id, amount FROM sales
WHERE customer_id = (SELECT max(customer_id) FROM sales WHERE sale_id BETWEEN {sale} AND {sale} + 3);

-- disjunction
SELECT channel, count(*) AS sale_count FROM sales WHERE amount = {cost} OR store_id = {store} GROUP BY channel;

-- store_list
SELECT store_id, sum(amount) AS revenue FROM sales WHERE store_id IN ({store}, {category}, {subcategory}) GROUP BY store_id;

-- one_sku
SELECT * FROM product WHERE sku = (SELECT min(sku) FROM product WHERE unit_cost = {cost});

-- long_lengths
SELECT category, sum(length(description)) AS character_count FROM product WHERE unit_cost <> {cost} GROUP BY category;

-- long_sparse
SELECT product_id, description FROM product WHERE subcategory = 'subcategory_{subcategory}' AND unit_cost > {cost} / 2;

-- long_sort
SELECT product_id, description FROM product WHERE unit_cost <> {cost} ORDER BY description DESC, product_id LIMIT 100;
