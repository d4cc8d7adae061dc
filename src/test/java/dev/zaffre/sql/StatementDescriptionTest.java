package dev.zaffre.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementDescriptionTest {
    private static final QueryPlanner PLANNER = new QueryPlanner(new RetailCatalog(), Configuration.DEFAULTS);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 1                                                            | []
            SELECT ?, ?::smallint, CAST(? AS DATE)                              | [VARCHAR, EXACT, DATE]
            SELECT 1 FROM sales WHERE ? AND ? < sale_time AND channel LIKE ?    | [BOOLEAN, TIMESTAMP, VARCHAR]
            SELECT 1 FROM sales WHERE sale_date NOT BETWEEN ? AND ?             | [DATE, DATE]
            SELECT sale_date + ? FROM sales WHERE store_id IN (?, ?) LIMIT ?    | [EXACT, COMPARED, COMPARED, BIGINT]
            SELECT CASE WHEN ? THEN sale_date ELSE ? END FROM sales             | [BOOLEAN, DATE]
            SELECT 1 FROM sales WHERE $1 IS NULL OR sale_date = $1              | [DATE]
            SELECT 1 FROM customer_profile WHERE customer_id IN (?, ?)          | [BIGINT, BIGINT]
            SELECT 1 FROM sales WHERE sale_time > now() - ?::int * INTERVAL '1 day' | [EXACT]
            SELECT round(amount, ?::int), substring(channel, ?::int) FROM sales | [EXACT, EXACT]
            EXPLAIN SELECT 1 WHERE EXISTS (SELECT 1 FROM sales WHERE sale_id = ?) | [BIGINT]
            """)
    void aParameterHasTheTypeOfItsContext(String sql, String expectedTypes) {
        assertThat(PLANNER.describe(sql).parameterTypes()).hasToString(expectedTypes);
    }

    @Test
    void parameterThatIsCastToUuidIsText() {
        assertThat(new QueryPlanner(new RetailCatalog(), Configuration.DEFAULTS)
                        .describe("SELECT ?::uuid = ?")
                        .parameterTypes())
                .extracting(parameter -> parameter.type().toString())
                .containsExactly("VARCHAR", "VARBINARY");
    }
}
