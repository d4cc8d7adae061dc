package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.SqlErrors.locateErrors;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.ViewBarriers;
import dev.zaffre.sql.optimizer.Optimizer;
import dev.zaffre.sql.optimizer.SnapshotSizes;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;

/** Resolves the names and types of a query, and turns it into a logical plan without subqueries. */
public final class Binder {
    /** Up to this size of their looked-up rows, WITH queries stay inlined, so that the filters of each reference reach the scans. */
    private static final double MAX_INLINED_SNAPSHOT_BYTES = 4 << 20;

    /** Each copy of a lookup needs several fragments for its snapshot, and a plan has at most 1,000. */
    private static final int MAX_INLINED_LOOKUP_COUNT = 64;

    private final Function<BindContext, QueryResult> bindRows;
    private final BindInputs inputs;
    private final IdentityHashMap<Object, Query> derivedQueries = new IdentityHashMap<>(0);
    private QueryProperties properties = new QueryProperties();
    private LargeWithQueries largeWithQueries;
    private boolean hasWithQuery;

    private Binder(Function<BindContext, QueryResult> bindRows, BindInputs inputs, boolean storesLargeQueries) {
        largeWithQueries = LargeWithQueries.create(storesLargeQueries);
        this.bindRows = bindRows;
        this.inputs = inputs;
    }

    /** If {@code inlinesWithQueries}, each reference to a WITH query evaluates it, unless the copies exceed a size limit. */
    public static BoundQuery bindQuery(Query query, BindInputs inputs, boolean inlinesWithQueries) {
        return bindQuery(query, inputs, inlinesWithQueries, Function.identity());
    }

    /** Returns the result of {@code planning} for the bound query. If its plan exceeds a size limit, it may be called again with fewer copies. */
    public static <T> T bindQuery(
            Query query, BindInputs inputs, boolean inlinesWithQueries, Function<BoundQuery, T> planning) {
        return bindStatement(
                context -> new QueryBinder(context).bind(query, Scope.createRoot()),
                inputs,
                inlinesWithQueries,
                planning);
    }

    /** Calls {@code bindRows} once for each pass. */
    static <T> T bindStatement(
            Function<BindContext, QueryResult> bindRows,
            BindInputs inputs,
            boolean inlinesWithQueries,
            Function<BoundQuery, T> planning) {
        Binder binder = new Binder(bindRows, inputs, /* storesLargeQueries= */ false);
        try {
            return planning.apply(binder.runPasses(inlinesWithQueries));
        } catch (ZaffreException e) {
            if (!binder.hasWithQuery || e.getSqlState() != SqlState.STATEMENT_TOO_COMPLEX) {
                throw e;
            }
            return planning.apply(
                    new Binder(bindRows, inputs, /* storesLargeQueries= */ true).runPasses(inlinesWithQueries));
        }
    }

    private BoundQuery runPasses(boolean inlinesWithQueries) {
        BoundQuery first = runPass(new WithSnapshots(WithSnapshots.Policy.NONE));
        if (properties.isEmpty()) {
            return first;
        }
        return inlinesWithQueries ? runPass(new WithSnapshots(WithSnapshots.Policy.NONE)) : chooseSnapshots();
    }

    /** Returns the type of a column that is declared as {@code type}. */
    public static Type resolveType(TypeReference type) {

        return locateErrors(type.position(), () -> FunctionBinder.resolveType(ExpressionBinder.toTypeName(type)));
    }

    private QueryResult formatOidAliases(QueryResult result) {
        BoundRelation rows = result.rows();
        if (rows.fields().stream().noneMatch(field -> field.type().isOidAlias())) {
            return result;
        }
        Projection projection = new Projection(inputs.columns(), rows.relation());
        List<Expression.ColumnReference> fields = rows.fields().stream()
                .map(field -> field.type().isOidAlias()
                        ? projection.assign(inputs.systemCatalog().formatOidAlias(field))
                        : field)
                .toList();
        return result.withRows(new BoundRelation(projection.extend(rows.relation()), fields));
    }

    private BoundQuery chooseSnapshots() {
        WithSnapshots snapshots = new WithSnapshots(WithSnapshots.Policy.MATERIALIZED);
        BoundQuery inlined = runPass(snapshots);
        if (WithSnapshots.countLookupScans(inlined.query().root()) > MAX_INLINED_LOOKUP_COUNT) {
            return runPass(new WithSnapshots(WithSnapshots.Policy.ALL_LOOKUPS));
        }
        SnapshotSizes sizes = new SnapshotSizes(inputs.columns(), inputs.estimator(), new Optimizer(inputs.planning()));
        double inlinedByteCount = snapshots.hasReducedLookup() ? sizes.estimateByteCount(inlined.query()) : 0;
        if (inlinedByteCount <= MAX_INLINED_SNAPSHOT_BYTES) {
            return inlined;
        }
        BoundQuery stored = runPass(new WithSnapshots(WithSnapshots.Policy.REDUCED_LOOKUPS));
        return sizes.estimateByteCount(stored.query()) < inlinedByteCount ? stored : inlined;
    }

    private BoundQuery runPass(WithSnapshots snapshots) {
        BindContext context = new BindContext(inputs, properties, snapshots, largeWithQueries, derivedQueries);
        QueryResult result;
        try {
            result = formatOidAliases(bindRows.apply(context));
        } finally {
            hasWithQuery |= context.hasWithQuery;
        }
        largeWithQueries = largeWithQueries.createNextPass();
        properties = context.foundProperties;
        Relations.checkSize(result.rows().relation());
        LogicalQuery logical = new LogicalQuery(
                new ReproducibleSums(context.columns)
                        .rewrite(ViewBarriers.removeNeedlessBarriers(
                                result.rows().relation())),
                result.rows().fields(),
                result.names(),
                context.isVolatile(),
                context.repeatability);
        return new BoundQuery(
                logical, context.parameters.listDescriptions(), context.integerDivisionCount, context.relations);
    }
}
