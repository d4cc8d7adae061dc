package dev.zaffre.table.view;

import com.google.common.collect.Streams;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.sql.view.PatchRelations;
import dev.zaffre.sql.view.ViewRelations.Rows;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.PartSubset;
import dev.zaffre.table.write.StateWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Plans and runs queries of one view over some files of its tables. The scopes of those exist until it is closed. Not thread-safe. */
final class MaintenancePlans implements AutoCloseable {
    private final TableSnapshot tables;
    private final ViewDefinition definition;
    private final MaintenancePlanner planner;
    private final StateWriter writer;
    private final List<TableVersion> scopes = new ArrayList<>();

    /** The plans may also read the versions that other snapshots than {@code tables} pin. */
    MaintenancePlans(TableSnapshot tables, ViewDefinition definition, MaintenancePlanner planner, StateWriter writer) {
        this.tables = tables;
        this.definition = definition;
        this.planner = planner;
        this.writer = writer;
    }

    TableSchema createScope(TableVersion table, List<PartSubset> files) {
        scopes.add(table.createScope(files));
        return scopes.getLast().getManifest().schema();
    }

    QueryPlan createPlan(Function<PatchRelations, Rows> createRows) {
        return planner.planPatch(tables, definition, createRows);
    }

    List<List<Literal>> fetchRows(Function<PatchRelations, Rows> createRows) {
        QueryPlan plan = createPlan(createRows);
        List<Type> types = plan.getRoot().root().getOutputTypes();
        return writer.fetchRows(plan).stream()
                .map(row ->
                        Streams.zip(types.stream(), row.stream(), Literal::of).toList())
                .toList();
    }

    @Override
    public void close() {
        scopes.clear();
    }
}
