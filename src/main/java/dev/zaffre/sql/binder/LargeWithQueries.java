package dev.zaffre.sql.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.binder.DeferredErrors.Captured;
import dev.zaffre.sql.binder.DeferredErrors.Outcome;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Binds a large WITH query once, into a snapshot, for a statement that exceeds a size limit if each reference is a copy. Smaller
 * ones stay inlined, so that conditions reach their scans.
 */
final class LargeWithQueries {
    private static final int MAX_INLINED_NODE_COUNT = 32;

    /** The {@code snapshot} has the {@code outputs}: the fields of {@code result} or their {@code outcomes}, and the columns of its order. */
    private record StoredQuery(
            QueryResult result,
            List<ColumnReference> outputs,
            Map<ColumnReference, Outcome> outcomes,
            Snapshot snapshot) {
        /** Returns a reference with columns of its own. */
        QueryResult createReader(ColumnRegistry columns) {
            Map<ColumnReference, ColumnReference> copies = new LinkedHashMap<>(Maps.toMap(outputs, columns::create));
            UnaryOperator<ColumnReference> getCopy = column -> requireNonNull(copies.get(column));
            Relation storedRows =
                    new Relation.Union(List.of(snapshot), List.copyOf(copies.values()), List.of(snapshot.columns()));
            Map<ColumnReference, Expression> checks = new LinkedHashMap<>();
            outcomes.forEach((field, outcome) -> copies.put(
                    field, columns.assign(Scalars.substitute(outcome.createCheckedValue(), copies), checks)));
            Relation reader = Relations.extend(storedRows, checks);
            List<OrderKey> order = Relations.findOrder(result.rows().relation()).stream()
                    .map(key -> new OrderKey(getCopy.apply(key.column()), key.descending(), key.nullsFirst()))
                    .toList();
            Map<ColumnReference, Untyped> untypedValues = new HashMap<>();
            result.untypedValues().forEach((field, value) -> untypedValues.put(getCopy.apply(field), value));
            return new QueryResult(
                    new BoundRelation(
                            order.isEmpty() ? reader : new Relation.Sort(reader, order, 0, Relation.UNLIMITED),
                            List.copyOf(Lists.transform(result.rows().fields(), getCopy::apply))),
                    result.names(),
                    untypedValues);
        }
    }

    /** A binding that is not part of the plan has not recorded its repeated queries, so the plan cannot reuse it. */
    private record Key(WithDefinition definition, boolean isDiscarded) {}

    private final Set<Query> queries;
    private final boolean addsQueries;
    private final Map<Key, StoredQuery> storedQueries = new HashMap<>();

    private LargeWithQueries(Set<Query> queries, boolean addsQueries) {
        this.queries = queries;
        this.addsQueries = addsQueries;
    }

    /** Returns the state of a first pass, which stores the large queries if {@code isEnabled}, and otherwise none. */
    static LargeWithQueries create(boolean isEnabled) {
        return new LargeWithQueries(Sets.newIdentityHashSet(), isEnabled);
    }

    /** Returns the state of a later pass. It stores the same queries, so that no other one has more copies than in this pass. */
    LargeWithQueries createNextPass() {
        return new LargeWithQueries(queries, /* addsQueries= */ false);
    }

    /** Returns one reference to {@code definition}, of which {@code bindCopy} binds a copy. */
    QueryResult bindReference(BindContext context, WithDefinition definition, Supplier<QueryResult> bindCopy) {
        Key key = new Key(definition, context.discardsResults());
        StoredQuery stored = storedQueries.get(key);
        if (stored != null) {
            return stored.createReader(context.columns);
        }
        QueryResult copy = bindCopy.get();
        Relation rows = copy.rows().relation();
        Query query = definition.syntax.query();
        boolean isLarge =
                queries.contains(query) || (addsQueries && Relations.exceedsSize(rows, MAX_INLINED_NODE_COUNT));
        if (!isLarge || !isStorable(context.columns, copy.rows())) {
            return copy;
        }
        BitSet orderIds = Relations.findIds(Lists.transform(Relations.findOrder(rows), OrderKey::column));
        Captured captured = new DeferredErrors(context.columns, /* isStored= */ true)
                .captureErrors(rows, copy.rows().fields(), orderIds);
        List<ColumnReference> outputs = WithSnapshots.listOutputs(copy.rows()).stream()
                .flatMap(column -> {
                    Outcome outcome = captured.outcomes().get(column);
                    return outcome == null ? Stream.of(column) : Stream.of(outcome.value(), outcome.error());
                })
                .toList();
        return WithSnapshots.createSnapshot(context, captured.rows(), outputs)
                .map(snapshot -> {
                    StoredQuery created = new StoredQuery(copy, outputs, captured.outcomes(), snapshot);
                    queries.add(query);
                    storedQueries.put(key, created);
                    return created.createReader(context.columns);
                })
                .orElse(copy);
    }

    private static boolean isStorable(ColumnRegistry columns, BoundRelation rows) {
        Relations.checkSize(rows.relation());
        return Decorrelator.findFreeIds(rows.relation()).isEmpty()
                && !Relations.hasRecursiveReference(rows.relation())
                && rows.fields().stream()
                        .allMatch(field -> columns.hasSqlType(field) && columns.findDenial(field) == null);
    }
}
