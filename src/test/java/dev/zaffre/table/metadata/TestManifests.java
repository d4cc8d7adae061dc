package dev.zaffre.table.metadata;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.parquet.ChunkStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Manifests of a table {@code t} whose file {@code n} has the id {@code n}, two splits, and only the value {@code n} in {@code x}. */
public final class TestManifests {
    public static final int ROWS_PER_SPLIT = 100;

    private TestManifests() {}

    public static Manifest createManifest(int fileCount, IntFunction<List<String>> selectWorkers) {
        List<Manifest.Entry> entries = IntStream.range(0, fileCount)
                .mapToObj(id -> new Manifest.Entry(
                        id,
                        "t/" + id,
                        1,
                        selectWorkers.apply(id),
                        List.of(ROWS_PER_SPLIT, ROWS_PER_SPLIT),
                        Map.of("x", ChunkStatistics.ofConstant(Literal.of(Type.BIGINT, id)))))
                .toList();
        TableColumn column = new TableColumn("x", Type.BIGINT, fileCount, 8, null, null);
        return Manifest.of(new TableSchema("t", "1", List.of(column), Manifest.countRows(entries), null), 2, entries);
    }

    public static TableProperties createLayout(
            TableProperties.@Nullable Partitioning partitioning,
            TableProperties.@Nullable Distribution distribution,
            int fileRowCount) {
        return new TableProperties(partitioning, distribution, List.of(), fileRowCount, List.of(), null, null, 0);
    }

    /** Returns a scan with the filter {@code x function values}. */
    public static PlanNode.Scan createScan(ScalarFunction function, long... values) {
        List<Expression> arguments = new ArrayList<>(List.of(new ColumnReference(0, Type.BIGINT)));
        LongStream.of(values).forEach(value -> arguments.add(Literal.of(Type.BIGINT, value)));
        return new PlanNode.Scan(
                "t",
                "1",
                List.of(new Column("x", Type.BIGINT)),
                new Expression.Call(function, arguments, Type.BOOLEAN),
                List.of());
    }

    public static SplitSelection selectSplits(ManifestIndex table, PlanNode.Scan scan) {
        return new TableSplits(table).listCandidates(scan);
    }

    /** Returns the first of the two splits of each file, as if a filter had pruned the second. */
    public static SplitSelection selectFirstSplits(ManifestIndex table, SplitSelection.Scope scope) {
        TableSplits splits = new TableSplits(table);
        SplitSelection firstSplits =
                splits.selectSplits(splits.listCandidates(createScan(ScalarFunction.GREATER_THAN_OR_EQUAL, 0)).stream()
                        .filter(split -> split.indexInFile() == 0)
                        .toList());
        return new SplitSelection(firstSplits.getParts(), firstSplits.getEstimatedRowCount(), scope);
    }
}
