package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.conversion.ExactCasts;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestPart;
import dev.zaffre.table.metadata.SchemaMerger;
import dev.zaffre.table.metadata.SchemaMerger.FileColumn;
import dev.zaffre.table.metadata.SchemaMerger.FileSchema;
import dev.zaffre.table.metadata.TableProperties;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the types to which a load converts its files. A declared type never changes. An inferred one only widens, and only
 * if a value needs it. Its methods block.
 */
public final class ColumnTypeResolver {
    /** Up to this magnitude, every integer is a REAL. */
    private static final long MAX_EXACT_REAL = 1L << 24;

    private final ImportTarget target;
    private final Map<String, Type> optionTypes;

    /** The current version of the table; absent if there is none, or if an Iceberg or Delta schema replaces its columns. */
    private final @Nullable Manifest table;

    private final List<Column> tableColumns;

    public ColumnTypeResolver(ImportTarget target) {
        this.target = target;
        optionTypes = target.options().resolveColumnTypes();
        table = target.table() == null || (!target.isAppend() && target.fields() != null)
                ? null
                : target.table().getManifest();
        tableColumns = table == null
                ? List.of()
                : Manifest.listStoredColumns(table.schema().columns());
    }

    /** Returns whether {@code --column} names the type of the column {@code name}. */
    public boolean hasOption(String name) {
        return optionTypes.containsKey(name);
    }

    /** Returns the type of the column {@code name} if no value of the files can change it, or only widen it. */
    public @Nullable Type findPreferredType(String name) {
        Type declared = hasOption(name) ? optionTypes.get(name) : findDeclaredType(name);
        return declared != null || !target.isAppend()
                ? declared
                : ColumnNames.findColumn(tableColumns, name)
                        .filter(column -> !isPlaceholder(column) || mayBeDeliberate(column))
                        .map(this::chooseTypeForDecimals)
                        .orElse(null);
    }

    /** Returns the type of the column {@code name} if the files have no value for it, not even one that could replace a placeholder. */
    public @Nullable Type findCurrentType(String name) {
        Type preferred = findPreferredType(name);
        return preferred != null || !target.isAppend()
                ? preferred
                : ColumnNames.findColumn(tableColumns, name).map(Column::type).orElse(null);
    }

    /** Returns the columns that the table will have, in order; an unsupported one has no type. */
    public Map<String, @Nullable Type> resolveTypes(List<FileSchema> files) {
        FileSchema stored = target.isAppend() ? FileSchema.of(requireNonNull(table), " (stored)") : null;
        Map<String, @Nullable Type> types = new LinkedHashMap<>();
        SchemaMerger.groupColumns(
                        Stream.concat(Stream.ofNullable(stored), files.stream()).toList())
                .forEach((name, columns) -> {
                    boolean isStored = columns.getFirst().file().equals(stored);
                    types.put(
                            name,
                            resolveType(
                                    name,
                                    isStored ? columns.getFirst() : null,
                                    columns.subList(isStored ? 1 : 0, columns.size())));
                });
        return types;
    }

    /**
     * Returns {@code properties} with those of {@code columns} as declared that are so in the table, that {@code --column} names, or in which decimal numbers
     * of {@code files} become REALs: 19.99 would read as 19.989999771118164 if the column later widened to DOUBLE.
     */
    public TableProperties declareTypes(
            TableProperties properties, List<Column> columns, List<FileSchema> files, boolean isCsv) {
        Map<String, List<FileColumn>> sourcesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        sourcesByName.putAll(SchemaMerger.groupColumns(files));
        return (target.isAppend() ? properties : properties.withoutTransientTypes())
                .withDeclaredTypes(columns.stream()
                        .map(Column::name)
                        .filter(name -> hasOption(name)
                                || (table != null && table.properties().isTypePermanent(name)))
                        .toList())
                .withTransientTypes(columns.stream()
                        .filter(column -> column.type().equals(Type.REAL)
                                && findDeclaredType(column.name()) == null
                                && sourcesByName.getOrDefault(column.name(), List.of()).stream()
                                        .anyMatch(file -> (isCsv || !hasOnlyReals(file)) && file.hasValues()))
                        .map(Column::name)
                        .toList());
    }

    /** Returns a sentence for each difference between the table's columns and the result of {@link #resolveTypes}. */
    public List<String> describeChanges(Map<String, @Nullable Type> types) {
        if (target.table() == null) {
            return List.of();
        }
        Map<String, @Nullable Type> previousTypes =
                FileSchema.of(target.table().getManifest(), "").typesByName();
        List<String> changes = new ArrayList<>();
        types.forEach((name, type) -> {
            Optional<String> previousName = ColumnNames.findName(previousTypes.keySet(), name);
            Type previous = previousName.map(previousTypes::get).orElse(null);
            if (previousName.isEmpty()) {
                changes.add("Added column %s %s.".formatted(name, SchemaMerger.describeType(type)));
            } else if (!Objects.equals(previous, type)) {
                changes.add("Changed column %s from %s to %s."
                        .formatted(name, SchemaMerger.describeType(previous), SchemaMerger.describeType(type)));
            }
        });
        return changes;
    }

