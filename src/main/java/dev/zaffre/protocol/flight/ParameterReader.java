package dev.zaffre.protocol.flight;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flight.impl.Flight.FlightData;
import org.jspecify.annotations.Nullable;

/** Reads the one row of values that a client binds to a prepared statement, from the messages of an Arrow stream. */
final class ParameterReader {
    private final List<@Nullable Object> values = new ArrayList<>();
    private final Set<Integer> roundedIndexes = new HashSet<>();
    private final Set<Integer> dividedIndexes = new HashSet<>();
    private final List<Integer> integerIndexes = new ArrayList<>();
    private @Nullable Schema schema;
    private long rowCount;

    void readMessage(FlightData data) {
        if (data.getDataHeader().isEmpty()) {
            return;
        }
        try {
            Message message = Message.getRootAsMessage(
                    ByteBuffer.wrap(data.getDataHeader().toByteArray()));
            switch (message.headerType()) {
                case MessageHeader.Schema -> schema = (Schema) message.header(new Schema());
                case MessageHeader.RecordBatch ->
                    readBatch(
                            (RecordBatch) message.header(new RecordBatch()),
                            data.getDataBody().asReadOnlyByteBuffer());
                default -> throw createUnsupportedError("a dictionary or a tensor");
            }
        } catch (ZaffreException e) {
            throw e;
        } catch (RuntimeException e) {
            throw new ZaffreException(ErrorCode.INVALID_REQUEST, "The parameters are malformed Arrow data: " + e, e);
        }
    }

    /** Returns the objects that {@code SqlStatement} accepts. They may have other types than the suggested ones. */
    List<@Nullable Object> getValues() {
        return values;
    }

    /** Returns the indexes of the values that {@link ParameterFields#isDividedWholeNumber} holds for. */
    Set<Integer> getDividedIndexes() {
        return dividedIndexes;
    }

    /** Returns the indexes of the values that {@link ParameterFields#isRoundedComparand} holds for. */
    Set<Integer> getRoundedIndexes() {
        return roundedIndexes;
    }

    /** Returns the indexes of the values that {@link ParameterFields#isConvertedInteger} holds for. */
    List<Integer> getIntegerIndexes() {
        return integerIndexes;
    }

    private void readBatch(RecordBatch batch, ByteBuffer body) {
        Schema fields = requireNonNull(schema, "a batch precedes the schema");
        rowCount += Math.clamp(batch.length(), 0, Integer.MAX_VALUE);
        if (rowCount > 1) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED, "The parameters have " + rowCount + " or more rows, expected 1");
        }
        if (batch.compression() != null) {
            throw createUnsupportedError("compressed buffers");
        }
        if (batch.length() == 1) {
            ArrowRowDecoder row = new ArrowRowDecoder(batch, body);
            for (int index = 0; index < fields.fieldsLength(); index++) {
                Field field = fields.fields(index);
                Object value = row.decodeValue(field);
                values.add(ParameterFields.restoreValue(field, value));
                if (ParameterFields.isRoundedComparand(field, value)) {
                    roundedIndexes.add(index);
                }
                if (ParameterFields.isConvertedInteger(field, value)) {
                    integerIndexes.add(index);
                }
                if (ParameterFields.isDividedWholeNumber(field, value)) {
                    dividedIndexes.add(index);
                }
            }
        }
    }

    private static ZaffreException createUnsupportedError(String feature) {
        return new ZaffreException(ErrorCode.UNSUPPORTED, "Parameters with " + feature + " are not supported");
    }
}
