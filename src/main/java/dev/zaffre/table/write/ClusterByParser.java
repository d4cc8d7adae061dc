package dev.zaffre.table.write;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Privilege;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.write.ClusterJoinSyntax;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.metadata.TableProperties.ClusterJoin;
import dev.zaffre.table.metadata.TableProperties.OrderColumn;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses cluster_by and cluster_join for {@code table}. Its methods throw INVALID_REQUEST, or PERMISSION_DENIED for what {@code owner} may not read. */
record ClusterByParser(LayoutProperties table, TableProperties inherited, Authorizer owner) {
    private static final Pattern QUALIFIED_NAME = Pattern.compile("(?s)(\"(?:[^\"]++|\"\")*+\"|[^.]+?)\\s*\\.\\s*(.+)");

    /** Returns the join without its order; absent if there is none, or if the table no longer has its keys. */
    @Nullable
    ClusterJoin parseJoin(@Nullable String text) {
        ClusterJoin previous = inherited.clusterJoin();
        if (text == null) {
            return previous == null
                            || table.retainNames(previous.keys()).size()
                                    < previous.keys().size()
                    ? null
                    : createJoin(previous.tableName(), table.retainNames(previous.keys()));
        }
        if (text.isBlank()) {
            return null;
        }
        Matcher join = ClusterJoinSyntax.JOIN.matcher(text.strip());
        List<String> keys = join.matches() ? table.parseNames("join", join.group(2)) : List.of();
        if (keys.isEmpty()) {
            throw LayoutProperties.createError(
                    "Invalid cluster_join '" + text + "': expected dimension USING (column, ...)");
        }
        String name = LayoutProperties.unquoteName(join.group(1));
        // A command that repeats the properties must not fail once the dimension is gone.
        if (previous != null
                && previous.tableName().equalsIgnoreCase(name)
                && previous.keys().equals(keys)) {
            return createJoin(previous.tableName(), keys);
        }
        TableSchema dimension = findDimension(name)
                .filter(schema -> !schema.name().equalsIgnoreCase(table.tableName()))
                .orElseThrow(() -> LayoutProperties.createError(
                        "Invalid cluster_join '%s': %s is not another stored table".formatted(text, name)));
        owner.requireColumnPrivilege(Privilege.SELECT, Securable.ofTable(dimension), List.of());
        for (String key : keys) {
            Type type = table.getType(key);
            if (ColumnNames.findColumn(Manifest.listStoredColumns(dimension.columns()), key)
                    .filter(column -> DimensionJoin.areJoinable(column.type(), type))
                    .isEmpty()) {
                throw LayoutProperties.createError("Invalid cluster_join '%s': table %s has no column %s of type %s"
                        .formatted(text, dimension.name(), key, type));
            }
        }
        return createJoin(dimension.name(), keys);
    }

    /** Without {@code text}, returns the inherited columns that still exist. */
    List<OrderColumn> parseOrder(@Nullable String text, @Nullable ClusterJoin join) {
        List<String> joinedNames = listJoinedNames(join);
        Stream<OrderColumn> order = text == null
                ? inherited.listOrderColumns().stream()
                        .flatMap(column -> (column.isJoined()
                                        ? findJoinedColumn(column.name(), joinedNames)
                                        : findOwnColumn(column.name()))
                                .stream())
                : LayoutProperties.splitList(text).stream().map(item -> resolveColumn(item, join, joinedNames));
        return order.distinct().toList();
    }

    /** An inherited order is not checked, because each write omits the join if the privilege has been revoked. */
    void authorizeOrder(@Nullable ClusterJoin join, List<OrderColumn> order) {
        ClusterJoin previous = inherited.clusterJoin();
        if (join == null
                || (previous != null
                        && previous.tableName().equals(join.tableName())
                        && previous.order()
                                .containsAll(order.stream()
                                        .filter(OrderColumn::isJoined)
                                        .toList()))) {
            return;
        }
        findDimension(join.tableName()).ifPresent(dimension -> {
            List<Column> columns = Manifest.listStoredColumns(dimension.columns());
            owner.requireColumnPrivilege(
                    Privilege.SELECT,
                    Securable.ofTable(dimension),
                    Stream.concat(
                                    join.keys().stream(),
                                    order.stream().filter(OrderColumn::isJoined).map(OrderColumn::name))
                            .flatMap(name -> ColumnNames.findColumn(columns, name).stream())
                            .map(Column::name)
                            .toList());
        });
    }

