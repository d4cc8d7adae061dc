package dev.zaffre.coordinator.flight;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.coordinator.arrow.ArrowSchemas;
import dev.zaffre.sql.parser.ParameterType;
import dev.zaffre.sql.parser.ParameterType.Conversion;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flight.FlightConstants;
import org.apache.arrow.flight.FlightProducer.CallContext;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The parameter schema of a prepared statement. A client that converts its values to this schema sends the fields'
 * metadata back with them, which tells a DOUBLE that stands in for an exact number from one that the client chose.
 */
final class ParameterFields {
    private static final String CONVERSION_KEY = "zaffre:conversion";

    private ParameterFields() {}

    static Schema describeParameters(List<ParameterType> types, CallContext context) {
        // The JDBC driver writes milliseconds into a timestamp of any unit. Its older versions do not name themselves.
        String userAgent =
                context.getMiddleware(FlightConstants.HEADER_KEY).headers().get("user-agent");
        TimeUnit unit =
                userAgent == null || userAgent.contains("grpc-java") ? TimeUnit.MILLISECOND : TimeUnit.MICROSECOND;
        return new Schema(IntStream.range(0, types.size())
                .mapToObj(index -> describeParameter("$" + (index + 1), types.get(index), unit))
                .toList());
    }

    /** Returns the value that the client has bound, given the one that it has sent for {@code field}. */
    static @Nullable Object restoreValue(org.apache.arrow.flatbuf.Field field, @Nullable Object value) {
        if (value instanceof Double number && field.customMetadataLength() == 1) {
            KeyValue entry = field.customMetadata(0);
            if (CONVERSION_KEY.equals(entry.key())) {
                return Conversion.valueOf(entry.value()).restoreNumber(number);
            }
        }
        return value;
    }

    private static Field describeParameter(String name, ParameterType parameter, TimeUnit timestampUnit) {
        if (parameter.conversion() != Conversion.NONE) {
            Map<String, String> metadata =
                    Map.of(CONVERSION_KEY, parameter.conversion().name());
            return new Field(
                    name, new FieldType(true, ArrowSchemas.toArrowType(parameter.type()), null, metadata), List.of());
        }
        return parameter.type().equals(Type.TIMESTAMP)
                ? Field.nullable(name, new ArrowType.Timestamp(timestampUnit, null))
                : FlightSchemas.describeColumn(new Column(name, parameter.type()));
    }
}
