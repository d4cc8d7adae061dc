package dev.zaffre.table.metadata;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.parquet.ChunkStatistics;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Widens the columns in which an earlier release stored numbers outside their type, because queries rely on the type. */
public final class TypeWidening {
    private TypeWidening() {}

    /** A widened schema has another version, so that nothing that was cached for the narrower types is used. */
    public static TableSchema widenSchema(TableSchema schema, List<ManifestPart> parts) {
        List<TableColumn> columns = schema.columns().stream()
                .map(column -> widenColumn(column, parts))
                .toList();
        if (columns.equals(schema.columns())) {
            return schema;
        }
        String version = ContentHash.compute(schema.version());
        return new TableSchema(schema.name(), version, columns, schema.rowCount(), schema.lookupKey());
    }

    private static TableColumn widenColumn(TableColumn column, List<ManifestPart> parts) {
        Type type = column.type();
        if (type == null) {
            return column;
        }
        for (ManifestPart part : parts) {
            ChunkStatistics statistics = part.statistics().getOrDefault(column.name(), ChunkStatistics.ALL_NULL);
            type = widenType(widenType(type, statistics.minimum()), statistics.maximum());
        }
        if (type.equals(column.type())) {
            return column;
        }
        Column widened = new Column(column.name(), type);
        return MergedSchema.createColumn(
                widened, ManifestPart.computeUnion(parts, widened), column.distinctCount(), column.averageSize());
    }

    private static Type widenType(Type type, @Nullable String bound) {
        if (bound == null) {
            return type;
        }
        return switch (type.kind()) {
            case TINYINT -> Long.parseLong(bound) == (byte) Long.parseLong(bound) ? type : Type.INTEGER;
            case SMALLINT -> Long.parseLong(bound) == (short) Long.parseLong(bound) ? type : Type.INTEGER;
            case DECIMAL -> {
                int digitCount =
                        new BigDecimal(bound).movePointRight(type.scale()).precision();
                yield Type.decimal(Math.clamp(digitCount, type.precision(), Type.MAX_PRECISION), type.scale());
            }
            default -> type;
        };
    }
}
