package dev.zaffre.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.LiteralRows;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.ast.SyntaxTrees;
import dev.zaffre.transport.codec.RecordCodec;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans queries of a catalog with 100,000 columns and 30 MB of views. */
class LargeCatalogTest {
    private static final int LITERAL_BYTES = 10;
    private static final List<TableColumn> COLUMNS = IntStream.range(0, 100)
            .mapToObj(index -> new TableColumn("column_" + index, Type.BIGINT, 0, 8, null, null))
            .toList();
    private static final List<TableSchema> TABLES = IntStream.range(0, 1_000)
            .mapToObj(index -> new TableSchema("t" + index, "1", COLUMNS, 0, null, null))
            .toList();

    /** Every second relation is a view. */
    private record LargeCatalog() implements Catalog {
        private static final PlainView VIEW =
                new PlainView("ann", "SELECT '" + "x".repeat(60_000) + "'", List.of(), new ViewBinding(Map.of()));

        @Override
        public List<TableSchema> listTables() {
            return TABLES;
        }

        @Override
        public PlainView findPlainView(String key) {
            return key.charAt(key.length() - 1) % 2 == 1 ? VIEW : null;
        }

        @Override
        public long countCandidateRows(PlanNode.Scan scan) {
            return 0;
        }

        @Override
        public boolean isUniqueKey(TableSchema table, List<String> columnNames) {
            return false;
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM information_schema.columns WHERE table_name = 't7'",
                "SELECT * FROM information_schema.column_privileges WHERE table_name LIKE 't77_'",
                "SELECT * FROM pg_attribute WHERE attrelid = 't7'::regclass AND attnum > 0",
                "SELECT attname FROM pg_attribute, pg_class c, pg_namespace n"
                        + " WHERE c.oid = attrelid AND n.oid = relnamespace AND nspname = 'public' AND relname ~ '^(t7)$'",
                "SELECT attname FROM pg_class c LEFT JOIN pg_attribute ON c.oid = attrelid WHERE relname = 't7'",
                "SELECT attname FROM pg_attribute WHERE attrelid IN (SELECT oid FROM pg_class WHERE relname = 't7')",
                "SELECT (SELECT max(attname) FROM pg_attribute WHERE attrelid = c.oid) FROM pg_class c WHERE relname = 't7'",
                "SELECT definition FROM pg_views WHERE viewname = 't7'",
                "SELECT pg_get_viewdef('t7')",
                "SELECT pg_get_viewdef(c.oid, true) FROM pg_class c WHERE relname = 't7'",
                "SELECT has_column_privilege('t8', attname, 'SELECT') FROM pg_attribute WHERE attrelid = 't8'::regclass"
            })
    void planHasOnlyTheRowsOfTheSelectedRelations(String sql) {
        assertThat(measureUncompressedPlan(planQuery(sql))).isLessThan(600_000);
    }

    @Test
    void allRowsAreCompressed() {
        QueryPlan plan = planQuery("SELECT * FROM information_schema.columns");

        assertThat(QueryPlanner.estimateHeapBytes(plan)).isLessThan(8 << 20);
        assertThat(measureUncompressedPlan(plan)).isGreaterThan(8 << 20);
    }

    /** A compressed value counts like the shortest literal. */
    private static long measureUncompressedPlan(QueryPlan plan) {
        long byteCount = RecordCodec.measureValue(plan, Long.MAX_VALUE);
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            for (PlanNode.Values values : SyntaxTrees.findNodes(plan, PlanNode.Values.class)) {
                for (byte[] bytes : values.frames()) {
                    Buffer frame = LiteralRows.decompressFrame(bytes, memory.allocate(Long.BYTES), memory);
                    byteCount += (long) LITERAL_BYTES * values.types().size() * BatchDecoder.getRowCount(frame);
                }
            }
        }
        return byteCount;
    }

    private static QueryPlan planQuery(String sql) {
        return new PlanningBudget(16 << 20, "the limit of the test", _ -> {})
                .runPlanning(() -> new QueryPlanner(new LargeCatalog(), Configuration.DEFAULTS).plan(sql));
    }
}
