package dev.zaffre.sql;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static java.util.stream.Collectors.joining;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.ViewDefinition.NamedValue;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.binder.BindInputs;
import dev.zaffre.sql.binder.Binder;
import dev.zaffre.sql.binder.BoundQuery;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.Repeatability;
import dev.zaffre.sql.view.ViewAnalyzer;
import dev.zaffre.sql.view.ViewRelations;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Defines materialized views over the tables of the catalog of {@code planner}, and plans their maintenance. */
public record ViewPlanner(QueryPlanner planner) {
    /** Neighbors in this list are about a day apart, so an instant has different dates in them. */
    private static final List<String> PROBE_ZONES =
            List.of("Pacific/Kiritimati", "US/Samoa", "NZ-CHAT", "Pacific/Niue");

    /** Returns the definition of {@code create}, or throws UNSUPPORTED with the reason why it cannot be maintained. */
    public ViewDefinition defineView(WriteStatement.CreateMaterializedView create, SqlStatement statement) {
        if (!statement.parameters().isEmpty()) {
            throw ViewAnalyzer.createRefusal("it has a parameter");
        }
        return analyzeQuery(
                create.query(),
                create.queryText(),
                create.columnNames().stream().map(Identifier::text).toList(),
                null,
                statement.session().settings());
    }

    /** Returns {@code definition} for the current columns of its tables, or throws if its query is no longer valid. */
    public ViewDefinition rebindView(ViewDefinition definition) {
        // The search path of the creation is not stored.
        Set<String> tableKeys = definition.getColumnsByTable().keySet();
        String searchPath = tableKeys.stream()
                .map(key -> RelationName.parseKey(key).schemaName())
                .distinct()
                .collect(joining(", "));
        ViewDefinition rebound = analyzeQuery(
                (Query) QueryPlanner.parseStatement(new SqlStatement(definition.queryText()), /* isDescribed= */ false),
                definition.queryText(),
                definition.outputs().stream().map(NamedValue::name).toList(),
                definition.getFactTableName(),
                Map.of(Session.SEARCH_PATH_KEY, searchPath));
        if (!rebound.getColumnsByTable().keySet().equals(tableKeys)) {
            throw createInvalidError("The names in the view's query no longer denote the tables " + tableKeys);
        }
        return rebound;
    }

    /**
     * Returns the plan that emits the stored columns for the rows of {@code factRows}, one row for each group. Like the view's
     * query, it fails for a row whose expressions fail.
     */
    public QueryPlan planViewStates(ViewDefinition definition, TableSchema factRows) {
        List<TableSchema> tables = new ArrayList<>(List.of(factRows));
        definition.sources().stream().skip(1).forEach(source -> tables.add(getTable(source.tableName())));
        return planRows(definition, relations -> relations.computeStates(tables));
    }

    /** Returns the plan that merges the rows of {@code states} into one for each group. */
    public QueryPlan planViewMerge(ViewDefinition definition, TableSchema states) {
        return planRows(definition, relations -> relations.mergeStates(states));
    }

    private QueryPlan planRows(ViewDefinition definition, Function<ViewRelations, ViewRelations.Rows> createRows) {
        BindInputs inputs = planner.createInputsWithoutViews(Session.createDefault());
        ViewRelations.Rows rows = createRows.apply(new ViewRelations(definition, inputs.columns()));
        return planner.planLogicalQuery(
                new LogicalQuery(
                        rows.relation(),
                        rows.outputs(),
                        definition.listStoredColumns().stream()
                                .map(Column::name)
                                .toList(),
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
            Map<String, String> settings) {
        Set<ViewDefinition> definitions = new HashSet<>();
        for (ZoneId zone : chooseProbeZones(queryText)) {
            BindInputs inputs =
                    planner.createInputsWithoutViews(new Session("", zone, Instant.EPOCH, Instant.EPOCH, settings));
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
                                factTableName);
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
