package dev.zaffre.storage.parquet;

import dev.zaffre.columnar.Type;

/**
 * How one file stores a top-level column of a supported type.
 *
 * @param fixedLength the bytes of each value; 0 for BOOLEAN and for byte arrays of variable length
 * @param optional whether the pages have definition levels
 */
public record ParquetColumn(String name, Type type, Format format, int fixedLength, boolean optional) {
    /** A physical type together with its conversion to the layout of the SQL type. */
    public enum Format {
        BOOLEAN,
        INT32,
        UNSIGNED_INT32,
        FLOAT,
        /** Any 64 bits that need no conversion, doubles included. */
        INT64,
        UNSIGNED_INT64,
        TIMESTAMP_MILLIS,
        TIMESTAMP_NANOS,
        TIMESTAMP_INT96,
        FLOAT16,
        BIG_ENDIAN_DECIMAL,
        BYTES,
        /** Nanoseconds as DuckDB writes them: the largest magnitude is infinite, whereas for pandas it is a time in 2262. */
        TIMESTAMP_NANOS_WITH_INFINITY
    }
}
