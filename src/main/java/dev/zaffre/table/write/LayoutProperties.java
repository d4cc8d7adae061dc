package dev.zaffre.table.write;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.write.ClusterJoinSyntax;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.metadata.TableProperties.Distribution;
import dev.zaffre.table.metadata.TableProperties.Partitioning;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the layout properties of a table with {@code columns}, whose dimension is among {@code tables}. Its methods throw INVALID_REQUEST, or PERMISSION_DENIED. */
public record LayoutProperties(String tableName, List<Column> columns, TableSet tables, OwnerAuthorizers owners) {
    private static final String PARTITION_BY = "partition_by";
    private static final String DISTRIBUTE_BY = "distribute_by";
    private static final String BUCKET_COUNT = "bucket_count";
    private static final String CLUSTER_BY = "cluster_by";
    private static final String CLUSTER_JOIN = ClusterJoinSyntax.PROPERTY_NAME;
    private static final String FILE_ROWS = "file_rows";
    private static final List<String> KEYS =
            List.of(PARTITION_BY, DISTRIBUTE_BY, BUCKET_COUNT, CLUSTER_BY, CLUSTER_JOIN, FILE_ROWS);

    private static final Pattern TRUNCATION = Pattern.compile("(?is)date_trunc\\s*\\(\\s*'(\\w*)'\\s*,(.+)\\)");
    private static final Pattern DISTRIBUTION = Pattern.compile("(?is)(hash|range)\\s*\\((.+)\\)");
    private static final String QUOTED_NAME = "\"(?:[^\"]++|\"\")*+\"";
    private static final Pattern LIST_ITEM = Pattern.compile("(?:" + QUOTED_NAME + "|[^,])++");
    private static final List<String> TRUNCATION_UNITS = List.of("hour", "day", "week", "month", "quarter", "year");

    private static final int MIN_DEFAULT_BUCKET_COUNT = 8;
    private static final int MAX_BUCKET_COUNT = 4_096;
    private static final int MIN_FILE_ROW_COUNT = 1_000;
    private static final int MAX_FILE_ROW_COUNT = 1 << 26;

    static boolean isTruncatable(Type type) {
        return type.equals(Type.DATE) || type.equals(Type.TIMESTAMP);
    }

    /**
     * Returns the properties that {@code values} sets, and the others of {@code inherited} as far as their columns exist. An
     * empty value removes a property.
     */
    public TableProperties parseProperties(Map<String, String> values, TableProperties inherited, int workerCount) {
        values.keySet().forEach(LayoutProperties::requireKnownKey);
        String partitionText = values.get(PARTITION_BY);
        ClusterByParser clustering =
                new ClusterByParser(this, inherited, owners.createAuthorizer(inherited.owner(), tables));
        TableProperties.ClusterJoin join = clustering.parseJoin(values.get(CLUSTER_JOIN));
        List<TableProperties.OrderColumn> order = clustering.parseOrder(values.get(CLUSTER_BY), join);
        clustering.authorizeOrder(join, order);
        return new TableProperties(
                        partitionText != null
                                ? parsePartitioning(partitionText.strip())
                                : inheritPartitioning(inherited.partitioning()),
                        parseDistribution(values, inherited.distribution(), Math.max(1, workerCount)),
                        join == null
                                ? order.stream()
                                        .map(TableProperties.OrderColumn::name)
                                        .toList()
                                : List.of(),
                        values.containsKey(FILE_ROWS)
                                ? parseNumber(values, FILE_ROWS, MIN_FILE_ROW_COUNT, MAX_FILE_ROW_COUNT)
                                        .orElse(TableProperties.DEFAULT_FILE_ROW_COUNT)
                                : inherited.fileRowCount(),
                        inherited.constraints().stream()
                                .filter(constraint -> ColumnNames.findColumn(columns, constraint.column())
                                        .isPresent())
                                .toList(),
                        inherited.owner(),
                        join == null
                                ? null
                                : new TableProperties.ClusterJoin(join.tableName(), join.keys(), order, join.version()),
                        inherited.layoutId())
                .withStableLayoutId();
    }

    /** Throws unless {@code values} only repeats what {@code current} has. */
    public void requireUnchanged(Map<String, String> values, TableProperties current) {
        TableProperties named = parseProperties(values, current, 1);
        TableProperties unchanged = parseProperties(Map.of(), current, 1);
        if (!named.equals(unchanged)) {
            String difference = named.clusteringKey().equals(unchanged.clusteringKey())
                    ? "other properties than " + new TreeMap<>(values)
                    : "--cluster-by '" + String.join(",", current.clusteringKey()) + "'";
            throw createError("Table %s has %s, which only `table replace` or ALTER TABLE changes"
                    .formatted(tableName, difference));
        }
    }

    private static void requireKnownKey(String key) {
        if (!KEYS.contains(key)) {
            throw createError("Unknown table property '" + key + "': expected one of " + KEYS);
        }
    }

