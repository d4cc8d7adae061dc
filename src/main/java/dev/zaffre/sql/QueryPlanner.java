package dev.zaffre.sql;

import static dev.zaffre.plan.PlanningBudget.PLAN_EXPANSION_RATIO;
import static dev.zaffre.sql.logical.SqlErrors.createSizeError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static java.util.Objects.requireNonNull;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.ConstantFolder;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.ast.ParsedStatement;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.Statement;
import dev.zaffre.sql.binder.BindInputs;
import dev.zaffre.sql.binder.Binder;
import dev.zaffre.sql.binder.BoundQuery;
import dev.zaffre.sql.binder.ParameterValues;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.PlanningVersion;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.SharedOperands;
import dev.zaffre.sql.optimizer.JoinPolicy;
import dev.zaffre.sql.optimizer.Optimizer;
import dev.zaffre.sql.optimizer.PlanningContext;
import dev.zaffre.sql.parser.Parser;
import dev.zaffre.sql.physical.Fragmenter;
import dev.zaffre.sql.system.PostgresCatalog;
import dev.zaffre.sql.view.ViewRewriter;
import dev.zaffre.transport.codec.RecordCodec;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans SQL statements into fragments. Thread-safe. */
public final class QueryPlanner {
    /** A plan, and the result of binding if the statement has a query. */
    public record Planning(QueryPlan plan, @Nullable BoundQuery bound) {}

    private final Catalog catalog;
    private final Fragmenter.Options fragmenterOptions;
    private final JoinPolicy.Limits joinLimits;
    private final JoinHistory joinHistory;
    private final PlanCache cache;
    private final boolean inlinesWithQueries;
    private final long maxAssumedKeyRowCount;

    public QueryPlanner(Catalog catalog, Configuration configuration) {
        this(catalog, configuration, Long.MAX_VALUE);
    }

    /** Creates a planner that broadcasts no build side of more than an estimated {@code maxImageSize} bytes. */
    public QueryPlanner(Catalog catalog, Configuration configuration, long maxImageSize) {
        this(
                catalog,
                new Fragmenter.Options(
                        configuration.get(SqlSettings.SORT_STRATEGY),
                        configuration.get(SqlSettings.FORCE_RUNTIME_FILTERS)),
                new JoinPolicy.Limits(
                        configuration.get(SqlSettings.SHARED_IMAGE_ROW_LIMIT),
                        configuration.get(SqlSettings.PARTITIONED_JOIN_ROWS),
                        maxImageSize,
                        /* avoidsBroadcasts= */ false),
                new JoinHistory(),
                configuration.get(SqlSettings.CACHE_SIZE),
                /* inlinesWithQueries= */ false,
                Math.min(
                        configuration.get(SqlSettings.SHARED_IMAGE_ROW_LIMIT),
                        maxImageSize / (2 * ImageSpec.INDEX_BYTES_PER_ROW)));
    }

    private QueryPlanner(
            Catalog catalog,
            Fragmenter.Options fragmenterOptions,
            JoinPolicy.Limits joinLimits,
            JoinHistory joinHistory,
            int cacheSize,
            boolean inlinesWithQueries,
            long maxAssumedKeyRowCount) {
        this.maxAssumedKeyRowCount = maxAssumedKeyRowCount;
        this.catalog = catalog;
        this.fragmenterOptions = fragmenterOptions;
        this.joinLimits = joinLimits;
        this.joinHistory = joinHistory;
        this.cache = new PlanCache(cacheSize);
        this.inlinesWithQueries = inlinesWithQueries;
    }

    /** Returns the heap that an execution of {@code plan} takes; a lower bound if that exceeds the whole heap. */
    public static long estimateHeapBytes(QueryPlan plan) {
        return PLAN_EXPANSION_RATIO
                * RecordCodec.measureValue(plan, Runtime.getRuntime().maxMemory() / PLAN_EXPANSION_RATIO);
    }

    public QueryPlan plan(String sql) {
        return plan(new SqlStatement(sql));
    }

    /** Returns the plan of one statement, or throws a ZaffreException. Callers may share the returned object. */
    public QueryPlan plan(SqlStatement statement) {
        QueryPlan cached = cache.find(statement);
        return cached != null
                ? cached
                : planStatement(statement, /* isDescribed= */ false).plan();
    }

    /** Plans a {@code query} that is a part of {@code statement}, which supplies its parameters and its session. */
    public QueryPlan planQuery(Query query, SqlStatement statement) {
        return planQuery(query, statement, _ -> {}).plan();
    }

