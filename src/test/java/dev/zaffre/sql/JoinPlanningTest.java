package dev.zaffre.sql;

import static dev.zaffre.sql.RetailCatalog.createColumn;
import static dev.zaffre.sql.RetailCatalog.createTable;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanPrinter;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.write.WritePlanner;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Estimates, join orders and images for five years of trips, and a calendar of 200 years. */
class JoinPlanningTest {
    private static final class TripCatalog implements Catalog {
        final Set<String> indexedTableNames = new HashSet<>(Set.of("calendar"));

        @Override
        public List<TableSchema> listTables() {
            return List.of(
                    createTable(
                            "calendar",
                            73_000,
                            null,
                            createRange("day_id", 0, 73_000),
                            createRange("year", 1900, 200),
                            createRange("month", 1, 12)),
                    createTable(
                            "trips",
                            1_000_000_000,
                            null,
                            createRange("trip_id", 0, 1_000_000_000),
                            createRange("day_id", 43_800, 1_825),
                            createRange("rider_id", 0, 10_000_000),
                            createRange("fare", 0, 100)),
                    createTable(
                            "claims",
                            20_000_000,
                            null,
                            createColumn("trip_id", Type.BIGINT, 10_000_000),
                            createRange("day_id", 43_800, 1_825),
                            createRange("rider_id", 0, 5_000_000)),
                    createTable(
                            "riders",
                            10_000_000,
                            null,
                            createRange("rider_id", 0, 10_000_000),
                            createRange("city", 0, 1_000)));
        }

        @Override
        public long countCandidateRows(PlanNode.Scan scan) {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean isUniqueKey(TableSchema table, List<String> columnNames) {
            return indexedTableNames.contains(table.name())
                    && columnNames.contains(table.columns().getFirst().name());
        }

        @Override
        public boolean isUnverifiedKey(TableSchema table, List<String> columnNames) {
            return !indexedTableNames.contains(table.name());
        }

        @Override
        public int getWorkerCount() {
            return 8;
        }
    }

    private static final String RIDERS_OF_A_CITY =
            "SELECT sum(fare) FROM trips JOIN riders USING (rider_id) WHERE city = ";

