package dev.zaffre.plan;

import dev.zaffre.columnar.Column;
import java.util.List;

/** The build side of broadcast joins. Its {@code id} is unique in a query, nested plans included. */
public sealed interface ImageSpec {
    /** The approximate size of the index of an image. */
    int INDEX_BYTES_PER_ROW = 13;

    int id();

    /** Returns the key, as indexes into the image's columns. */
    List<Integer> keys();

    /**
     * Every row of a table version, shared across queries. {@code columns} holds the keys and the referenced columns.
     *
     * @param requiresUniqueKeys whether the plan assumes that the key has no duplicates, which the image must confirm before any
     *     part of the plan runs
     */
    record TableImage(
            int id,
            String tableName,
            String tableVersion,
            long rowCount,
            List<Column> columns,
            List<Integer> keys,
            boolean requiresUniqueKeys)
            implements ImageSpec {
        public TableImage(
                int id,
                String tableName,
                String tableVersion,
                long rowCount,
                List<Column> columns,
                List<Integer> keys) {
            this(id, tableName, tableVersion, rowCount, columns, keys, false);
        }

        public List<String> listKeyNames() {
            return keys.stream().map(key -> columns.get(key).name()).toList();
        }
    }

    /**
     * The result of a subquery, private to its query. The ROOT fragment of {@code plan} runs on the builder.
     *
     * @param isSnapshot whether the query must store its rows, so that they may exceed the size limits of a build side
     * @param hasUniqueKeys whether a probe row is known to have at most one match
     */
    record QueryImage(int id, QueryPlan plan, List<Integer> keys, boolean isSnapshot, boolean hasUniqueKeys)
            implements ImageSpec {
        public QueryImage(int id, QueryPlan plan, List<Integer> keys) {
            this(id, plan, keys, /* isSnapshot= */ false, /* hasUniqueKeys= */ false);
        }
    }
}
