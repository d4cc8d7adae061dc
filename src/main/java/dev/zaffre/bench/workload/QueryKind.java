package dev.zaffre.bench.workload;

/** The nine queries of the retail workload. {@link WorkloadQuery} fills in the parameters that start with a colon. */
public enum QueryKind {
    D1("""
            SELECT p.category, count(*) AS sale_count, sum(s.amount) AS revenue,
              sum(s.amount - s.quantity * p.unit_cost) AS margin
            FROM sales s JOIN product p ON s.product_id = p.product_id JOIN store t ON s.store_id = t.store_id
            WHERE s.sale_date BETWEEN :start AND :end AND t.region = 'region_:parameter'
            GROUP BY p.category ORDER BY revenue DESC, p.category"""),
    D2("""
            SELECT p.product_id, p.product_name, sum(s.amount) AS revenue
            FROM sales s JOIN product p ON s.product_id = p.product_id
            WHERE s.sale_date BETWEEN :start AND :end AND p.category = 'category_:parameter'
            GROUP BY p.product_id, p.product_name ORDER BY revenue DESC, p.product_id LIMIT 10"""),
    D3("""
            SELECT c.segment, c.loyalty_tier, count(*) AS sale_count, sum(s.amount) AS revenue
            FROM sales s JOIN customer_profile c ON s.customer_id = c.customer_id
            WHERE s.sale_date BETWEEN :start AND :end AND s.store_id = :parameter
            GROUP BY c.segment, c.loyalty_tier ORDER BY c.segment, c.loyalty_tier"""),
    D4("""
            SELECT s.sale_id, s.sale_time, p.product_name, c.loyalty_tier, s.amount
            FROM sales s JOIN product p ON s.product_id = p.product_id
              LEFT JOIN customer_profile c ON s.customer_id = c.customer_id
            WHERE s.sale_date = :end AND s.store_id = :parameter
            ORDER BY s.sale_time DESC, s.sale_id LIMIT 100"""),
    A1("""
            SELECT p.brand, s.channel, sum(s.quantity) AS unit_count, sum(s.amount) AS revenue
            FROM sales s JOIN product p ON s.product_id = p.product_id
            WHERE s.sale_date BETWEEN :start AND :end AND p.unit_cost > :cost:filters
            GROUP BY p.brand, s.channel ORDER BY revenue DESC, p.brand, s.channel"""),
    A2("""
            SELECT s.customer_id, c.city, count(*) AS sale_count, sum(s.amount) AS revenue
            FROM sales s JOIN customer_profile c ON s.customer_id = c.customer_id
            WHERE s.sale_date BETWEEN :start AND :end AND c.segment = 'segment_:parameter'
            GROUP BY s.customer_id, c.city ORDER BY revenue DESC, s.customer_id LIMIT 100000"""),
    A3("""
            SELECT s.sale_id, s.sale_time, p.sku, p.product_name, c.segment, c.city, s.amount
            FROM sales s JOIN product p ON s.product_id = p.product_id
              LEFT JOIN customer_profile c ON s.customer_id = c.customer_id
            WHERE s.sale_date BETWEEN :start AND :end AND p.subcategory = 'subcategory_:parameter':filters
            ORDER BY s.sale_time, s.sale_id"""),
    E1("""
            SELECT s.sale_id, s.sale_time, s.store_id, p.sku, p.category, c.segment, s.quantity, s.amount
            FROM sales s JOIN product p ON s.product_id = p.product_id
              LEFT JOIN customer_profile c ON s.customer_id = c.customer_id
            WHERE s.sale_date BETWEEN :start AND :end:filters"""),
    E2(E1.template + "\nORDER BY s.amount DESC, s.sale_id");

    private final String template;

    QueryKind(String template) {
        this.template = template;
    }

    public boolean isOrdered() {
        return this != E1;
    }

    public boolean isDashboard() {
        return compareTo(D4) <= 0;
    }

    public boolean isExport() {
        return this == E1 || this == E2;
    }

    String getTemplate() {
        return template;
    }
}
