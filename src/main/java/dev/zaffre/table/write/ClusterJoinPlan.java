package dev.zaffre.table.write;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code join} scans the keys of a table's cluster_join, and emits the columns of {@code image} by which its files are sorted. */
public record ClusterJoinPlan(PlanNode join, ImageSpec.TableImage image) {
    /** Returns nothing unless the table is sorted by a column of a dimension that exists in {@code tables}. */
    public static @Nullable ClusterJoinPlan create(TableSnapshot tables, String tableName) {
        Manifest manifest = tables.getTables()
                .findTable(tableName)
                .map(TableVersion::getManifest)
                .orElse(null);
        TableProperties.ClusterJoin order =
                manifest == null ? null : manifest.properties().clusterJoin();
        if (manifest == null || order == null) {
            return null;
        }
        List<Column> columns = Manifest.listStoredColumns(manifest.schema().columns());
        DimensionJoin dimension =
                DimensionJoin.resolve(order, tables.findTables(order.tableName()), RowFilter.keepAllRows(columns));
        if (dimension == null) {
            return null;
        }
        List<Column> keys = dimension.probeKeys().stream().map(columns::get).toList();
        List<Integer> keyIndexes = IntStream.range(0, keys.size()).boxed().toList();
        PlanNode scan = new PlanNode.Scan(tableName, manifest.schema().version(), keys, null, keyIndexes);
        return new ClusterJoinPlan(
                new DimensionJoin(dimension.image(), keyIndexes).createStep(scan, JoinType.LEFT, List.of()),
                dimension.image());
    }
}
