package dev.zaffre.plan;

import dev.zaffre.common.StoredObject;
import java.util.List;

/** Rows of a {@link FileFormat.TableFile} that its table no longer has. */
public sealed interface Deletion {
    /** A Parquet file of Iceberg with the positions of rows. It calls their data file {@code dataPath}. */
    record Positions(StoredObject object, String dataPath) implements Deletion {}

    /** A Parquet file of Iceberg with values of {@code keyFields}. */
    record Keys(StoredObject object, List<TableField> keyFields) implements Deletion {}

    /** A deletion vector, which Iceberg and Delta store alike: its size, a magic number, a bitmap and a CRC. */
    record StoredVector(StoredObject object, long offset, int length) implements Deletion {}

    /** The magic number and the bitmap of a deletion vector, in Base64. */
    record InlineVector(String content) implements Deletion {}
}
