package dev.zaffre.sql.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Catalog;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects that the system relations describe, with their OIDs. It reads the tables once, on first use. */
final class CatalogObjects {
    static final String PG_CATALOG = "pg_catalog";
    static final String PUBLIC = "public";
    static final ImmutableMap<String, Integer> SCHEMA_OIDS =
            ImmutableMap.of(PG_CATALOG, 11, PUBLIC, 2200, "information_schema", 13_000);

    /** The input and output functions that {@code pg_type} refers to. Drivers choose their codecs by these names. */
    static final ImmutableMap<String, Integer> FUNCTION_OIDS = assignFunctionOids();

    private static final int FIRST_FUNCTION_OID = 10_000;
    private static final int FIRST_PG_CATALOG_OID = 12_000;
    private static final int FIRST_TABLE_OID = 16_384;

    /** A table or system relation. Its {@code columns} omit those that no query can read. Only a materialized view has a {@code queryText}. */
    record CatalogRelation(
            int oid,
            String schemaName,
            String name,
            List<Column> columns,
            long rowCount,
            boolean isWritable,
            @Nullable String queryText) {
        boolean isTable() {
            return oid >= FIRST_TABLE_OID;
        }
    }

    private final Supplier<List<CatalogRelation>> relations;

    CatalogObjects(Catalog catalog) {
        relations = Suppliers.memoize(() -> assignRelationOids(catalog));
    }

    /** Returns the tables, and then the system relations. */
    List<CatalogRelation> listRelations() {
        return relations.get();
    }

    /** Returns the names of the input, output, receive and send functions of {@code typeName}. */
    static List<String> listCodecNames(String typeName) {
        String prefix = typeName.matches("array|date|timestamp(tz)?|interval|numeric|uuid") ? typeName + "_" : typeName;
        return List.of(prefix + "in", prefix + "out", prefix + "recv", prefix + "send");
    }

    /** A table's OID is a hash of its name, so that it stays the same between statements and coordinators. */
    private static List<CatalogRelation> assignRelationOids(Catalog catalog) {
        List<CatalogRelation> relations = new ArrayList<>();
        Set<Integer> usedOids = new HashSet<>();
        for (TableSchema table : catalog.getAuthorizer().selectVisibleTables(catalog.listTables()).stream()
                .sorted(Comparator.comparing(TableSchema::name))
                .toList()) {
            int oid = FIRST_TABLE_OID
                    + (Hashing.murmur3_32_fixed()
                                    .hashString(table.name(), UTF_8)
                                    .asInt()
                            >>> 2);
            while (!usedOids.add(oid)) {
                oid++;
            }
            List<Column> columns = table.columns().stream()
                    .flatMap(column -> Stream.ofNullable(column.type()).map(type -> new Column(column.name(), type)))
                    .toList();
            MaterializedView view = catalog.findView(table.name());
            relations.add(new CatalogRelation(
                    oid,
                    PUBLIC,
                    table.name(),
                    columns,
                    table.rowCount(),
                    table.lookupKey() == null && view == null,
                    view == null ? null : view.definition().queryText()));
        }
        int number = 0;
        for (SystemRelation relation : SystemRelation.listRelations()) {
            int baseOid = Math.max(FIRST_PG_CATALOG_OID, requireNonNull(SCHEMA_OIDS.get(relation.schemaName())));
            relations.add(new CatalogRelation(
                    baseOid + ++number,
                    relation.schemaName(),
                    relation.name(),
                    relation.columns(),
                    -1,
                    /* isWritable= */ false,
                    null));
        }
        return relations;
    }

    private static ImmutableMap<String, Integer> assignFunctionOids() {
        List<String> names = Stream.concat(
                        Stream.of("array"), Stream.of(PostgresType.values()).map(PostgresType::getName))
                .flatMap(typeName -> listCodecNames(typeName).stream())
                .toList();
        return Maps.toMap(names, name -> FIRST_FUNCTION_OID + names.indexOf(name));
    }
}
