# Unique keys without a built image

Problem: the planner knew that a key was unique only after a query had built its image. The first query after a start or a dimension change
therefore had another plan: it grouped by `product_name`, and could not use a view that needs the product's name from a join above it. At
full size that one query scans the fact table.

| option | verdict |
| --- | --- |
| Record exact uniqueness in the manifest at each write | Not built. No write knows which columns will be keys, so every column that looks unique needs an exact distinct count. In `product` those are the id, the SKU, the name and the 150-byte description, and in a fact table the row id. An append would have to repeat the count over the whole table. |
| Store what an image has shown in the catalog | Not built. It helps after a restart, but the first query of each version still has the slow plan, and a query would write the catalog. |
| Build the index while planning | Not built. A planner thread would wait for workers. |
| Assume it from the statistics, and verify it with the image before anything runs | Chosen. The plan needs that image anyway, nothing is stored, and a wrong guess costs one more planning. |

A plan can rely on a key without reading its table, as when an unused `LEFT JOIN` is dropped. So the assumptions are recorded where the catalog
is asked, and each gets an image, of the key alone if the plan has none. A plan with an assumption is not cached. Subqueries wait for the check,
because one that ran on a wrong assumption could raise an error that the statement does not have.

Left over: a unique key with over 10% NULLs, or whose estimate is poor, is still learned from its first image.
