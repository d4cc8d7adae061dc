package dev.zaffre.lookup;

import java.util.List;
import java.util.Random;

/**
 * Draws queries that combine the sales of each customer after a lookup of the table {@code PROFILE}. The first column of a result identifies
 * a customer or one day of a customer, whose rows depend on no other profile.
 */
final class LookupShapes {
    /** Each has the columns sale_id, label, k, day and amount. The label identifies the lookup key k. */
    private static final List<String> FACTS = List.of(
            "SELECT sale_id, id AS label, id AS k, day, amount FROM sale",
            "SELECT sale_id, 'C-' || id AS label, id AS k, day, amount FROM sale",
            "SELECT sale_id, CASE WHEN id < 0 THEN -1 ELSE id END AS label, id AS k, day, amount FROM sale",
            "SELECT sale_id, id AS label, abs(id) + 7 AS k, day, amount FROM sale",
            "SELECT sale_id, reverse(id::text) AS label, id::integer AS k, day, amount FROM sale",
            "SELECT sale_id, c.id AS label, s.id AS k, day, amount FROM customer c LEFT JOIN sale s ON s.id = c.id",
            "SELECT sale_id, c.name AS label, s.id AS k, day, amount FROM sale s JOIN customer c ON s.id = c.id",
            "SELECT sale_id, coalesce(c.id, s.id) AS label, s.id AS k, day, amount FROM sale s FULL JOIN customer c ON s.id = c.id",
            "SELECT sale_id, dense_rank() OVER (ORDER BY id) AS label, id AS k, day, amount FROM sale",
            "SELECT min(sale_id) AS sale_id, id AS label, max(id) AS k, day, sum(amount) AS amount FROM sale GROUP BY id, day",
            "SELECT sale_id, id AS label, id AS k, day, amount FROM sale WHERE day < 2"
                    + " UNION ALL SELECT sale_id, id, id, day, 2 * amount FROM sale WHERE day >= 2");

    /** Each adds the column flag to the facts. */
    private static final List<String> LOOKUPS = List.of(
            "SELECT f.*, flag FROM (%s) f JOIN PROFILE p ON p.id = f.k",
            "SELECT f.*, flag FROM (%s) f JOIN PROFILE p ON p.id = f.k WHERE flag = 1",
            "SELECT f.*, flag FROM (%s) f JOIN PROFILE p ON p.id = f.k AND flag * day < 2",
            "SELECT f.*, flag FROM (%s) f LEFT JOIN PROFILE p ON p.id = f.k AND flag = 1",
            "SELECT f.*, flag FROM (%s) f LEFT JOIN (SELECT id, flag + 1 AS flag FROM PROFILE) p ON p.id = f.k AND p.flag = f.day",
            "SELECT f.*, 1 AS flag FROM (%s) f WHERE k IN (SELECT id FROM PROFILE WHERE flag = 1)",
            "SELECT f.*, 0 AS flag FROM (%s) f WHERE NOT EXISTS (SELECT 1 FROM PROFILE p WHERE p.id = f.k AND flag = 1)",
            "SELECT f.*, p.flag + q.flag AS flag FROM (%s) f JOIN PROFILE p ON p.id = f.k JOIN PROFILE q ON q.id = f.k",
            "SELECT f.*, (SELECT flag FROM PROFILE p WHERE p.id = f.k) AS flag FROM (%s) f");

    /** Each defines the WITH query j. */
    private static final List<String> DEFINITIONS = List.of(
            "j AS (%1$s)",
            "j AS (%1$s)",
            "j AS (SELECT * FROM (%1$s) a WHERE day < 2 UNION ALL SELECT * FROM (%1$s) b WHERE day >= 2)",
            "j AS (SELECT * FROM (%1$s) a WHERE day < 3 UNION SELECT * FROM (%1$s) b WHERE day >= 1)",
            "j AS (%1$s ORDER BY sale_id LIMIT 100000)",
            "m AS MATERIALIZED (%1$s), j AS (SELECT * FROM m WHERE amount <= (SELECT max(amount) + 9 FROM m))",
            "m AS (%1$s), j AS (SELECT a.* FROM m a JOIN m b USING (sale_id))",
            "m AS (%1$s), j AS (SELECT m.* FROM customer c RIGHT JOIN m ON c.id = m.sale_id)");

    /** Each has the columns label and total, a BIGINT. */
    private static final List<String> CONSUMERS = List.of(
            "SELECT label, count(*) AS total FROM j GROUP BY label",
            "SELECT label, sum(amount)::bigint AS total FROM j GROUP BY label, flag",
            "SELECT label, sum(amount * flag)::bigint AS total FROM j GROUP BY label",
            "SELECT label || '/' || day AS label, count(*) + count(flag) AS total FROM j GROUP BY j.label, day",
            "SELECT label, count(DISTINCT day + flag) + 10 * count(*) AS total FROM j GROUP BY label",
            "SELECT label, count(*) + sum(flag)::bigint AS total FROM j GROUP BY label, ROLLUP (day)",
            "SELECT label, (sum(amount + flag) OVER (PARTITION BY label))::bigint AS total FROM j",
            "SELECT label, 10 * rank() OVER (PARTITION BY label ORDER BY day) + flag AS total FROM j",
            "SELECT DISTINCT label, flag::bigint AS total FROM j",
            "SELECT label, max(n) AS total FROM (SELECT label, count(*) AS n FROM j GROUP BY label, flag) g GROUP BY label",
            "SELECT 17 AS label, count(*) + sum(flag)::bigint AS total FROM j WHERE k = 17",
            "SELECT id AS label, (SELECT count(*) + sum(flag)::bigint FROM j WHERE j.k = c.id) AS total FROM customer c");

    /** Each fills the empty table result. */
    private static final List<String> WRITES = List.of(
            "INSERT INTO result %s",
            "MERGE INTO result r USING (%s) q ON r.label = q.label WHEN NOT MATCHED THEN INSERT VALUES (q.label, q.total)");

    private final Random random;

    LookupShapes(long seed) {
        random = new Random(seed);
    }

    /** Returns a query with the columns label, a VARCHAR, and total. */
    String drawQuery() {
        String definition =
                drawElement(DEFINITIONS).formatted(drawElement(LOOKUPS).formatted(drawElement(FACTS)));
        return "WITH %s SELECT label::text AS label, total FROM (%s) t".formatted(definition, drawElement(CONSUMERS));
    }

    String drawWrite(String query) {
        return drawElement(WRITES).formatted(query);
    }

    private String drawElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
