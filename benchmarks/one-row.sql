SELECT 1;
SELECT store_name FROM store WHERE store_id = 17;
