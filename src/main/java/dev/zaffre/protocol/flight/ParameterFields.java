package dev.zaffre.protocol.flight;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.protocol.arrow.ArrowSchemas;
import dev.zaffre.sql.binder.SuggestedType;
import dev.zaffre.sql.binder.SuggestedType.Conversion;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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
    /** Marks an integer field, for which a driver truncates fractions. */
    private static final String INTEGER_KEY = "zaffre:integer";

    private static final String DATE_OR_INTEGER = "DATE_OR_INTEGER";

    private ParameterFields() {}

    static Schema describeParameters(List<SuggestedType> types, CallContext context) {
        // The JDBC driver writes milliseconds into a timestamp of any unit. Its older versions do not name themselves.
        String userAgent =
                context.getMiddleware(FlightConstants.HEADER_KEY).headers().get("user-agent");
        boolean mayBeJdbc = userAgent == null || userAgent.contains("grpc-java");
        return new Schema(IntStream.range(0, types.size())
                .mapToObj(index -> describeParameter("$" + (index + 1), types.get(index), mayBeJdbc))
                .toList());
    }

    /** Returns the value that the client has bound, given the one that it has sent for {@code field}. */
    static @Nullable Object restoreValue(org.apache.arrow.flatbuf.Field field, @Nullable Object value) {
        String conversion = readConversion(field);
        if (value != null && DATE_OR_INTEGER.equals(conversion)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE,
                    "A parameter of + or - can be a date or an integer, which the driver sends alike;"
                            + " cast the parameter, as in ?::date or ?::int");
        }
        return value instanceof Double number && conversion != null
                ? Conversion.valueOf(conversion).restoreNumber(number)
                : value;
    }

    /** Returns whether the sent {@code value} is valid only while the numbers that it is compared with are small. */
    static boolean isRoundedComparand(org.apache.arrow.flatbuf.Field field, @Nullable Object value) {
        return value instanceof Double number
                && SuggestedType.mayBeRounded(number)
                && Conversion.COMPARED.name().equals(readConversion(field));
    }

    /** Returns whether the sent {@code value} reaches a division, and may have been bound as an integer or as a fraction. */
    static boolean isDividedWholeNumber(org.apache.arrow.flatbuf.Field field, @Nullable Object value) {
        return value instanceof Double number
                && number == Math.rint(number)
                && Conversion.DIVIDED.name().equals(readConversion(field));
    }

    /** Returns whether the client has converted {@code value} to a suggested integer type. */
    static boolean isConvertedInteger(org.apache.arrow.flatbuf.Field field, @Nullable Object value) {
        return value != null
                && field.customMetadataLength() == 1
                && INTEGER_KEY.equals(field.customMetadata(0).key());
    }

    private static @Nullable String readConversion(org.apache.arrow.flatbuf.Field field) {
        return field.customMetadataLength() == 1
                        && CONVERSION_KEY.equals(field.customMetadata(0).key())
                ? field.customMetadata(0).value()
                : null;
    }

    private static Field createField(String name, Type type, Map<String, String> metadata) {
        return new Field(name, new FieldType(true, ArrowSchemas.toArrowType(type), null, metadata), List.of());
    }

    private static Field describeParameter(String name, SuggestedType parameter, boolean mayBeJdbc) {
        if (mayBeJdbc && parameter.type().equals(Type.INTERVAL)) {
            // The driver cannot bind an Arrow interval, and text takes the type of its context.
            return FlightSchemas.describeColumn(new Column(name, Type.VARCHAR));
        }
        boolean isAmbiguous = mayBeJdbc && parameter.isDateOrInteger();
        if (isAmbiguous || parameter.conversion() != Conversion.NONE) {
            return createField(
                    name,
                    parameter.type(),
                    Map.of(
                            CONVERSION_KEY,
                            isAmbiguous
                                    ? DATE_OR_INTEGER
                                    : parameter.conversion().name()));
        }
        if (parameter.type().isInteger()) {
            return createField(name, parameter.type(), Map.of(INTEGER_KEY, "true"));
        }
        // The JDBC driver sends the fields of a local time, which the session's zone makes an instant.
        return parameter.type().equals(Type.TIMESTAMP)
                        || (mayBeJdbc && parameter.type().equals(Type.TIMESTAMPTZ))
                ? Field.nullable(
                        name, new ArrowType.Timestamp(mayBeJdbc ? TimeUnit.MILLISECOND : TimeUnit.MICROSECOND, null))
                : FlightSchemas.describeColumn(new Column(name, parameter.type()));
    }
}