    /** As {@link #planQuery(Query, SqlStatement)}. {@code checkOutputs} receives each column of the result, or its value if that is constant. */
    public Planning planQuery(Query query, SqlStatement statement, Consumer<List<Expression>> checkOutputs) {
        return planWithInputs(
                statement,
                new RecordingCatalog(catalog),
                /* isDescribed= */ false,
                inputs -> {
                    Planning planning = runPhases(query, inputs);
                    checkOutputs.accept(requireNonNull(planning.bound()).query().outputs().stream()
                            .map(column -> inputs.columns().findDefinition(column) instanceof Literal constant
                                    ? constant
                                    : (Expression) column)
                            .toList());
                    return planning;
                });
    }

    /** Resolves and authorizes {@code query} without planning it, because it may be executable only inside another one. */
    public BoundQuery bindQuery(Query query, SqlStatement statement) {
        return runPlanning(
                statement,
                /* isDescribed= */ false,
                inputs -> Binder.bindQuery(query, inputs, /* inlinesWithQueries= */ true));
    }

    /** Returns the result of {@code planning}, which binds a part of {@code statement} or builds a relation for {@link #planLogicalQuery}. */
    public <T> T runPlanning(SqlStatement statement, boolean isDescribed, Function<BindInputs, T> planning) {
        return planWithInputs(
                statement, new RecordingCatalog(catalog), isDescribed, inputs -> runStep(() -> planning.apply(inputs)));
    }

    /** As {@link #runPlanning}, for a query whose result defines the columns of a new table. */
    public <T> T planTableQuery(SqlStatement statement, Function<BindInputs, T> planning) {
        BindInputs inputs = createInputs(statement, new RecordingCatalog(catalog), ParameterValues.Use.NEW_TABLE);
        inputs.columns().trackModifiers();
        return runStep(() -> planning.apply(inputs));
    }

    /** Returns a planner for after a build side has proved too large to broadcast. */
    public QueryPlanner avoidBroadcasts() {
        return new QueryPlanner(
                catalog, fragmenterOptions, joinLimits.avoidBroadcasts(), joinHistory, 0, inlinesWithQueries, -1);
    }

    /** Returns a planner that stores the result of no WITH query, for after computing such a result has failed. */
    public QueryPlanner inlineWithQueries() {
        return new QueryPlanner(catalog, fragmenterOptions, joinLimits, joinHistory, 0, true, -1);
    }

    public boolean inlinesWithQueries() {
        return inlinesWithQueries;
    }

    /** Returns a planner that relies only on verified unique keys, for after an assumed one has proved to have duplicates. */
    public QueryPlanner assumeNoKeys() {
        return new QueryPlanner(catalog, fragmenterOptions, joinLimits, joinHistory, 0, inlinesWithQueries, -1);
    }

    public StatementDescription describe(String sql) {
        return describe(new SqlStatement(sql));
    }

    /** Checks {@code statement} by planning it. A parameter without a value is NULL. */
    public StatementDescription describe(SqlStatement statement) {
        QueryPlan cached = statement.parameters().isEmpty() ? cache.find(statement) : null;
        Planning planning =
                cached == null ? planStatement(statement, /* isDescribed= */ true) : new Planning(cached, null);
        BoundQuery bound = planning.bound();
        return bound == null || bound.parameters().isEmpty()
                ? new StatementDescription(planning.plan().columns(), List.of(), 0)
                : new StatementDescription(planning.plan().columns(), bound.parameters(), bound.integerDivisionCount());
    }

    private Planning planStatement(SqlStatement statement, boolean isDescribed) {
        Statement syntax = parseStatement(statement, isDescribed);
        AssumedKeys assumedKeys = new AssumedKeys(maxAssumedKeyRowCount);
        boolean isExecuted = !isDescribed && !(syntax instanceof Statement.Explain explain && !explain.isAnalyze());
        RecordingCatalog recorded = new RecordingCatalog(catalog, assumedKeys, joinHistory, isExecuted);
        return switch (syntax) {
            case Query query -> {
                Planning planning =
                        planWithInputs(statement, recorded, isDescribed, inputs -> runPhases(query, inputs));
                BoundQuery bound = requireNonNull(planning.bound());
                if (!bound.query().isVolatile()
                        && assumedKeys.isEmpty()
                        && !recorded.hasFirstJoinInput()
                        && (!isDescribed
                                || (statement.syntax() == null
                                        && bound.parameters().isEmpty()))) {
                    cache.put(statement, planning.plan(), recorded);
                }
                yield new Planning(assumedKeys.addChecks(planning.plan()), bound);
            }
            case Statement.Explain(Query query, boolean isAnalyze) ->
                planWithInputs(statement, recorded, isDescribed, inputs -> {
                    Planning planning = runPhases(query, inputs);
                    return new Planning(
                            isAnalyze
                                    ? MetadataStatements.explainAnalyze(assumedKeys.addChecks(planning.plan()))
                                    : MetadataStatements.explain(
                                            planning.plan(), inputs.views().explainRejections(planning.plan())),
                            planning.bound());
                });
            case Statement.Explain explain ->
                throw createUnsupportedError(
                        "EXPLAIN of " + explain.statement().getCommandName() + " is not supported");
            case Statement.ShowTables _ ->
                new Planning(
                        MetadataStatements.showTables(catalog.getAuthorizer()
                                .selectVisibleTables(new TableResolver(catalog, statement.session()).listTables())),
                        null);
            case Statement.Describe describe ->
                new Planning(
                        MetadataStatements.describeTable(catalog.getAuthorizer()
                                .requireVisibleColumns(new TableResolver(catalog, statement.session())
                                        .resolveTable(describe.table()))),
                        null);
            default ->
                throw createUnsupportedError(
                        syntax.getCommandName() + " statements are not supported by this interface");
        };
    }

