package dev.zaffre.sql;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.SqlIdentifiers;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.ViewDefinition.NamedValue;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.binder.BindInputs;
import dev.zaffre.sql.binder.Binder;
import dev.zaffre.sql.binder.BoundQuery;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.PlanningVersion;
import dev.zaffre.sql.logical.Repeatability;
import dev.zaffre.sql.view.PatchRelations;
import dev.zaffre.sql.view.ViewAnalyzer;
import dev.zaffre.sql.view.ViewRelations;
import dev.zaffre.storage.file.ColumnNames;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Defines materialized views over the tables of the catalog of {@code planner}, and plans the maintenance of views. */
public record ViewPlanner(QueryPlanner planner) {
    /** Neighbors in this list are about a day apart, so an instant has different dates in them. */
    private static final List<String> PROBE_ZONES =
            List.of("Pacific/Kiritimati", "US/Samoa", "NZ-CHAT", "Pacific/Niue");

    /** The tables of one view, for binding its query only. */
    record SourceCatalog(List<TableSchema> listTables) implements Catalog {
        @Override
        public long countCandidateRows(PlanNode.Scan scan) {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean isUniqueKey(TableSchema table, List<String> columnNames) {
            return false;
        }
    }

    /** Returns the definition of {@code create}, or throws UNSUPPORTED with the reason why it cannot be maintained. */
    public ViewDefinition defineView(WriteStatement.CreateMaterializedView create, SqlStatement statement) {
        if (!statement.parameters().isEmpty()) {
            throw ViewAnalyzer.createRefusal("it has a parameter");
        }
        return PlanningVersion.runPlanning(
                planner.getCatalog()::supportsVersion,
                () -> removeUnreadColumns(analyzeQuery(
                        create.query(),
                        create.queryText(),
                        create.columnNames().stream().map(Identifier::text).toList(),
                        null,
                        statement.session().settings(),
                        UnaryOperator.identity())));
    }

    /** Returns {@code definition} with only the columns that it reads in its binding, unless its text then gives another one. */
    private ViewDefinition removeUnreadColumns(ViewDefinition definition) {
        ViewBinding binding = requireNonNull(definition.binding());
        Map<String, Set<Column>> readColumnsByKey = definition.getColumnsByTable();
        ViewBinding reduced = binding.withColumns(Maps.transformEntries(
                binding.columnsByName(),
                (name, columns) -> columns.stream()
                        .filter(readColumnsByKey.getOrDefault(
                                binding.keysByName().get(name), Set.of())::contains)
                        .toList()));
        return tryAnalyzeQuery(definition, planner.getCatalog(), reduced)
                .filter(candidate -> haveSameMeaning(candidate, definition))
                .map(_ -> definition.withBinding(reduced))
                .orElse(definition);
    }

    private static boolean haveSameMeaning(ViewDefinition left, ViewDefinition right) {
        return left.withBinding(null).equals(right.withBinding(null));
    }

    private Optional<ViewDefinition> tryAnalyzeQuery(
            ViewDefinition definition, Catalog sources, @Nullable ViewBinding binding) {
        try {
            return Optional.of(analyzeStoredQuery(definition, sources, binding));
        } catch (ZaffreException _) {
            // An added column has made a name ambiguous, or the query names a column that it does not read.
            return Optional.empty();
        }
    }

    /**
     * Returns {@code definition} for the current types of the columns that it reads, or throws if its query is not valid for them.
     *
     * @param earlierTables the tables of its sources before that change
     */
    public ViewDefinition rebindView(ViewDefinition definition, List<TableSchema> earlierTables) {
        ViewBinding binding =
                requireNonNullElseGet(definition.binding(), () -> recoverBinding(definition, earlierTables));
        Map<String, TableSchema> tablesByKey =
                Maps.toMap(definition.getColumnsByTable().keySet(), this::getTable);
        definition.getColumnsByTable().forEach((key, columns) -> {
            List<Column> current = ViewBinding.listColumns(requireNonNull(tablesByKey.get(key)));
            for (Column column : columns) {
                if (ColumnNames.findColumn(current, column.name()).isEmpty()) {
                    throw createInvalidError(
                            "Column '" + column.name() + "' of table " + RelationName.formatKey(key) + " not found");
                }
            }
        });
        boolean isCurrent = isBoundAsNow(definition, binding, earlierTables);
        return PlanningVersion.runPlanning(
                        version -> isCurrent && planner.getCatalog().supportsVersion(version),
                        () -> analyzeStoredQuery(definition, planner.getCatalog(), binding))
                .withBinding(definition.binding());
    }

