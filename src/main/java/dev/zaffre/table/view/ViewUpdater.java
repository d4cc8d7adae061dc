package dev.zaffre.table.view;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.sql.view.RemovedRowFilter;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.Definitions;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.UpdateExtension;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.table.view.ViewReviser.Attempt;
import dev.zaffre.table.view.ViewReviser.Cause;
import dev.zaffre.table.view.ViewReviser.Request;
import dev.zaffre.table.view.ViewReviser.Revision;
import dev.zaffre.table.write.StateWriter;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the next versions of the affected views to each update of one change, so that they commit together with their
 * tables. No result depends on it: without it, {@link ViewCoverage} finds more rows uncovered. Not thread-safe.
 */
public final class ViewUpdater implements UpdateExtension {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewUpdater.class);

    private final TablePins pins;
    private final BlobReader blobs;
    private final Supplier<MaintenancePlanner> planner;
    private final Supplier<StateWriter> writer;
    private final ViewCounters counters;
    private final Map<String, ViewReviser> revisersByName = new HashMap<>();

    /** No other view joins an update that changes none of its tables, because an update that writes an entry ends the change. */
    private final Set<String> requestedNames = new TreeSet<>();

    public ViewUpdater(
            TablePins pins,
            BlobReader blobs,
            Supplier<MaintenancePlanner> planner,
            Supplier<StateWriter> writer,
            ViewCounters counters) {
        this.pins = pins;
        this.blobs = blobs;
        this.planner = planner;
        this.writer = writer;
        this.counters = counters;
    }

    /** Makes each later update maintain the view, even if it changes none of its tables. */
    void requestMaintenance(String viewName, Request request) {
        requestedNames.add(viewName);
        revisersByName.put(viewName, createReviser(viewName, Cause.BACKGROUND, request));
    }

    @Override
    public void extendUpdate(CatalogUpdate update, Consumer<String> beginAggregation) throws IOException {
        try (TableSnapshot before = new TableSnapshot(pins, null)) {
            CatalogState current = before.getTables().getState();
            CatalogState next = update.applyTo(current);
            Set<String> viewNames = new TreeSet<>(requestedNames);
            Set<String> changedNames =
                    next.equals(current) ? Set.of() : Set.copyOf(next.listChangedNames(EntryKind.TABLE, current));
            viewNames.addAll(next.listAffectedViewNames(changedNames));
            if ((viewNames.isEmpty() && !hasPlainReader(next, changedNames)) || update.conflictsWith(current)) {
                return;
            }
            List<String> retypedNames;
            try (TableSnapshot after = proposeTables(before, update)) {
                reviseViews(update, viewNames, before, after, beginAggregation);
                retypedNames = changedNames.stream()
                        .filter(name -> hasRetypedColumn(before.getTables(), after.getTables(), name))
                        .toList();
            }
            if (!retypedNames.isEmpty()) {
                try (TableSnapshot after = proposeTables(before, update)) {
                    retypePlainViews(update, retypedNames, after);
                }
            }
        }
    }

    private TableSnapshot proposeTables(TableSnapshot before, CatalogUpdate update) throws IOException {
        TableSet tables = before.getTables();
        return new TableSnapshot(
                pins,
                tables.advanceTo(
                        update.applyTo(tables.getState()),
                        id -> update.getNewBlobs().containsKey(id)
                                ? requireNonNull(update.getNewBlobs().get(id))
                                : blobs.readBlob(id),
                        !tables.getUnloadedNames().isEmpty()));
    }

    private static boolean hasPlainReader(CatalogState state, Set<String> tableNames) {
        return state.getEntries(EntryKind.VIEW).values().stream()
                .anyMatch(view -> tableNames.stream().anyMatch(view::readsRelation));
    }

    private static boolean hasRetypedColumn(TableSet before, TableSet after, String tableName) {
        Function<TableSet, Set<Column>> findColumns = tables -> tables.findTable(tableName)
                .map(table ->
                        Set.copyOf(ViewBinding.listColumns(table.getManifest().schema())))
                .orElse(Set.of());
        return after.findTable(tableName).isPresent()
                && !findColumns.apply(after).containsAll(findColumns.apply(before));
    }

    /** A plain view computes with the current types of its tables, so the catalogs must show the resulting ones. */
    private void retypePlainViews(CatalogUpdate update, List<String> tableNames, TableSnapshot after) {
        Definitions definitions = new Definitions(update);
        definitions.requireSameViews();
        for (String key : definitions.collectDependents(tableNames)) {
            PlainView view = after.getTables().getState().findEntry(EntryKind.VIEW, key);
            try {
                PlainView retyped =
                        view == null ? null : view.withColumnTypes(planner.get().resolveColumnTypes(after, key));
                if (retyped != null && !retyped.equals(view)) {
                    update.putEntry(EntryKind.VIEW, key, retyped);
                }
            } catch (ZaffreException e) {
                LOGGER.warn("The view {} is not valid for the new columns of {}: {}", key, tableNames, e.getMessage());
            }
        }
    }

    /** The views are revised concurrently, because the plans for a small change mostly wait. */
    private void reviseViews(
            CatalogUpdate update,
            Set<String> viewNames,
            TableSnapshot before,
            TableSnapshot after,
            Consumer<String> beginAggregation)
            throws IOException {
        Map<ViewCoverage, CompletableFuture<Optional<Revision>>> revisions = new HashMap<>();
        Map<LongSet, CompletableFuture<RemovedRowFilter>> removalFilters = new ConcurrentHashMap<>();
        for (String name : viewNames) {
            ViewCoverage view = after.getTables().findView(name);
            if (view == null) {
                continue;
            }
            // A concurrent commit could otherwise merge the states of a file that this one removes into a large unit.
            update.requireUnchanged(EntryKind.TABLE, name);
            String factName = view.getDefinition().getFactTableName();
            Attempt attempt = new Attempt(
                    before,
                    after,
                    update.getRewrites(factName),
                    update.getFileOrigins(),
                    removalFilters,
                    () -> beginAggregation.accept(factName));
            Cause cause = attempt.findEarlierView(name) == null ? Cause.CREATION : Cause.TABLE_CHANGE;
            ViewReviser reviser = revisersByName.computeIfAbsent(name, _ -> createReviser(name, cause, Request.NONE));
            if (!reviser.isUnaffected(attempt)) {
                revisions.put(
                        view,
                        CompletableFuture.supplyAsync(
                                () -> Optional.ofNullable(reviser.reviseView(attempt)), BlockingTasks::start));
            }
        }
        Futures.whenAllEnd(List.copyOf(revisions.values()))
                .handle((_, _) -> true)
                .join();
        for (Map.Entry<ViewCoverage, CompletableFuture<Optional<Revision>>> entry : revisions.entrySet()) {
            Revision revision = Futures.getResult(entry.getValue()).orElse(null);
            if (revision != null) {
                ViewCoverage view = entry.getKey();
                update.putView(view.getName(), revision.viewId(), revision.states(), revision.view(), view.getStored());
            }
        }
    }

    private ViewReviser createReviser(String viewName, Cause cause, Request request) {
        return new ViewReviser(viewName, cause, request, planner.get(), writer.get(), counters);
    }
}
