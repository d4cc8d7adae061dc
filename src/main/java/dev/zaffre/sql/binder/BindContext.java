package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.SqlErrors.createSizeError;

import com.google.common.collect.Sets;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody.Select;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Repeatability;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.UniqueKeys;
import dev.zaffre.sql.optimizer.Estimator;
import dev.zaffre.sql.optimizer.Optimizer;
import dev.zaffre.sql.optimizer.PlanningContext;
import dev.zaffre.sql.view.ViewRewriter;
import java.time.ZoneId;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** The state of one pass over a statement. */
final class BindContext {
    /** Each reference to a WITH query is a copy, so a short text can describe an exponential number of them. */
    private static final int MAX_QUERY_BLOCK_COUNT = 2_000;

    /** Checking each of a chain of WITH queries binds its predecessors again. */
    private static final int MAX_DISCARDED_BLOCK_COUNT = 20_000;

    final Catalog catalog;
    final SystemCatalog systemCatalog;
    final AccessChecker access;
    final RelationUses relations;
    final ColumnRegistry columns;
    final UniqueKeys uniqueKeys;
    final Estimator estimator;
    final PlanningContext planning;
    final Optimizer optimizer;
    final ViewRewriter views;
    final ZoneId zone;
    final Repeatability repeatability;
    final WithSnapshots withSnapshots;
    final LargeWithQueries largeWithQueries;
    final FunctionBinder functions;
    final ParameterBinder parameters;
    final RandomSeeds randomSeeds = new RandomSeeds();

    /** What an earlier pass has found. */
    final QueryProperties knownProperties;

    final QueryProperties foundProperties = new QueryProperties();

    /** The query that a node stands for, such as the name of a view. All passes share it, because they identify a query by its node. */
    final IdentityHashMap<Object, Query> derivedQueries;

    /** The WITH queries that have decided the types of their parameters. Each reference to an enclosing one reaches them again. */
    final Set<Query.WithQuery> typedWithQueries = Sets.newIdentityHashSet();

    /** Whether the items of each GROUP BY ALL read a column of their own query. Finding out binds their subqueries once more. */
    final IdentityHashMap<Select, Boolean> implicitKeysReadRows = new IdentityHashMap<>(0);

    boolean hasReadSystemCatalog;
    boolean hasWithQuery;
    int integerDivisionCount;

    private final Set<Query> boundQueries = Sets.newIdentityHashSet();
    private int queryBlockCount;
    private int discardedBlockCount;
    private boolean discardsResults;

    BindContext(
            BindInputs inputs,
            QueryProperties knownProperties,
            WithSnapshots withSnapshots,
            LargeWithQueries largeWithQueries,
            IdentityHashMap<Object, Query> derivedQueries) {
        this.catalog = inputs.catalog();
        this.relations = new RelationUses(new TableResolver(catalog, inputs.session()), inputs.binding());
        this.systemCatalog = inputs.systemCatalog();
        this.columns = inputs.columns();
        this.access = new AccessChecker(catalog.getAuthorizer(), columns);
        this.uniqueKeys = inputs.uniqueKeys();
        this.estimator = inputs.estimator();
        this.planning = inputs.planning();
        this.optimizer = new Optimizer(planning);
        this.views = inputs.views();
        this.zone = inputs.session().zone();
        this.repeatability = new Repeatability(columns, uniqueKeys);
        this.withSnapshots = withSnapshots;
        this.largeWithQueries = largeWithQueries;
        this.derivedQueries = derivedQueries;
        this.knownProperties = knownProperties;
        this.functions = new FunctionBinder(inputs.session(), systemCatalog::formatOidAlias);
        this.parameters = new ParameterBinder(inputs.parameters(), functions);
    }

    void countQueryBlock() {
        PlanningBudget.chargeNode(0);
        if (discardsResults
                ? ++discardedBlockCount > MAX_DISCARDED_BLOCK_COUNT
                : ++queryBlockCount > MAX_QUERY_BLOCK_COUNT) {
            throw createSizeError(
                    "The query expands to more than " + MAX_QUERY_BLOCK_COUNT + " query blocks and joins");
        }
    }

    boolean discardsResults() {
        return discardsResults;
    }

    /** Runs {@code binding}, whose result is not part of the plan. */
    void bindAndDiscard(Runnable binding) {
        boolean discardedResults = discardsResults;
        discardsResults = true;
        try {
            binding.run();
        } finally {
            discardsResults = discardedResults;
        }
    }

    /** Returns {@code copy}, which is bound from {@code query}, such that it has the same rows as every other copy. */
    BoundRelation makeCopiesAgree(BoundRelation copy, Query query) {
        if (!discardsResults && !boundQueries.add(query)) {
            foundProperties.repeatedQueries.add(query);
        }
        if (!knownProperties.repeatedQueries.contains(query)) {
            return copy;
        }
        Relation rows = repeatability.makeRepeatable(copy.relation(), copy.fields());
        List<OrderKey> order = Relations.findOrder(copy.relation());
        boolean keepsOrder = Collections.indexOfSubList(Relations.findOrder(rows), order) == 0;
        return copy.withRelation(keepsOrder ? rows : new Sort(rows, order, 0, Relation.UNLIMITED));
    }

    /** Returns the input of a SELECT without FROM. */
    BoundRelation createSingleRow() {
        List<ColumnReference> fields = List.of(columns.create(Type.BOOLEAN));
        return new BoundRelation(new Relation.Values(fields, List.of(List.of(Scalars.TRUE))), fields);
    }

    /** Returns whether the plan is valid for one execution only. */
    boolean isVolatile() {
        return functions.hasReadClock() || randomSeeds.getDrawCount() > 0 || hasReadSystemCatalog;
    }

    /** Returns {@code value}, or throws UNSUPPORTED if it is a table's column without a SQL type. */
    <T extends Expression> T requireSupported(T value) {
        ColumnRegistry.Origin origin = columns.findOrigin(value);
        if (origin != null) {
            ColumnRegistry.describe(origin.table(), origin.column());
        }
        return value;
    }
}
