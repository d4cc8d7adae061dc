package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Repeatability;
import dev.zaffre.sql.logical.Scalars;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the repeated evaluations of a join with one lookup table the same row for each key, although the store changes. Each join
 * reads a snapshot instead of the store: the rows of the previous snapshot, and those of its own keys that this lacks.
 */
final class LookupSnapshots {
    private final ColumnRegistry columns;
    private final Repeatability repeatability;

    /** The columns that any of the joins reads. */
    private final Scan table;

    /** Unlike the table's key, it also has a value if the store has no such row. */
    private final ColumnReference requestedKey;

    private @Nullable Snapshot latest;

    private LookupSnapshots(ColumnRegistry columns, Repeatability repeatability, List<Scan> scans, BitSet readIds) {
        this.columns = columns;
        this.repeatability = repeatability;
        Scan first = scans.getFirst();
        Map<ColumnReference, TableColumn> readColumns = new LinkedHashMap<>();
        scans.stream()
                .flatMap(scan -> scan.columns().entrySet().stream())
                .filter(column -> readIds.get(column.getKey().index()))
                .map(Map.Entry::getValue)
                .distinct()
                .forEach(column -> readColumns.put(columns.create(first.table(), column), column));
        table = new Scan(first.table(), readColumns, List.of());
        requestedKey = columns.create(requireNonNull(table.findLookupKey()));
    }

    /** {@code root} is the optimized plan of {@code query}, in which each lookup is a join on the table's key. */
    static Relation rewrite(Relation root, LogicalQuery query, ColumnRegistry columns, LookupVersions versions) {
        Predicate<Scan> isRepeated = scan -> query.repeatability().isRepeatedLookup(scan) || versions.isShared(scan);
        Map<String, List<Scan>> scansByTable = listNodes(root)
                .filter(node -> node instanceof Join join && findRepeatedKey(join, isRepeated) != null)
                .map(join -> (Scan) ((Join) join).right())
                .collect(Collectors.groupingBy(scan -> scan.table().name()));
        scansByTable.values().removeIf(scans -> scans.size() == 1 && !versions.isShared(scans.getFirst()));
        if (scansByTable.isEmpty()) {
            return root;
        }
        BitSet readIds = Relations.findIds(query.outputs());
        listNodes(root).forEachOrdered(node -> readIds.or(Relations.findIds(listEvaluatedValues(node, readIds))));
        Map<String, LookupSnapshots> snapshotsByTable = Map.copyOf(Maps.transformValues(
                scansByTable, scans -> new LookupSnapshots(columns, query.repeatability(), scans, readIds)));
        return mapJoins(root, join -> {
            JoinKey key = findRepeatedKey(join, isRepeated);
            if (key == null) {
                return join;
            }
            Scan scan = (Scan) join.right();
            LookupSnapshots snapshots = snapshotsByTable.get(scan.table().name());
            return snapshots == null ? join : snapshots.replaceLookup(join, scan, key);
        });
    }

    /** Returns the expressions that {@code node} evaluates if its consumers read {@code readIds}. */
    private static List<? extends Expression> listEvaluatedValues(Relation node, BitSet readIds) {
        return switch (node) {
            case Snapshot snapshot -> snapshot.columns();
            case Extend extend ->
                List.copyOf(Maps.filterKeys(extend.assignments(), column -> readIds.get(column.index()))
                        .values());
            case Aggregate aggregate ->
                Relations.listExpressions(new Aggregate(
                        aggregate.input(),
                        aggregate.keys(),
                        Maps.filterKeys(aggregate.aggregations(), column -> readIds.get(column.index()))));
            case Union union ->
                IntStream.range(0, union.columns().size())
                        .filter(index -> readIds.get(union.columns().get(index).index()))
                        .boxed()
                        .flatMap(index -> union.inputColumns().stream().map(sources -> sources.get(index)))
                        .toList();
            default -> Relations.listExpressions(node);
        };
    }

