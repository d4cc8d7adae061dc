package dev.zaffre.coordinator.flight;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.coordinator.arrow.ArrowSchemas;
import dev.zaffre.plan.TableSchema;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flight.sql.FlightSqlColumnMetadata;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/** Arrow schemas with the field metadata from which JDBC and ODBC drivers take type names and precisions. */
final class FlightSchemas {
    private FlightSchemas() {}

    static Schema describeColumns(List<Column> columns) {
        return new Schema(columns.stream().map(FlightSchemas::describeColumn).toList());
    }

    static Schema describeParameters(List<Type> types) {
        return new Schema(IntStream.range(0, types.size())
                .mapToObj(index -> describeParameter("$" + (index + 1), types.get(index)))
                .toList());
    }

    /** Leaves out the columns that no query can read. */
    static Schema describeTable(TableSchema table) {
        return describeColumns(table.columns().stream()
                .flatMap(column -> Stream.ofNullable(column.type()).map(type -> new Column(column.name(), type)))
                .toList());
    }

    /** The JDBC driver sends a timestamp's milliseconds whatever the unit of its parameter is. */
    private static Field describeParameter(String name, Type type) {
        return type.equals(Type.TIMESTAMP)
                ? Field.nullable(name, new ArrowType.Timestamp(TimeUnit.MILLISECOND, null))
                : describeColumn(new Column(name, type));
    }

    private static Field describeColumn(Column column) {
        Type type = column.type();
        FlightSqlColumnMetadata.Builder metadata =
                new FlightSqlColumnMetadata.Builder().typeName(type.kind().name());
        if (type.kind() == Type.Kind.DECIMAL) {
            metadata.precision(type.precision()).scale(type.scale());
        }
        return new Field(
                column.name(),
                new FieldType(
                        true,
                        ArrowSchemas.toArrowType(type),
                        null,
                        metadata.build().getMetadataMap()),
                List.of());
    }
}