    private final TripCatalog catalog = new TripCatalog();
    private final QueryPlanner planner = new QueryPlanner(catalog, Configuration.DEFAULTS, 8L << 30);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT fare FROM trips JOIN calendar USING (day_id)                                       | 1000000000
            SELECT fare FROM trips JOIN calendar USING (day_id) WHERE year = 2022                     | 200000000
            SELECT fare FROM trips JOIN calendar USING (day_id) WHERE year IN (2021, 2022)            | 400000000
            SELECT fare FROM trips JOIN calendar USING (day_id) WHERE month = 3                       | 83000000
            SELECT fare FROM trips JOIN calendar USING (day_id) WHERE year = 2022 AND month = 3       | 16700000
            SELECT fare FROM trips JOIN calendar c USING (day_id) WHERE c.day_id BETWEEN 44000 AND 44072 | 40000000
            SELECT fare FROM trips WHERE day_id IN (SELECT day_id FROM calendar WHERE year = 2022)    | 200000000
            SELECT fare FROM trips JOIN riders USING (rider_id) WHERE city = 7                        | 1000000
            SELECT fare FROM trips JOIN claims USING (trip_id)                                        | 20000000
            SELECT fare FROM trips JOIN claims USING (trip_id, rider_id)                              | 20000000
            SELECT DISTINCT day_id FROM trips JOIN calendar USING (day_id) WHERE year = 2022          | 365
            SELECT DISTINCT rider_id, city FROM riders WHERE city < 100                               | 1000000
            SELECT DISTINCT day_id FROM (SELECT day_id FROM trips UNION ALL SELECT day_id FROM claims) t | 1825
            SELECT count(*) FROM trips WHERE fare < 10 GROUP BY ROLLUP (fare, day_id)                 | 18261
            """)
    void estimateIsNearTheRowsOfUniformData(String sql, long expectedRowCount) {
        assertThat(planner.plan(sql).estimatedRowCount()).isCloseTo(expectedRowCount, withinPercentage(20));
    }

    @Test
    void smallerFactTableMeetsItsDimensionBeforeItIsBuilt() {
        String sql =
                "SELECT sum(fare) FROM trips t JOIN claims c USING (rider_id) JOIN calendar d ON d.day_id = c.day_id"
                        + " WHERE year = 2022 AND month = 3";

        assertThat(explain(sql)).containsSubsequence("Scan claims", "SEMI", "BuildImage", "Scan trips");
    }

    @Test
    void largeTableBecomesASharedImageOnceItsJoinRecurs() {
        assertThat(listSharedTables(planner.plan(RIDERS_OF_A_CITY + 1))).isEmpty();
        assertThat(listSharedTables(planner.plan(RIDERS_OF_A_CITY + 2))).containsOnly("riders");
    }

    @Test
    void describingOrExplainingAStatementIsNoUse() {
        planner.describe(RIDERS_OF_A_CITY + 1);
        planner.describe(RIDERS_OF_A_CITY + 1);
        planner.plan("EXPLAIN " + RIDERS_OF_A_CITY + 1);

        assertThat(listSharedTables(planner.plan(RIDERS_OF_A_CITY + 1))).isEmpty();
        assertThat(listSharedTables(planner.plan(RIDERS_OF_A_CITY + 1))).containsOnly("riders");
    }

    @Test
    void existingImageServesAFirstQueryAndASmallerProbeSide() {
        catalog.indexedTableNames.add("riders");

        assertThat(listSharedTables(planner.plan(RIDERS_OF_A_CITY + 1))).containsOnly("riders");
        assertThat(listSharedTables(planner.plan("SELECT city FROM calendar JOIN riders ON rider_id = day_id")))
                .containsOnly("riders");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM claims a JOIN claims b ON a.rider_id = b.rider_id AND a.day_id < b.day_id",
                "SELECT b.day_id FROM claims a LEFT JOIN claims b USING (rider_id)",
                "SELECT count(*) FROM riders a JOIN riders b ON a.rider_id = b.rider_id AND a.city <> b.city",
                "SELECT count(*) FROM claims a WHERE EXISTS (SELECT 1 FROM claims b WHERE b.trip_id = a.trip_id AND b.day_id <> a.day_id)"
            })
    void repeatedSelfJoinBroadcastsNoLargeTable(String sql) {
        planner.plan(sql);

        assertThat(Plans.describeShape(planner.plan(sql))).anyMatch(fragment -> fragment.contains("PartitionedJoin"));
    }

    @Test
    void repeatedSelfJoinReducesItsBuildSideToTheKeysOfFewProbeRows() {
        String sql = "SELECT count(*) FROM claims a JOIN claims b ON a.trip_id = b.trip_id WHERE a.day_id = 44000"
                + " AND EXISTS (SELECT 1 FROM claims c WHERE c.trip_id = a.trip_id AND c.day_id <> a.day_id AND c.rider_id <> a.rider_id)";
        planner.plan(sql);

        assertThat(explain(sql)).containsPattern("Scan claims\\[trip_id, day_id, rider_id]\\s+RuntimeFilter");
    }

    @Test
    void subqueryOfOverThreeGigabytesIsPartitionedHoweverUncertainItsEstimate() {
        assertThat(explain(
                        "SELECT a.fare FROM trips a LEFT JOIN (SELECT trip_id, fare FROM trips WHERE fare + day_id > 0) b"
                                + " ON a.rider_id = b.trip_id WHERE b.fare IS DISTINCT FROM 0"))
                .contains("PartitionedJoin");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT fare FROM trips JOIN (SELECT day_id, count(*) FROM claims WHERE day_id < 43900 GROUP BY 1) c USING (day_id)",
                "SELECT fare FROM trips WHERE day_id IN (SELECT day_id FROM claims WHERE day_id < 43900)",
                "SELECT fare FROM (SELECT day_id AS d FROM claims WHERE day_id < 43900 LIMIT 5) c LEFT JOIN trips ON day_id = d"
            })
    void filterInsideOneInputCrossesTheEquality(String sql) {
        assertThat(explain(sql)).containsPattern("Scan trips.*filter=\\(day_id < 43900\\)");
    }

    /** A search of all orders would not end. */
    @ParameterizedTest
    @ValueSource(ints = {11, 25, 60})
    void everyJoinOfALargeGraphHasAKey(int joinCount) {
        String joins = IntStream.rangeClosed(1, joinCount)
                .mapToObj(index -> " JOIN calendar c%d ON c%1$d.day_id = c%d.day_id + %1$d".formatted(index, index / 3))
                .collect(Collectors.joining());

        assertThat(explain("SELECT count(*) FROM trips c0" + joins))
                .contains("Scan trips")
                .doesNotContainPattern("Join.* keys=\\[]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MERGE INTO riders r USING (VALUES (1, 2), (5, 6)) c (id, city) ON rider_id = id WHEN MATCHED THEN UPDATE SET city = c.city",
                "MERGE INTO riders r USING (VALUES (1, 2), (5, 6)) c (id, city) ON rider_id = id WHEN MATCHED THEN DELETE"
                        + " WHEN NOT MATCHED THEN INSERT VALUES (id, c.city)",
                "UPDATE riders SET city = c.city FROM (VALUES (1, 2), (5, 6)) c (id, city) WHERE rider_id = id",
                "DELETE FROM riders USING (VALUES (1), (5)) c (id) WHERE rider_id = id"
            })
    void smallChangeOfALargeTableBuildsNoImageOfAllItsRowIds(String sql) {
        catalog.indexedTableNames.add("riders");

        QueryPlan query = requireNonNull(new WritePlanner(planner, catalog, new SqlStatement(sql))
                        .planStatement()
                        .rows())
                .query();

        assertThat(listSharedTables(query)).isEmpty();
    }

    private String explain(String sql) {
        return PlanPrinter.print(planner.plan(sql));
    }

    private static List<String> listSharedTables(QueryPlan plan) {
        return plan.images().stream()
                .filter(ImageSpec.TableImage.class::isInstance)
                .map(image -> ((ImageSpec.TableImage) image).tableName())
                .toList();
    }

    private static TableColumn createRange(String name, long minimum, long valueCount) {
        return new TableColumn(
                name,
                Type.BIGINT,
                valueCount,
                8,
                Literal.of(Type.BIGINT, minimum),
                Literal.of(Type.BIGINT, minimum + valueCount - 1));
    }
}