    /** A view from before the cluster's version keeps the functions with which its stored rows were computed. */
    private boolean isBoundAsNow(ViewDefinition definition, ViewBinding binding, List<TableSchema> tables) {
        Catalog sources = restoreSources(definition, tables, /* hasUnreadColumns= */ true);
        return PlanningVersion.runPlanning(
                        planner.getCatalog()::supportsVersion, () -> tryAnalyzeQuery(definition, sources, binding))
                .filter(candidate -> haveSameMeaning(candidate, definition))
                .isPresent();
    }

    private static Catalog restoreSources(
            ViewDefinition definition, List<TableSchema> tables, boolean hasUnreadColumns) {
        return new SourceCatalog(tables.stream()
                .distinct()
                .map(table -> restoreTypes(
                        table, requireNonNull(definition.getColumnsByTable().get(table.name())), hasUnreadColumns))
                .toList());
    }

    /** Returns the current types of the columns of the view {@code key}, or throws if its query is no longer valid. */
    public List<Type> resolveColumnTypes(String key) {
        Query query = (Query) QueryPlanner.parseStatement(new SqlStatement("TABLE source"), /* isDescribed= */ false);
        BindInputs inputs = planner.createInputsWithoutViews(Session.createDefault())
                .withSources(planner.getCatalog(), new ViewBinding(Map.of(Identifier.quoteText("source"), key)));
        return QueryPlanner.refuseDeepNesting(() -> Binder.bindQuery(query, inputs, /* inlinesWithQueries= */ true))
                .query()
                .outputs()
                .stream()
                .map(Expression::type)
                .toList();
    }

    /**
     * Returns a binding under which the text gives exactly {@code definition}, which has none. Its tables then had either all their
     * columns, or the query depends only on those that it reads. This release may bind a function to another expression than the one
     * that stored {@code definition}; then both cases must give the same, read the same columns as before, and not depend on their
     * order, which a replacement may have changed.
     */
    private ViewBinding recoverBinding(ViewDefinition definition, List<TableSchema> tables) {
        List<ViewDefinition> candidates = new ArrayList<>();
        boolean ignoresOrder = true;
        for (boolean hasUnreadColumns : List.of(true, false)) {
            Catalog sources = restoreSources(definition, tables, hasUnreadColumns);
            ViewDefinition candidate =
                    tryAnalyzeQuery(definition, sources, null).orElse(null);
            if (candidate != null) {
                if (haveSameMeaning(candidate, definition)) {
                    return requireNonNull(candidate.binding());
                }
                candidates.add(candidate);
                ignoresOrder &= hasUnreadColumns || ignoresColumnOrder(candidate, sources);
            }
        }
        if (candidates.size() == 2
                && ignoresOrder
                && haveSameMeaning(candidates.getFirst(), candidates.getLast())
                && candidates.getFirst().getColumnsByTable().equals(definition.getColumnsByTable())) {
            return requireNonNull(candidates.getFirst().binding());
        }
        throw createInvalidError("The view's query no longer means what it did at its creation. Create the view again");
    }

    /** Returns whether the text still gives {@code definition} if each column of its binding moves to another position. */
    private boolean ignoresColumnOrder(ViewDefinition definition, Catalog sources) {
        ViewBinding binding = requireNonNull(definition.binding());
        ViewBinding rotated = binding.withColumns(Maps.transformValues(binding.columnsByName(), columns -> {
            List<Column> copy = new ArrayList<>(columns);
            Collections.rotate(copy, 1);
            return copy;
        }));
        return tryAnalyzeQuery(definition, sources, rotated)
                .filter(candidate -> haveSameMeaning(candidate, definition))
                .isPresent();
    }

    private static TableSchema restoreTypes(TableSchema table, Set<Column> readColumns, boolean hasUnreadColumns) {
        Map<String, Column> readByName = Maps.uniqueIndex(readColumns, Column::name);
        List<TableColumn> columns = new ArrayList<>();
        for (TableColumn column : table.columns()) {
            Column read = readByName.get(column.name());
            if (read != null || hasUnreadColumns) {
                columns.add(read == null ? column : new TableColumn(read.name(), read.type(), 0, 0, null, null));
            }
        }
        return new TableSchema(table.name(), table.version(), columns, table.rowCount(), null);
    }

    /** Without a {@code binding}, the search path has the schemas of the view's tables. */
    private ViewDefinition analyzeStoredQuery(
            ViewDefinition definition, Catalog sources, @Nullable ViewBinding binding) {
        String searchPath = definition.getColumnsByTable().keySet().stream()
                .map(key -> RelationName.parseKey(key).schemaName())
                .distinct()
                .map(SqlIdentifiers::quoteName)
                .collect(joining(", "));
        return analyzeQuery(
                (Query) QueryPlanner.parseStatement(new SqlStatement(definition.queryText()), /* isDescribed= */ false),
                definition.queryText(),
                definition.outputs().stream().map(NamedValue::name).toList(),
                definition.getFactTableName(),
                Map.of(Session.SEARCH_PATH_KEY, searchPath),
                inputs -> inputs.withSources(sources, binding));
    }

