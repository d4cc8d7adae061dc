package dev.zaffre.table.load;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.transport.RequestType;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * The UNIFORM_HASH of each row in consecutive splits of a source file, by which a table's copy of any of those rows is found.
 *
 * @param nextSplitIndex the first split after them, or -1 at the end of the file
 */
@SuppressWarnings("ArrayRecordComponent") // A list would need a boxed value for each row.
record RowHashes(double[] hashes, int nextSplitIndex) {
    static final RequestType<Request, RowHashes> HASH_ROWS =
            new RequestType<>("load.hash_rows", Request.class, RowHashes.class);

    /** A response ends with the split that reaches this many rows. */
    static final int RESPONSE_ROW_COUNT = 250_000;

    private static final int MAX_SCAN_HASH_COUNT = 100_000;

    /** Asks for the hashes of the table's {@code columns} in {@code file}, from the split at {@code splitIndex}. */
    record Request(String tableName, DescribedFile file, List<Column> columns, int splitIndex) {}

    static RowHashes hashRows(Request request) {
        SourceTable file =
                SourceTable.open(request.tableName(), List.of(request.file().toLocation()), request.columns());
        DoubleStream.Builder hashes = DoubleStream.builder();
        int split = request.splitIndex();
        for (int rowCount = 0; split < file.getSplitCount() && rowCount < RESPONSE_ROW_COUNT; split++) {
            try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
                Batch batch = file.readSplit(split, request.columns(), memory);
                long[] words = new long[batch.rowCount()];
                batch.columns().forEach(column -> Hashing.combineColumn(column, words.length, words));
                for (long word : words) {
                    hashes.add(Hashing.toUniformDouble(word));
                }
                rowCount += words.length;
            }
        }
        return new RowHashes(hashes.build().toArray(), split < file.getSplitCount() ? split : -1);
    }

    /** Returns the scans that together match the rows of {@code table} whose {@code columns} have any of the hashes. */
    Stream<PlanNode.Scan> createScans(TableSchema table, List<Column> columns) {
        List<Expression> values = Streams.<Column, Expression>mapWithIndex(
                        columns.stream(), (column, index) -> new ColumnReference((int) index, column.type()))
                .toList();
        Expression rowHash = new Call(ScalarFunction.UNIFORM_HASH, values, Type.DOUBLE);
        return Lists.partition(Doubles.asList(hashes), MAX_SCAN_HASH_COUNT).stream()
                .map(page -> Stream.concat(Stream.of(rowHash), page.stream().map(hash -> Literal.of(Type.DOUBLE, hash)))
                        .toList())
                .map(arguments -> new PlanNode.Scan(
                        table.name(),
                        table.version(),
                        columns,
                        new Call(ScalarFunction.IN, arguments, Type.BOOLEAN),
                        List.of()));
    }
}
