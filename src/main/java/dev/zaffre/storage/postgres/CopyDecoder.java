package dev.zaffre.storage.postgres;

import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.VectorBuilder;
import java.util.List;

/** Splits the data of one COPY into rows. A message may end anywhere. Its methods throw a PostgresException. */
public interface CopyDecoder {
    /** The longest row, which the decoder buffers. */
    int MAX_ROW_BYTE_COUNT = 16 << 20;

    /** Returns the types in which it appends the values. A cast converts them to those of the table. */
    List<Type> listTypes();

    /** Appends the complete rows to {@code columns}. */
    void decodeBytes(byte[] bytes, List<VectorBuilder> columns);

    void finishInput(List<VectorBuilder> columns);

    /** Returns the size of the buffers for an incomplete row. */
    long getBufferSize();
}