    private @Nullable Partitioning parsePartitioning(String text) {
        if (text.isEmpty()) {
            return null;
        }
        Matcher truncation = TRUNCATION.matcher(text);
        String unit = truncation.matches() ? truncation.group(1).toLowerCase(Locale.ROOT) : null;
        List<String> names = parseNames("partition", unit == null ? text : truncation.group(2));
        if (names.size() != 1
                || (unit != null && !(TRUNCATION_UNITS.contains(unit) && isTruncatable(getType(names.getFirst()))))) {
            throw createError(
                    "Invalid partition_by '%s': expected one column, or date_trunc('unit', column) of a date or a timestamp with a unit among %s"
                            .formatted(text, TRUNCATION_UNITS));
        }
        return new Partitioning(names.getFirst(), unit);
    }

    private @Nullable Partitioning inheritPartitioning(@Nullable Partitioning inherited) {
        return inherited == null
                ? null
                : ColumnNames.findColumn(columns, inherited.column())
                        .filter(column -> inherited.truncationUnit() == null || isTruncatable(column.type()))
                        .map(column -> new Partitioning(column.name(), inherited.truncationUnit()))
                        .orElse(null);
    }

    private @Nullable Distribution parseDistribution(
            Map<String, String> values, @Nullable Distribution inherited, int workerCount) {
        List<String> names = inherited == null ? List.of() : retainNames(inherited.columns());
        int inheritedBucketCount = inherited == null ? 0 : inherited.bucketCount();
        boolean usesHash = inheritedBucketCount > 0;
        String text = values.get(DISTRIBUTE_BY);
        if (text != null) {
            Matcher call = DISTRIBUTION.matcher(text.strip());
            names = call.matches() ? parseNames("distribute", call.group(2)) : List.of();
            if (names.isEmpty() && !text.isBlank()) {
                throw createError(
                        "Invalid distribute_by '" + text + "': expected hash(column, ...) or range(column, ...)");
            }
            usesHash = !names.isEmpty() && call.group(1).equalsIgnoreCase("hash");
        }
        Optional<Integer> bucketCount = parseNumber(values, BUCKET_COUNT, 1, MAX_BUCKET_COUNT);
        if (!usesHash || names.isEmpty()) {
            if (bucketCount.isPresent()) {
                throw createError("bucket_count requires distribute_by = 'hash(column, ...)'");
            }
            return names.isEmpty() ? null : new Distribution(names, 0, List.of(), List.of());
        }
        int defaultCount = inheritedBucketCount > 0 && !values.containsKey(BUCKET_COUNT)
                ? inheritedBucketCount
                : workerCount * Math.ceilDiv(MIN_DEFAULT_BUCKET_COUNT, workerCount);
        return new Distribution(
                names,
                bucketCount.orElse(defaultCount),
                names.stream().map(this::getType).toList(),
                List.of());
    }

    /** Returns the comma-separated names of {@code text}, which may be quoted, in the spelling of the columns. */
    List<String> parseNames(String verb, String text) {
        return splitList(text).stream()
                .map(LayoutProperties::unquoteName)
                .filter(name -> !name.isEmpty())
                .map(name -> ColumnNames.findColumn(columns, name)
                        .orElseThrow(() -> createError(describeUnknownColumn(verb, name)))
                        .name())
                .distinct()
                .toList();
    }

    String describeUnknownColumn(String verb, String name) {
        return "Cannot %s table %s by '%s': its columns of a supported type are %s"
                .formatted(verb, tableName, name, Lists.transform(columns, Column::name));
    }

    List<String> retainNames(List<String> names) {
        return names.stream()
                .flatMap(name -> ColumnNames.findColumn(columns, name).stream())
                .map(Column::name)
                .distinct()
                .toList();
    }

    Type getType(String name) {
        return ColumnNames.findColumn(columns, name).orElseThrow().type();
    }

    /** Returns the items of {@code text} that commas outside quotes separate. */
    static List<String> splitList(String text) {
        return LIST_ITEM
                .matcher(text)
                .results()
                .map(match -> match.group().strip())
                .filter(item -> !item.isEmpty())
                .toList();
    }

    static String unquoteName(String text) {
        return text.matches(QUOTED_NAME) ? text.substring(1, text.length() - 1).replace("\"\"", "\"") : text;
    }

    private static Optional<Integer> parseNumber(Map<String, String> values, String key, int minimum, int maximum) {
        String text = values.getOrDefault(key, "").strip();
        Integer number = Ints.tryParse(text);
        if (!text.isEmpty() && (number == null || number < minimum || number > maximum)) {
            throw createError(
                    "Invalid %s '%s': expected an integer from %d to %d".formatted(key, text, minimum, maximum));
        }
        return Optional.ofNullable(number);
    }

    static ZaffreException createError(String message) {
        return new ZaffreException(ErrorCode.INVALID_REQUEST, message);
    }
}