    /** Throws unless {@code statement} has a value for each parameter. One that {@code isDescribed} may also have none. */
    public static Statement parseStatement(SqlStatement statement, boolean isDescribed) {
        if (statement.syntax() != null) {
            return statement.syntax();
        }
        ParsedStatement parsed = refuseDeepNesting(() -> Parser.parseStatement(statement.text()));
        int valueCount = statement.parameters().size();
        if (valueCount != parsed.parameterCount() && !(isDescribed && valueCount == 0)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "The number of parameter values is " + valueCount + ", expected " + parsed.parameterCount());
        }
        return parsed.syntax();
    }

    /**
     * Plans one query of each common shape over synthetic tables. Round 0 loads the planner's classes;
     * later rounds give the JIT compiler something to compile.
     */
    public static void warmUp(int round) {
        WarmUpWorkload.generateQueries(round).forEach(WarmUpWorkload.PLANNER::plan);
    }

    private Planning runPhases(Query syntax, BindInputs inputs) {
        return runStep(() -> Binder.bindQuery(
                syntax,
                inputs,
                inlinesWithQueries,
                bound -> new Planning(planLogicalQuery(bound.query(), inputs), bound)));
    }

    Catalog getCatalog() {
        return catalog;
    }

    /** Returns the inputs for a query without parameters that no materialized view may answer. */
    BindInputs createInputsWithoutViews(Session session) {
        return createInputs(
                new SqlStatement("").withSession(session).withoutViews(),
                new RecordingCatalog(catalog),
                ParameterValues.Use.EXECUTION);
    }

    private <T> T planWithInputs(
            SqlStatement statement, RecordingCatalog recorded, boolean isDescribed, Function<BindInputs, T> planning) {
        return planning.apply(createInputs(
                statement, recorded, isDescribed ? ParameterValues.Use.DESCRIPTION : ParameterValues.Use.EXECUTION));
    }

    private BindInputs createInputs(SqlStatement statement, RecordingCatalog recorded, ParameterValues.Use use) {
        PlanningContext planning = PlanningContext.create(recorded, joinLimits, statement.getDisabledRules());
        return new BindInputs(
                recorded,
                new PostgresCatalog(recorded, statement.session()),
                statement.session(),
                new ParameterValues(statement.parameters(), statement.arraysByIndex(), statement.declaredTypes(), use),
                planning,
                new ViewRewriter(planning, statement.usesViews()));
    }

    public QueryPlan planLogicalQuery(LogicalQuery query, BindInputs inputs) {
        LogicalQuery rewritten = new LogicalQuery(
                inputs.views().rewrite(query.root()),
                query.outputs(),
                query.names(),
                query.isVolatile(),
                query.repeatability());
        Optimizer optimizer = new Optimizer(inputs.planning());
        Relation optimized =
                optimizer.addRuntimeFilters(optimizer.optimize(rewritten), fragmenterOptions.forcesRuntimeFilters());
        return new Fragmenter(inputs.planning(), fragmenterOptions)
                .createPlan(optimized, query.outputs(), query.names());
    }

    private <T> T runStep(Supplier<T> step) {
        return refuseDeepNesting(() -> PlanningVersion.runPlanning(
                catalog::supportsVersion,
                () -> SharedOperands.runPlanning(() -> ConstantFolder.reuseCastEvaluators(step))));
    }

    static <T> T refuseDeepNesting(Supplier<T> step) {
        try {
            return step.get();
        } catch (StackOverflowError _) {
            // Each kind of nesting has its own limit, but a query can combine them.
            throw createSizeError("The query is nested too deeply");
        }
    }
}
