package dev.zaffre.sql.system;

import static dev.zaffre.sql.binder.SystemRelation.PG_CATALOG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import dev.zaffre.columnar.Column;
import dev.zaffre.plan.ColumnRules;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.access.AccessRules;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Grant;
import dev.zaffre.plan.access.Principal;
import dev.zaffre.plan.access.Rights;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.binder.SystemRelation;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.binder.ViewText;
import dev.zaffre.sql.function.Session;
import dev.zaffre.storage.postgres.PostgresType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects that a statement's user may see, with their OIDs. It reads each kind once, on first use. */
final class CatalogObjects {

    /** Stands for the administrators, as the owner of what no user has created. */
    static final String DEFAULT_OWNER = "pg_database_owner";

    static final ImmutableMap<String, Integer> BUILT_IN_SCHEMA_OIDS = ImmutableMap.of(
            PG_CATALOG, 11, RelationName.PUBLIC_SCHEMA, 2200, "information_schema", 13_000, "system", 14_000);

    /** The input and output functions that {@code pg_type} refers to. Drivers choose their codecs by these names. */
    static final ImmutableMap<String, Integer> FUNCTION_OIDS = assignFunctionOids();

    /** The heap of a {@link CatalogRelation}, and of the entries that the statement keeps for its OID, rights and view. */
    private static final int RELATION_BYTES = 400;

    private static final int DEFAULT_OWNER_OID = 10;
    private static final int FIRST_FUNCTION_OID = 10_000;
    private static final int FIRST_PG_CATALOG_OID = 12_000;
    private static final int FIRST_USER_OID = 16_384;

    /**
     * A table, a view or a system relation.
     *
     * @param object absent for a system relation
     * @param kind its {@code relkind}
     * @param columns those on which the user has a privilege
     * @param queryText present for a view; it may have to parse the view
     * @param sourceKeys the relations that a view reads
     */
    record CatalogRelation(
            int oid,
            RelationName name,
            @Nullable Securable object,
            String kind,
            String owner,
            List<TableColumn> columns,
            long rowCount,
            @Nullable Supplier<String> queryText,
            Collection<String> sourceKeys) {
        /** Returns the columns that have a type. */
        Stream<Column> streamColumns() {
            return columns.stream()
                    .filter(column -> column.type() != null)
                    .map(column -> new Column(column.name(), requireNonNull(column.type())));
        }

        long countColumns() {
            return streamColumns().count();
        }

        boolean isWritable() {
            return object != null && object.kind() == Securable.Kind.RELATION && kind.equals("r");
        }
    }

    private final TableResolver resolver;
    private final Supplier<Map<String, Integer>> schemaOids = Suppliers.memoize(this::assignSchemaOids);
    private final Supplier<List<CatalogRelation>> relations = Suppliers.memoize(this::describeRelations);
    private final Supplier<Map<String, Integer>> roleOids = Suppliers.memoize(this::assignRoleOids);

    CatalogObjects(TableResolver resolver) {
        this.resolver = resolver;
    }

    Authorizer getAuthorizer() {
        return resolver.catalog().getAuthorizer();
    }

    Session getSession() {
        return resolver.session();
    }

    String getDatabaseName() {
        return getSession().settings().getOrDefault(SessionParameter.DATABASE_KEY, Securable.DATABASE.name());
    }

    /** Returns the tables and views, and then the system relations. */
    List<CatalogRelation> listRelations() {
        return relations.get();
    }

    Stream<CatalogRelation> streamUserRelations() {
        return listRelations().stream().filter(relation -> relation.object() != null);
    }

    /** Returns the characters in the queries of all plain views. */
    long measureViewTexts() {
        return streamUserRelations()
                .filter(relation -> relation.queryText() != null)
                .map(relation ->
                        resolver.catalog().findPlainView(relation.name().getKey()))
                .mapToLong(view -> view == null ? 0 : view.queryText().length())
                .sum();
    }

    List<? extends Record> listClusterRows(String relationName) {
        return resolver.catalog().listClusterRows(relationName);
    }

    ColumnRules getColumnRules(CatalogRelation relation, Column column) {
        return relation.isWritable()
                ? resolver.catalog().getColumnRules(relation.name().getKey(), column.name())
                : ColumnRules.NONE;
    }

    Map<String, Integer> getSchemaOids() {
        return schemaOids.get();
    }

    /** An administrator sees all users and roles; another user sees itself, its roles and the owners of what it sees. */
    Map<String, Integer> getRoleOids() {
        return roleOids.get();
    }

    String getOwner(Securable object) {
        return requireNonNullElse(getAuthorizer().getRules().findOwner(object), DEFAULT_OWNER);
    }

    /** Returns the schemas of {@code search_path}, and if {@code includesImplicit} first those that are always searched. */
    List<String> listSearchedSchemas(boolean includesImplicit) {
        Stream<String> implicit =
                includesImplicit ? Stream.of(getSession().findTemporarySchema(), PG_CATALOG) : Stream.empty();
        return Stream.concat(implicit, resolver.listSearchedSchemas().stream())
                .filter(name -> name != null && getSchemaOids().containsKey(name))
                .distinct()
                .toList();
    }

    /** Returns the relations that their simple names denote. */
    Collection<CatalogRelation> listSearchedRelations() {
        Map<String, CatalogRelation> relationsByName = new HashMap<>();
        for (String schemaName : listSearchedSchemas(/* includesImplicit= */ true)) {
            listRelations().stream()
                    .filter(relation -> relation.name().schemaName().equals(schemaName))
                    .forEach(relation ->
                            relationsByName.putIfAbsent(relation.name().simpleName(), relation));
        }
        return relationsByName.values();
    }