    private @Nullable Type resolveType(String name, @Nullable FileColumn stored, List<FileColumn> files) {
        if (stored != null && files.isEmpty()) {
            return stored.type();
        }
        Type declared = findDeclaredType(name);
        Type option = optionTypes.get(name);
        if (option != null) {
            declared = stored == null ? option : applyOption(stored, option, /* isDeclared= */ declared != null);
        }
        if (declared != null) {
            requireConvertible(name, declared, files);
            return declared;
        }
        Type storedType = stored == null ? null : stored.type();
        if (stored == null || storedType == null || findPreferredType(name) == null) {
            return SchemaMerger.mergeTypes(
                    Stream.concat(Stream.ofNullable(stored), files.stream()).toList());
        }
        return widenType(stored, new Column(name, storedType), files);
    }

    private @Nullable Type widenType(FileColumn stored, Column column, List<FileColumn> files) {
        List<FileColumn> widerFiles = files.stream()
                .filter(file -> !isLossless(file, column.type()) && !fitsType(file, column.type()) && file.hasValues())
                .toList();
        try {
            return SchemaMerger.mergeTypesOfValues(
                    Stream.concat(Stream.of(stored), widerFiles.stream()).toList());
        } catch (ZaffreException conflict) {
            if (widerFiles.stream().allMatch(file -> isVerifiable(file, column.type()))) {
                // The conversion names the first value that it refuses.
                return chooseTypeForDecimals(column);
            }
            if (isPlaceholder(column)) {
                return SchemaMerger.mergeTypes(files);
            }
            throw conflict;
        }
    }

    private @Nullable Type applyOption(FileColumn stored, Type option, boolean isDeclared) {
        Type type = stored.type();
        if (type != null && SchemaMerger.isLossless(option, type) && (isDeclared || stored.hasValues())) {
            return type;
        }
        if (type != null && isDeclared) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "--column names the type %s, but column %s is declared as %s, which only `table replace` changes"
                            .formatted(option.getCastName(), stored.name(), type.getCastName()));
        }
        FileSchema schema = new FileSchema(Map.of(), _ -> "--column", _ -> ChunkStatistics.UNKNOWN);
        FileColumn named = new FileColumn(schema, stored.name(), option);
        return type != null && isPlaceholder(new Column(stored.name(), type))
                ? option
                : SchemaMerger.mergeTypesOfValues(List.of(stored, named));
    }

    private void requireConvertible(String name, Type declared, List<FileColumn> files) {
        for (FileColumn file : files) {
            Type type = file.type();
            boolean isConvertible = type != null && ExactCasts.isConvertible(type, declared);
            if (isLossless(file, declared) || isConvertible || !file.hasValues()) {
                continue;
            }
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE,
                    "Conflicting schemas: column %s is declared as %s, but %s in %s"
                            .formatted(
                                    name,
                                    declared.getCastName(),
                                    SchemaMerger.describeType(type),
                                    file.findFileName()));
        }
    }

    private @Nullable Type findDeclaredType(String name) {
        ImportTarget.CopyTarget copy = target.copyTarget();
        return ColumnNames.findColumn(copy == null ? tableColumns : copy.columns(), name)
                .filter(column -> copy != null
                        || (target.isAppend()
                                ? requireNonNull(table).properties().isTypeDeclared(column.name())
                                : requireNonNull(table).properties().isTypePermanent(column.name())))
                .map(Column::type)
                .orElse(null);
    }

    /** Returns whether the inferred type of {@code column} may result from files with only NULLs, and so says nothing. */
    private boolean isPlaceholder(Column column) {
        Manifest manifest = requireNonNull(table);
        // The buckets of a hash key are valid for one type, so it must never return to an earlier one.
        return !ManifestPart.computeUnion(manifest.parts(), column).mayHaveValues()
                && (!hasLostRows() || (manifest.schema().rowCount() > 0 && !isHashKey(column)));
    }

    /** Returns whether a placeholder stays if it can. Writers choose neither REAL nor a decimal type for NULLs, and deletes may have left those. */
    private boolean mayBeDeliberate(Column column) {
        Type.Kind kind = column.type().kind();
        return kind != Type.Kind.VARCHAR
                && (kind == Type.Kind.REAL
                        || kind == Type.Kind.DECIMAL
                        || kind == Type.Kind.NUMERIC
                        || hasLostRows()
                        || isHashKey(column));
    }

    /** A REAL without values widens before it takes decimal numbers, after which it could not. */
    private Type chooseTypeForDecimals(Column column) {
        return column.type().equals(Type.REAL) && isPlaceholder(column) ? Type.DOUBLE : column.type();
    }

    private boolean hasLostRows() {
        Manifest manifest = requireNonNull(table);
        return manifest.isModified() && !manifest.loadHistory().deletedSources().equals(Lineage.NONE);
    }

    private boolean isHashKey(Column column) {
        TableProperties.Distribution distribution =
                requireNonNull(table).properties().distribution();
        return distribution != null
                && distribution.usesHash()
                && distribution.columns().contains(column.name());
    }

    /** A REAL has only the digits of a DOUBLE such as 19.99, and not its value. */
    private static boolean fitsType(FileColumn file, Type type) {
        return isVerifiable(file, type) && (type.equals(Type.REAL) ? hasOnlyReals(file) : file.convertsExactly(type));
    }

    private static boolean hasOnlyReals(FileColumn file) {
        return Type.REAL.equals(file.type()) || SchemaMerger.hasOnlyIntegersUpTo(file, MAX_EXACT_REAL);
    }

    private static boolean isVerifiable(FileColumn file, Type type) {
        return file.type() != null && ExactCasts.haveSameFamily(file.type(), type);
    }

    private static boolean isLossless(FileColumn file, Type type) {
        return file.type() != null && SchemaMerger.isLossless(file.type(), type);
    }
}