    /**
     * Returns the plan that emits the stored columns for the rows of {@code factRows}, one row for each group. Like the view's
     * query, it fails for a row whose expressions fail.
     */
    public QueryPlan planViewStates(ViewDefinition definition, TableSchema factRows) {
        List<TableSchema> tables = new ArrayList<>(List.of(factRows));
        definition.sources().stream().skip(1).forEach(source -> tables.add(getTable(source.tableName())));
        return planRows(
                definition.listStoredColumns(),
                inputs -> new ViewRelations(definition, inputs.columns()).computeStates(tables));
    }

    /** Returns the plan that merges the rows of {@code states} into one for each group. */
    public QueryPlan planViewMerge(ViewDefinition definition, TableSchema states) {
        return planRows(
                definition.listStoredColumns(),
                inputs -> new ViewRelations(definition, inputs.columns()).mergeStates(states));
    }

    /** Returns the plan that emits the result of {@code createRows}. */
    public QueryPlan planViewPatch(ViewDefinition definition, Function<PatchRelations, ViewRelations.Rows> createRows) {
        return planRows(
                List.of(),
                inputs -> createRows.apply(new PatchRelations(definition, inputs.columns(), inputs.uniqueKeys())));
    }

    /** The result has the names of {@code columns}, if there are any. */
    private QueryPlan planRows(List<Column> columns, Function<BindInputs, ViewRelations.Rows> createRows) {
        BindInputs inputs = planner.createInputsWithoutViews(Session.createDefault());
        ViewRelations.Rows rows = createRows.apply(inputs);
        return planner.planLogicalQuery(
                new LogicalQuery(
                        rows.relation(),
                        rows.outputs(),
                        columns.isEmpty()
                                ? Collections.nCopies(rows.outputs().size(), "")
                                : columns.stream().map(Column::name).toList(),
                        /* isVolatile= */ false,
                        new Repeatability(inputs.columns(), inputs.uniqueKeys())),
                inputs);
    }

    private TableSchema getTable(String name) {
        return planner.getCatalog().findTables(name).stream()
                .filter(table -> table.name().equals(name) && table.lookupKey() == null)
                .findFirst()
                .orElseThrow(() -> createInvalidError("Table '" + name + "' of the materialized view not found"));
    }

    /** The binder inserts the session's zone as a literal, so a query depends on the zone exactly if its definition does. */
    private ViewDefinition analyzeQuery(
            Query syntax,
            String queryText,
            List<String> leadingNames,
            @Nullable String factTableName,
            Map<String, String> settings,
            UnaryOperator<BindInputs> selectSources) {
        Set<ViewDefinition> definitions = new HashSet<>();
        for (ZoneId zone : chooseProbeZones(queryText)) {
            BindInputs inputs = selectSources.apply(
                    planner.createInputsWithoutViews(new Session("", zone, Instant.EPOCH, Instant.EPOCH, settings)));
            definitions.add(QueryPlanner.refuseDeepNesting(() -> {
                BoundQuery bound = Binder.bindQuery(syntax, inputs, /* inlinesWithQueries= */ true);
                if (bound.relations().hasPlainView()
                        || bound.relations().getStoredTableKeys().stream()
                                .anyMatch(key -> RelationName.parseKey(key).isTemporary())) {
                    throw ViewAnalyzer.createRefusal("it reads a temporary table, or a view that is not materialized");
                }
                LogicalQuery query = bound.query();
                List<String> names = query.names();
                if (leadingNames.size() > names.size()) {
                    throw createInvalidError("The view has %d column names, but its query has %d columns"
                            .formatted(leadingNames.size(), names.size()));
                }
                return new ViewAnalyzer(query, zone)
                        .createDefinition(
                                queryText,
                                concatenate(leadingNames, names.subList(leadingNames.size(), names.size())),
                                factTableName)
                        .withBinding(bound.relations().createBinding(null));
            }));
        }
        if (definitions.size() > 1) {
            throw ViewAnalyzer.createZoneRefusal();
        }
        return definitions.iterator().next();
    }

    private static List<ZoneId> chooseProbeZones(String queryText) {
        String text = queryText.toLowerCase(Locale.ROOT);
        return PROBE_ZONES.stream()
                .sorted(Comparator.comparing(name -> text.contains(name.toLowerCase(Locale.ROOT))))
                .limit(2)
                .map(ZoneId::of)
                .toList();
    }
}
