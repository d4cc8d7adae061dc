package dev.zaffre.protocol.postgres;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.zaffre.columnar.Column;
import dev.zaffre.storage.postgres.PostgresType;
import java.util.List;

/** What a client was told of a result's columns. Hashes keep its size constant for any number of columns. */
record DescribedColumns(int columnCount, long nameAndTypeHash, long scaleHash) {
    static DescribedColumns of(List<Column> columns) {
        Hasher namesAndTypes = Hashing.murmur3_128().newHasher();
        Hasher scales = Hashing.murmur3_128().newHasher();
        for (Column column : columns) {
            namesAndTypes
                    .putInt(PostgresType.getOid(column.type()))
                    .putInt(column.name().length())
                    .putUnencodedChars(column.name());
            scales.putInt(column.type().scale());
        }
        return new DescribedColumns(
                columns.size(), namesAndTypes.hash().asLong(), scales.hash().asLong());
    }

    /** Without a description, any columns match. */
    boolean matchesColumns(List<Column> columns, boolean comparesScales) {
        DescribedColumns actual = of(columns);
        return columnCount == 0
                || (nameAndTypeHash == actual.nameAndTypeHash && (!comparesScales || scaleHash == actual.scaleHash));
    }
}
