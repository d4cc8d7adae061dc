package dev.zaffre.table.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Numeric;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.parquet.ChunkStatistics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns of a table whose files differ. A file may lack a column, spell it in another letter case, have a
 * narrower numeric type, or have any type if all of its values are NULL. No value changes in the merged type.
 */
public final class SchemaMerger {
    /** Up to this magnitude, every integer is a DOUBLE. */
    private static final long MAX_EXACT_DOUBLE = 1L << 53;

    private static final List<Type> TIMESTAMP_TYPES = List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ);

    /**
     * The columns of one file, or of several that were merged before.
     *
     * @param typesByName in the order of the columns; an unsupported column has no type
     * @param findFileName returns a file that has the named column, for an error message
     * @param getStatistics is called only if the types differ, so it may read the column
     * @param convertsExactly whether every value of a column of the file is also one of the given type; it may read the column
     */
    public record FileSchema(
            Map<String, @Nullable Type> typesByName,
            UnaryOperator<String> findFileName,
            Function<Column, ChunkStatistics> getStatistics,
            BiPredicate<Column, Type> convertsExactly) {
        public FileSchema(
                Map<String, @Nullable Type> typesByName,
                UnaryOperator<String> findFileName,
                Function<Column, ChunkStatistics> getStatistics) {
            this(typesByName, findFileName, getStatistics, (_, _) -> false);
        }

        /** Describes all files of {@code manifest}. In an error message, {@code location} follows a file's name. */
        public static FileSchema of(Manifest manifest, String location) {
            Map<String, @Nullable Type> types = new LinkedHashMap<>();
            manifest.schema().columns().forEach(column -> types.put(column.name(), column.type()));
            return new FileSchema(
                    types,
                    name -> manifest.entries().stream()
                                    .max(Comparator.comparing(entry -> entry.statistics()
                                            .getOrDefault(name, ChunkStatistics.ALL_NULL)
                                            .mayHaveValues()))
                                    .map(Manifest.Entry::name)
                                    .orElse(manifest.schema().name())
                            + location,
                    column -> ManifestPart.computeUnion(manifest.parts(), column));
        }
    }

    public record FileColumn(
            FileSchema file, String name, @Nullable Type type, Supplier<ChunkStatistics> statistics) {
        public FileColumn(FileSchema file, String name, @Nullable Type type) {
            this(
                    file,
                    name,
                    type,
                    Suppliers.memoize(() -> type == null
                            ? ChunkStatistics.UNKNOWN
                            : file.getStatistics().apply(new Column(name, type))));
        }

        public String findFileName() {
            return file.findFileName().apply(name);
        }

        public boolean hasValues() {
            return statistics.get().mayHaveValues();
        }

        public boolean convertsExactly(Type targetType) {
            return type != null && file.convertsExactly().test(new Column(name, type), targetType);
        }
    }

    private SchemaMerger() {}

    /** Returns the types by name, in the order and spelling of first occurrence. A conflict is DATA_CORRUPT, with both files. */
    public static Map<String, @Nullable Type> mergeSchemas(List<FileSchema> files) {
        Map<String, @Nullable Type> types = new LinkedHashMap<>();
        groupColumns(files).forEach((name, columns) -> types.put(name, mergeTypes(columns)));
        return types;
    }

    /** Returns the columns of {@code files} by their names in the table. */
    public static Map<String, List<FileColumn>> groupColumns(List<FileSchema> files) {
        Map<String, List<FileColumn>> spellingsByFoldedName = new HashMap<>();
        Map<String, List<FileColumn>> columnsByName = new LinkedHashMap<>();
        for (FileSchema file : files) {
            List<FileColumn> columns = new ArrayList<>();
            file.typesByName().forEach((name, type) -> columns.add(new FileColumn(file, name, type)));
            Map<String, List<FileColumn>> ownSpellings =
                    columns.stream().collect(Collectors.groupingBy(SchemaMerger::foldName));
            for (FileColumn column : columns) {
                List<FileColumn> spellings = requireNonNull(ownSpellings.get(foldName(column)));
                String name = resolveName(
                        column, spellings, spellingsByFoldedName.computeIfAbsent(foldName(column), _ -> spellings));
                columnsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(column);
            }
        }
        return columnsByName;
    }

    /** Returns whether a table column of {@code tableType} can have resulted from a merge with a file's {@code fileType}. */
    public static boolean isReadableAs(Type fileType, Type tableType) {
        return isLossless(fileType, tableType) || (fileType.isInteger() && tableType.equals(Type.DOUBLE));
    }

    /** Returns whether {@code targetType} has every value of {@code sourceType}. */
    public static boolean isLossless(Type sourceType, Type targetType) {
        return targetType.equals(widenTypes(targetType, sourceType));
    }

    /** Names have equal results exactly if {@link String#equalsIgnoreCase} is true for them. */
    private static String foldName(FileColumn column) {
        int[] codePoints = column.name()
                .codePoints()
                .map(Character::toUpperCase)
                .map(Character::toLowerCase)
                .toArray();
        return new String(codePoints, 0, codePoints.length);
    }

    /** If a file has names that differ only in case, a file with only some of them would be ambiguous. */
    private static String resolveName(FileColumn column, List<FileColumn> spellings, List<FileColumn> firstSpellings) {
        if (spellings.size() == 1 && firstSpellings.size() == 1) {
            return firstSpellings.getFirst().name();
        }
        Set<String> firstNames = new TreeSet<>(Lists.transform(firstSpellings, FileColumn::name));
        Set<String> names = new TreeSet<>(Lists.transform(spellings, FileColumn::name));
        if (!names.equals(firstNames)) {
            throw createConflict(firstSpellings.getFirst(), "spelled " + firstNames, column, names.toString());
        }
        return column.name();
    }

    public static @Nullable Type mergeTypes(List<FileColumn> columns) {
        Type firstType = columns.getFirst().type();
        if (columns.stream().allMatch(column -> Objects.equals(firstType, column.type()))) {
            return firstType;
        }
        List<FileColumn> withValues =
                columns.stream().filter(FileColumn::hasValues).toList();
        return withValues.isEmpty() ? firstType : mergeTypesOfValues(withValues);
    }

    public static @Nullable Type mergeTypesOfValues(List<FileColumn> columns) {
        // Stored format 3 recorded UUIDs as plain bytes, and such a column stays plain bytes.
        if (Type.VARBINARY.equals(columns.getFirst().type())
                && columns.stream()
                        .allMatch(
                                column -> column.type() != null && column.type().kind() == Type.Kind.VARBINARY)) {
            return Type.VARBINARY;
        }
        boolean hasFloatingPoint = columns.stream()
                .anyMatch(column -> column.type() != null && column.type().getLayout() == Layout.DOUBLE);
        Map<@Nullable Type, FileColumn> columnsByType = new LinkedHashMap<>();
        columns.forEach(column -> columnsByType.putIfAbsent(
                hasFloatingPoint && hasOnlyIntegersUpTo(column, MAX_EXACT_DOUBLE) ? Type.DOUBLE : column.type(),
                column));
        Type merged = columnsByType.keySet().iterator().next();
        for (Map.Entry<@Nullable Type, FileColumn> first : columnsByType.entrySet()) {
            columnsByType.forEach((type, column) -> {
                if (!Objects.equals(first.getKey(), type) && widenTypes(first.getKey(), type) == null) {
                    throw createConflict(
                            first.getValue(),
                            describeType(first.getValue().type()),
                            column,
                            describeType(column.type()));
                }
            });
            merged = widenTypes(merged, first.getKey());
        }
        return merged;
    }

    public static boolean hasOnlyIntegersUpTo(FileColumn column, long maxMagnitude) {
        if (column.type() == null || !column.type().isInteger()) {
            return false;
        }
        ChunkStatistics statistics = column.statistics().get();
        return !statistics.mayHaveValues()
                || (statistics.minimum() != null
                        && Long.parseLong(statistics.minimum()) >= -maxMagnitude
                        && statistics.maximum() != null
                        && Long.parseLong(statistics.maximum()) <= maxMagnitude);
    }

    /** Returns the narrowest type with every value of both, if there is one. Of two timestamp types it is {@code left}. */
    private static @Nullable Type widenTypes(@Nullable Type left, @Nullable Type right) {
        if (left == null || right == null) {
            return null;
        }
        if (left.equals(right) || (TIMESTAMP_TYPES.contains(left) && TIMESTAMP_TYPES.contains(right))) {
            return left;
        }
        if (left.getLayout() == Layout.DOUBLE && right.getLayout() == Layout.DOUBLE) {
            return Type.DOUBLE;
        }

        if (left.isInteger() && right.isInteger()) {
            return countIntegerDigits(left) > countIntegerDigits(right) ? left : right;
        }
        if (left.equals(Type.NUMERIC) || right.equals(Type.NUMERIC)) {
            Type other = left.equals(Type.NUMERIC) ? right : left;
            return other.isExactNumeric() && other.precision() <= Numeric.PRECISION ? Type.NUMERIC : null;
        }
        if (!left.isExactNumeric() || !right.isExactNumeric()) {
            return null;
        }
        int scale = Math.max(left.scale(), right.scale());
        int precision = Math.max(countIntegerDigits(left), countIntegerDigits(right)) + scale;
        return precision <= Type.MAX_PRECISION ? Type.decimal(precision, scale) : null;
    }

    private static int countIntegerDigits(Type type) {
        return switch (type.kind()) {
            case TINYINT -> 3;
            case SMALLINT -> 5;
            case INTEGER -> 10;
            case BIGINT -> 19;
            default -> type.precision() - type.scale();
        };
    }

    public static String describeType(@Nullable Type type) {
        return type == null ? "of an unsupported type" : type.getCastName();
    }

    private static ZaffreException createConflict(
            FileColumn first, String firstDescription, FileColumn second, String secondDescription) {
        return new ZaffreException(
                ErrorCode.DATA_CORRUPT,
                "Conflicting schemas: column %s is %s in %s, but %s in %s"
                        .formatted(
                                first.name(),
                                firstDescription,
                                first.findFileName(),
                                secondDescription,
                                second.findFileName()));
    }
}