    /** Lists each node before its inputs, and as often as it is evaluated, so those of a snapshot once. */
    static Stream<Relation> listNodes(Relation root) {
        Stream.Builder<Relation> nodes = Stream.builder();
        collectNodes(root, Sets.newIdentityHashSet(), nodes);
        return nodes.build();
    }

    private static void collectNodes(Relation node, Set<Snapshot> visitedSnapshots, Stream.Builder<Relation> nodes) {
        if (!(node instanceof Snapshot snapshot)) {
            nodes.add(node);
            Relations.listInputs(node).forEach(input -> collectNodes(input, visitedSnapshots, nodes));
        } else if (visitedSnapshots.add(snapshot)) {
            nodes.add(node);
            collectNodes(snapshot.rows(), visitedSnapshots, nodes);
        }
    }

    private static @Nullable JoinKey findRepeatedKey(Join join, Predicate<Scan> isRepeated) {
        return (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT)
                        && join.right() instanceof Scan scan
                        && isRepeated.test(scan)
                ? JoinKey.findLookupKey(scan, join.conditions())
                : null;
    }

    /** Passes each join of {@code root} through {@code mapper}, after its inputs, and those of a snapshot once. */
    static Relation mapJoins(Relation root, Function<Join, Relation> mapper) {
        return mapJoins(root, mapper, new IdentityHashMap<>());
    }

    private static Relation mapJoins(
            Relation node, Function<Join, Relation> mapper, IdentityHashMap<Snapshot, Snapshot> replacements) {
        if (node instanceof Snapshot snapshot) {
            Snapshot replacement = replacements.get(snapshot);
            if (replacement == null) {
                replacement = new Snapshot(mapJoins(snapshot.rows(), mapper, replacements), snapshot.columns());
                replacements.put(snapshot, replacement);
            }
            return replacement;
        }
        Relation result = Relations.mapInputs(node, input -> mapJoins(input, mapper, replacements));
        return result instanceof Join join ? mapper.apply(join) : result;
    }

    private Relation replaceLookup(Join join, Scan scan, JoinKey key) {
        Relation left = repeatability.makeRepeatable(join.left(), List.of(key.left()));
        latest = addKeys(left, key.convertLeft());
        Map<ColumnReference, Expression> aliases = new LinkedHashMap<>();
        Map<TableColumn, Expression> sources =
                Map.copyOf(ImmutableBiMap.copyOf(table.columns()).inverse());
        // An unread column is NULL, because making a later join's probe side repeatable may add it to tie breakers.
        scan.columns()
                .forEach((alias, column) ->
                        aliases.put(alias, sources.getOrDefault(column, new Expression.Literal(alias.type(), null))));
        return new Join(
                join.kind(),
                left,
                new Extend(latest, aliases),
                Relations.concatenate(scan.filters(), join.conditions()));
    }

    private Snapshot addKeys(Relation probe, Expression key) {
        Expression value = key.type().equals(requestedKey.type())
                ? key
                : Scalars.call(ScalarFunction.TRY_CAST, requestedKey.type(), key);
        ColumnReference newKey = columns.create(value);
        Relation keys = new Aggregate(new Extend(probe, Map.of(newKey, value)), List.of(newKey), Map.of());
        if (latest != null) {
            keys = new Join(
                    JoinKind.ANTI, keys, latest, List.of(createPredicate(ScalarFunction.EQUAL, newKey, requestedKey)));
        }
        Expression isMatch = createPredicate(ScalarFunction.EQUAL, newKey, requireNonNull(table.findLookupKey()));
        Relation rows =
                new Extend(new Join(JoinKind.LEFT, keys, table, List.of(isMatch)), Map.of(requestedKey, newKey));
        List<ColumnReference> layout = Relations.concatenate(table.columns().keySet(), List.of(requestedKey));
        return new Snapshot(
                latest == null ? rows : new Union(List.of(latest, rows), layout, List.of(layout, layout)), layout);
    }
}