    /** Returns the grants on {@code object} that concern the user: all if it is the owner, and otherwise its own. */
    List<Grant> listVisibleGrants(Securable object) {
        Rights rights = getAuthorizer().getRights(object);
        return rights.isOwner() ? getAuthorizer().getRules().listGrants(object) : rights.grants();
    }

    /** Returns the names of the input, output, receive and send functions of {@code typeName}. */
    static List<String> listCodecNames(String typeName) {
        String prefix = typeName.matches("array|date|time|timestamp(tz)?|interval|numeric|uuid|jsonb?")
                ? typeName + "_"
                : typeName;
        return List.of(prefix + "in", prefix + "out", prefix + "recv", prefix + "send");
    }

    private Map<String, Integer> assignSchemaOids() {
        return assignOids(
                BUILT_IN_SCHEMA_OIDS,
                resolver.listSchemas().stream().filter(name -> getAuthorizer().canSee(Securable.ofSchema(name))));
    }

    private Map<String, Integer> assignRoleOids() {
        Principal user = getAuthorizer().getPrincipal();
        AccessRules rules = getAuthorizer().getRules();
        Stream<String> names = Streams.concat(
                Stream.of(getSession().user()),
                user.granteeNames().stream().filter(name -> !name.equals(Grant.PUBLIC)),
                user.isAdministrator()
                        ? Stream.concat(rules.listUserNames().stream(), rules.listRoleNames().stream())
                        : Stream.empty(),
                listRelations().stream().map(CatalogRelation::owner),
                getSchemaOids().keySet().stream().map(name -> getOwner(Securable.ofSchema(name))));
        return assignOids(Map.of(DEFAULT_OWNER, DEFAULT_OWNER_OID), names);
    }

    private List<CatalogRelation> describeRelations() {
        List<TableSchema> tables = getAuthorizer().selectVisibleTables(resolver.listTables()).stream()
                .sorted(Comparator.comparing(TableSchema::name))
                .toList();
        Map<String, Integer> oidsByKey = assignOids(Map.of(), tables.stream().map(TableSchema::name));
        List<CatalogRelation> described = new ArrayList<>();
        tables.forEach(table -> described.add(describeTable(table, requireNonNull(oidsByKey.get(table.name())))));
        int number = 0;
        for (SystemRelation relation : SystemRelation.listRelations()) {
            int baseOid =
                    Math.max(FIRST_PG_CATALOG_OID, requireNonNull(BUILT_IN_SCHEMA_OIDS.get(relation.schemaName())));
            described.add(new CatalogRelation(
                    baseOid + ++number,
                    new RelationName(relation.schemaName(), relation.name()),
                    null,
                    "v",
                    DEFAULT_OWNER,
                    Lists.transform(
                            relation.columns(),
                            column -> new TableColumn(column.name(), column.type(), 0, 0, null, null)),
                    -1,
                    null,
                    List.of()));
        }
        return described;
    }

    private CatalogRelation describeTable(TableSchema table, int oid) {
        PlanningBudget.chargeBytes(RELATION_BYTES);
        List<TableColumn> columns = table.columns();
        RelationName name = RelationName.parseKey(table.name());
        Securable object = Securable.ofTable(table);
        PlainView plain = resolver.catalog().findPlainView(table.name());
        if (plain != null) {
            return new CatalogRelation(
                    oid,
                    name,
                    object,
                    "v",
                    getOwner(object),
                    columns,
                    -1,
                    () -> ViewText.formatQuery(plain.queryText(), plain.binding(), resolver),
                    plain.keysByName().values());
        }
        MaterializedView view = resolver.catalog().findView(table.name());
        return view == null
                ? new CatalogRelation(
                        oid, name, object, "r", getOwner(object), columns, table.rowCount(), null, List.of())
                : new CatalogRelation(
                        oid,
                        name,
                        object,
                        "m",
                        getOwner(object),
                        columns,
                        table.rowCount(),
                        () -> ViewText.formatQuery(
                                view.definition().queryText(), view.definition().binding(), resolver),
                        view.definition().getColumnsByTable().keySet());
    }

    /** An OID is a hash of the name, so that it stays the same between statements and coordinators. */
    private static Map<String, Integer> assignOids(Map<String, Integer> fixedOids, Stream<String> names) {
        Map<String, Integer> oidsByName = new LinkedHashMap<>(fixedOids);
        Set<Integer> usedOids = new HashSet<>();
        names.sorted()
                .forEach(name -> oidsByName.computeIfAbsent(name, _ -> {
                    int oid = FIRST_USER_OID
                            + (Hashing.murmur3_32_fixed()
                                            .hashString(name, UTF_8)
                                            .asInt()
                                    >>> 2);
                    while (!usedOids.add(oid)) {
                        oid++;
                    }
                    return oid;
                }));
        return oidsByName;
    }

    private static ImmutableMap<String, Integer> assignFunctionOids() {
        List<String> names = Stream.concat(
                        Stream.of("array"), Stream.of(PostgresType.values()).map(PostgresType::getName))
                .flatMap(typeName -> listCodecNames(typeName).stream())
                .toList();
        return Maps.toMap(names, name -> FIRST_FUNCTION_OID + names.indexOf(name));
    }
}
