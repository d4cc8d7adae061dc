package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.Evaluator;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts the keys of one request to Redis keys, and their hashes to rows. A field is parsed as CAST parses text. */
final class HashDecoder {
    private static final int MAX_QUOTED_LENGTH = 100;

    private final RedisTable table;
    private final List<Column> columns;
    private final MemoryContext memory;
    private final int prefixLength;
    private final List<byte[]> redisKeys;

    /** Copies the only column of {@code keys}. */
    HashDecoder(RedisTable table, List<Column> columns, Batch keys, MemoryContext memory) {
        this.table = table;
        this.columns = columns;
        this.memory = memory;
        prefixLength = table.keyPrefix().getBytes(UTF_8).length;
        redisKeys = encodeKeys(table, keys);
    }

    static List<byte[]> encodeKeys(RedisTable table, Batch keys) {
        List<byte[]> redisKeys = new ArrayList<>(keys.rowCount());
        byte[] prefix = table.keyPrefix().getBytes(UTF_8);
        Vector column = keys.getColumn(0);
        for (int row = 0; row < keys.rowCount(); row++) {
            // Decoding a string would replace the bytes that are not UTF-8, and so name another key.
            byte[] text = column.getLayout() == Layout.STRING
                    ? JavaValues.getBytes(column, row)
                    : Long.toString(column.getLong(row)).getBytes(ISO_8859_1);
            byte[] redisKey = Arrays.copyOf(prefix, prefix.length + text.length);
            System.arraycopy(text, 0, redisKey, prefix.length, text.length);
            redisKeys.add(redisKey);
        }
        return redisKeys;
    }

    static String quoteBytes(byte[] bytes) {
        return "'" + UserText.truncateText(new String(bytes, UTF_8), MAX_QUOTED_LENGTH) + "'";
    }

    List<byte[]> getRedisKeys() {
        return redisKeys;
    }

    /** Returns the columns except the key, which is not stored as a field. */
    List<String> listFieldNames() {
        return columns.stream()
                .map(Column::name)
                .filter(name -> !name.equals(table.keyColumn()))
                .toList();
    }

    /** Returns the fields whose type does not limit their length. */
    List<String> listStringFieldNames() {
        return columns.stream()
                .filter(column -> column.type().getLayout() == Layout.STRING)
                .map(Column::name)
                .filter(listFieldNames()::contains)
                .toList();
    }

    /** Returns the rows of a {@link LookupResult}, given the replies for the first keys. The others are UNPROCESSED. */
    Batch decodeRows(List<HashReply> replies) {
        IntUnaryOperator statusOfRow =
                row -> row < replies.size() ? replies.get(row).getStatus() : LookupResult.UNPROCESSED;
        List<String> fieldNames = listFieldNames();
        List<Vector> vectors = new ArrayList<>();
        for (Column column : columns) {
            int fieldIndex = fieldNames.indexOf(column.name());
            vectors.add(decodeColumn(column, row -> {
                if (statusOfRow.applyAsInt(row) != LookupResult.FOUND) {
                    return null;
                }
                byte[] key = redisKeys.get(row);
                return fieldIndex >= 0
                        ? replies.get(row).getValue(fieldIndex)
                        : Arrays.copyOfRange(key, prefixLength, key.length);
            }));
        }
        VectorBuilder statuses = new VectorBuilder(Type.INTEGER, memory);
        for (int row = 0; row < redisKeys.size(); row++) {
            statuses.appendLong(statusOfRow.applyAsInt(row));
        }
        vectors.add(statuses.build());
        return new Batch(redisKeys.size(), vectors);
    }

    private Vector decodeColumn(Column column, IntFunction<byte @Nullable []> valueOfRow) {
        boolean isString = column.type().getLayout() == Layout.STRING;
        VectorBuilder texts = new VectorBuilder(isString ? column.type() : Type.VARCHAR, memory);
        for (int row = 0; row < redisKeys.size(); row++) {
            byte[] value = valueOfRow.apply(row);
            if (value != null && column.type().equals(Type.VARCHAR) && !Utf8.isWellFormed(value)) {
                throw createValueError(column, row, value);
            }
            JavaValues.append(texts, value);
        }
        return isString ? texts.build() : parseColumn(column, texts.build(), valueOfRow);
    }

    private Vector parseColumn(Column column, Vector texts, IntFunction<byte @Nullable []> valueOfRow) {
        Evaluator cast = Evaluator.create(
                new Call(ScalarFunction.CAST, List.of(new ColumnReference(0, Type.VARCHAR)), column.type()), memory);
        Batch input = new Batch(redisKeys.size(), List.of(texts));
        try {
            return cast.evaluate(input);
        } catch (ZaffreException failure) {
            if (failure.getCode() == ErrorCode.MEMORY_LIMIT_EXCEEDED) {
                throw failure;
            }
            for (int row = 0; row < input.rowCount(); row++) {
                byte[] value = valueOfRow.apply(row);
                if (value != null && !isCastable(cast, input.slice(row, 1))) {
                    throw createValueError(column, row, value);
                }
            }
            throw failure;
        }
    }

    private static boolean isCastable(Evaluator cast, Batch input) {
        try {
            cast.evaluate(input);
            return true;
        } catch (ZaffreException _) {
            return false;
        }
    }

    private ZaffreException createValueError(Column column, int row, byte[] value) {
        return new ZaffreException(
                ErrorCode.INVALID_VALUE,
                "Field '%s' of Redis key %s is %s, which is not a valid %s"
                        .formatted(column.name(), quoteBytes(redisKeys.get(row)), quoteBytes(value), column.type()));
    }
}