    private List<String> retainVisibleNames(ClusterJoin join, List<String> names) {
        return names.stream()
                .filter(owner.getRights(Securable.ofRelation(join.tableName()))::canSeeColumn)
                .toList();
    }

    /** A column of the table itself is preferred, even if its name has a dot. */
    private OrderColumn resolveColumn(String item, @Nullable ClusterJoin join, List<String> joinedNames) {
        String name = LayoutProperties.unquoteName(item);
        Optional<OrderColumn> column = findOwnColumn(name).or(() -> findJoinedColumn(name, joinedNames));
        Matcher qualified = QUALIFIED_NAME.matcher(item);
        if (column.isEmpty() && qualified.matches()) {
            String qualifier = LayoutProperties.unquoteName(qualified.group(1));
            String columnName = LayoutProperties.unquoteName(qualified.group(2));
            // The dimension may have the simple name of the table, in another schema.
            if (denotesTable(qualifier, table.tableName())
                    && (join == null || !qualifier.equalsIgnoreCase(join.tableName()))) {
                column = findOwnColumn(columnName);
            }
            if (column.isEmpty() && join != null && denotesTable(qualifier, join.tableName())) {
                column = join.keys().stream().anyMatch(columnName::equalsIgnoreCase)
                        ? findOwnColumn(columnName)
                        : findJoinedColumn(columnName, joinedNames);
            }
        }
        return column.orElseThrow(() -> LayoutProperties.createError(table.describeUnknownColumn("cluster", name)
                + (join != null
                        ? ", and those of %s are %s".formatted(join.tableName(), retainVisibleNames(join, joinedNames))
                        : qualified.matches() ? ". A column of another table needs cluster_join" : "")));
    }

    private static boolean denotesTable(String qualifier, String tableKey) {
        return qualifier.equalsIgnoreCase(tableKey)
                || qualifier.equalsIgnoreCase(RelationName.parseKey(tableKey).simpleName());
    }

    /** Includes the inherited columns of the same dimension, which may be absent for a time. */
    private List<String> listJoinedNames(@Nullable ClusterJoin join) {
        if (join == null) {
            return List.of();
        }
        ClusterJoin previous = inherited.clusterJoin();
        return Stream.concat(
                        previous == null || !previous.tableName().equalsIgnoreCase(join.tableName())
                                ? Stream.empty()
                                : previous.order().stream()
                                        .filter(OrderColumn::isJoined)
                                        .map(OrderColumn::name),
                        findDimension(join.tableName()).stream()
                                .flatMap(schema -> Manifest.listStoredColumns(schema.columns()).stream())
                                .map(Column::name))
                .distinct()
                .toList();
    }

    private Optional<OrderColumn> findOwnColumn(String name) {
        return ColumnNames.findColumn(table.columns(), name)
                .map(column -> new OrderColumn(column.name(), /* isJoined= */ false));
    }

    private static Optional<OrderColumn> findJoinedColumn(String name, List<String> joinedNames) {
        return ColumnNames.findName(joinedNames, name).map(found -> new OrderColumn(found, /* isJoined= */ true));
    }

    private ClusterJoin createJoin(String dimensionName, List<String> keys) {
        return new ClusterJoin(
                dimensionName,
                keys,
                List.of(),
                findDimension(dimensionName).map(TableSchema::version).orElse(""));
    }

    private Optional<TableSchema> findDimension(String name) {
        return table.tables()
                .findTable(name)
                .map(version -> version.getManifest().schema());
    }
}
