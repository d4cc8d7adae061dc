package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A correlated subquery must not fail for the inner rows that no outer row selects. */
class CorrelatedErrorTest {
    @AutoClose
    private static WriteCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        cluster = new WriteCluster(root, Map.of());
        cluster.fetchRows("CREATE TABLE divisors AS SELECT * FROM (VALUES (1, 0), (2, 1), (3, 2)) v(id, divisor)");
    }

    @Test
    void aSelectedValueIsComputedOnlyForMatchingRows() throws IOException {
        assertSkipsUnmatchedRows("10 / b.divisor");
    }

    @Test
    @ExpectedToFail(
            value = "Division by zero: the subquery aggregates the rows of every key before its join",
            withExceptions = ZaffreException.class)
    void anAggregateIsComputedOnlyForMatchingRows() throws IOException {
        assertSkipsUnmatchedRows("sum(10 / b.divisor)");
    }

    private static void assertSkipsUnmatchedRows(String value) throws IOException {
        assertThat(cluster.fetchRows("SELECT (SELECT " + value
                        + " FROM divisors b WHERE b.id = a.id) FROM divisors a WHERE divisor > 0"))
                .containsExactlyInAnyOrder("[10]", "[5]");
    }
}
