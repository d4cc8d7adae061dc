package dev.zaffre.storage.parquet;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;

/** Reads the Arrow schema that Arrow's writers add to a Parquet footer. */
@SuppressWarnings("NullAway") // Every Thrift getter is nullable.
final class ArrowMetadata {
    private ArrowMetadata() {}

    /** Returns the unit of each duration column, by name. */
    static Map<String, String> readDurationUnits(FileMetaData footer) {
        if (footer.isSetKey_value_metadata()) {
            for (KeyValue entry : footer.getKey_value_metadata()) {
                if (entry.getKey().equals("ARROW:schema")) {
                    try {
                        return parseDurationUnits(Base64.getDecoder().decode(entry.getValue()));
                    } catch (RuntimeException _) {
                        // The schema is optional, so a file with a malformed one is still valid Parquet.
                        return Map.of();
                    }
                }
            }
        }
        return Map.of();
    }

    /** Reads the FlatBuffer in place, because Arrow's own reader allocates the lengths that the bytes state. */
    private static Map<String, String> parseDurationUnits(byte[] message) {
        ByteBuffer bytes = ByteBuffer.wrap(message).order(ByteOrder.LITTLE_ENDIAN);
        bytes.position(bytes.getInt(0) == MessageSerializer.IPC_CONTINUATION_TOKEN ? 2 * Integer.BYTES : Integer.BYTES);
        Schema schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
        Map<String, String> units = new HashMap<>();
        for (int index = 0; index < schema.fieldsLength(); index++) {
            Field field = schema.fields(index);
            if (field.typeType() == Type.Duration) {
                units.put(field.name(), TimeUnit.name(((Duration) field.type(new Duration())).unit()));
            }
        }
        return units;
    }
}
