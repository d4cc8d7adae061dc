package dev.zaffre.sql.binder;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Evaluates a repeated WITH query once, into a snapshot that all references read. */
final class WithSnapshots {
    /** A snapshot is an image, which is held in memory, so a larger result is computed for each reference. */
    private static final double MAX_MATERIALIZED_ROW_COUNT = 1_000_000;

    /** The queries that are stored. Each policy includes those of the earlier ones. */
    enum Policy {
        NONE,
        /** Those that are declared MATERIALIZED. */
        MATERIALIZED,
        /** Those that aggregate or limit the rows of a lookup. */
        REDUCED_LOOKUPS,
        ALL_LOOKUPS
    }

    private final Policy policy;
    private final IdentityHashMap<Query, Optional<Snapshot>> snapshotsByQuery = new IdentityHashMap<>();
    private boolean hasReducedLookup;

    WithSnapshots(Policy policy) {
        this.policy = policy;
    }

    boolean hasReducedLookup() {
        return hasReducedLookup;
    }

    /** Returns a reader of the snapshot of {@code withQuery}, or {@code reference} if it has none. */
    BoundRelation replaceReference(BindContext context, BoundRelation reference, Query.WithQuery withQuery) {
        Relation rows = reference.relation();
        Query query = withQuery.query();
        if (policy == Policy.NONE
                || !context.knownProperties.repeatedQueries.contains(query)
                || !Decorrelator.findFreeIds(rows).isEmpty()) {
            return reference;
        }
        boolean reducesLookup = Relations.containsNode(rows, WithSnapshots::reducesLookupRows);
        hasReducedLookup |= reducesLookup;
        boolean isStored = (withQuery.isMaterialized()
                        && estimateRowCount(context, rows) <= MAX_MATERIALIZED_ROW_COUNT
                        && reference.fields().stream().allMatch(context.columns::hasSqlType))
                || (policy == Policy.REDUCED_LOOKUPS && reducesLookup)
                || (policy == Policy.ALL_LOOKUPS && Relations.containsNode(rows, WithSnapshots::isLookupScan));
        if (!isStored) {
            return reference;
        }
        if (!(rows instanceof Extend(Relation input, Map<ColumnReference, Expression> assignments))
                || assignments.values().stream().noneMatch(Scalars::canFail)) {
            return readSnapshot(context, reference, query);
        }
        // Expressions that can fail stay above the snapshot, where each reference filters their rows and prunes them.
        Map<ColumnReference, Expression> usedAssignments = new LinkedHashMap<>(assignments);
        usedAssignments.keySet().retainAll(reference.fields());
        List<ColumnReference> inputFields = reference.fields().stream()
                .flatMap(field -> listColumns(assignments.getOrDefault(field, field)))
                .distinct()
                .toList();
        if (inputFields.isEmpty()) {
            return readSnapshot(context, reference, query);
        }
        BoundRelation reader = readSnapshot(context, new BoundRelation(input, inputFields), query);
        return new BoundRelation(Relations.extend(reader.relation(), usedAssignments), reference.fields());
    }

    private static double estimateRowCount(BindContext context, Relation rows) {
        return context.estimator.estimateRowCount(context.optimizer.applyRewrites(rows));
    }

    /** Lists the columns in operand order, which is the same for each reference. */
    private static Stream<ColumnReference> listColumns(Expression value) {
        return switch (value) {
            case ColumnReference column -> Stream.of(column);
            case Expression.Call call -> call.arguments().stream().flatMap(WithSnapshots::listColumns);
            case Expression.Literal _, Expression.Untyped _, Expression.Lambda _ -> Stream.empty();
        };
    }

    private BoundRelation readSnapshot(BindContext context, BoundRelation reference, Query query) {
        Relation rows = reference.relation();
        List<OrderKey> order = Relations.findOrder(rows);
        List<ColumnReference> outputs = listOutputs(reference);
        return snapshotsByQuery
                .computeIfAbsent(query, _ -> createSnapshot(context, rows, outputs))
                // The union hides the columns of the snapshot, which all references share.
                .<Relation>map(snapshot -> new Union(List.of(snapshot), outputs, List.of(snapshot.columns())))
                .map(reader -> new BoundRelation(
                        order.isEmpty() ? reader : new Sort(reader, order, 0, Relation.UNLIMITED), reference.fields()))
                .orElse(reference);
    }

    /** Returns the fields of {@code reference}, and the other columns of its order. */
    static List<ColumnReference> listOutputs(BoundRelation reference) {
        return Stream.concat(
                        reference.fields().stream(),
                        Relations.findOrder(reference.relation()).stream().map(OrderKey::column))
                .distinct()
                .toList();
    }

    /** Returns nothing if a lookup of {@code rows} needs the keys of a reference. */
    static Optional<Snapshot> createSnapshot(BindContext context, Relation rows, List<ColumnReference> outputs) {
        Relation optimized = context.optimizer.applyRewrites(context.views.rewriteSnapshot(
                new ReproducibleSums(context.columns).replaceSums(Relations.removeOrder(rows))));
        if (needsOuterKeys(optimized)) {
            return Optional.empty();
        }
        Map<ColumnReference, Expression> copies = new LinkedHashMap<>();
        outputs.forEach(output -> copies.put(context.columns.create(output), output));
        return Optional.of(new Snapshot(new Extend(optimized, copies), List.copyOf(copies.keySet())));
    }

    private static boolean reducesLookupRows(Relation node) {
        return (node instanceof Aggregate || (node instanceof Sort sort && sort.dropsRows()))
                && Relations.containsNode(node, WithSnapshots::isLookupScan);
    }

    private static boolean needsOuterKeys(Relation node) {
        if (node instanceof Join join
                && !join.kind().preservesRight()
                && JoinKey.findLookupKey(join.right(), join.conditions()) != null) {
            return needsOuterKeys(join.left());
        }
        return isLookupScan(node) || Relations.listInputs(node).stream().anyMatch(WithSnapshots::needsOuterKeys);
    }

    static int countLookupScans(Relation node) {
        return isLookupScan(node)
                ? 1
                : Relations.listInputs(node).stream()
                        .mapToInt(WithSnapshots::countLookupScans)
                        .sum();
    }

    private static boolean isLookupScan(Relation node) {
        return node instanceof Scan scan && scan.table().lookupKey() != null;
    }
}
