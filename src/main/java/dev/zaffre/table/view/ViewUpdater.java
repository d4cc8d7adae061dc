package dev.zaffre.table.view;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Futures;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.table.metadata.TablePins;
import dev.zaffre.table.metadata.TableSet;
import dev.zaffre.table.metadata.TableSnapshot;
import dev.zaffre.table.transaction.CatalogState;
import dev.zaffre.table.transaction.CatalogUpdate;
import dev.zaffre.table.transaction.EntryKind;
import dev.zaffre.table.transaction.UpdateExtension;
import dev.zaffre.table.view.ViewReviser.Attempt;
import dev.zaffre.table.view.ViewReviser.Cause;
import dev.zaffre.table.view.ViewReviser.Request;
import dev.zaffre.table.view.ViewReviser.Revision;
import dev.zaffre.table.write.StateWriter;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Adds the next versions of the affected materialized views to each update of one change, so that they commit together with their
 * tables. No result depends on it: without it, {@link ViewCoverage} finds more rows uncovered. Not thread-safe.
 */
public final class ViewUpdater implements UpdateExtension {
    private final TablePins pins;
    private final BlobReader blobs;
    private final Supplier<MaintenancePlanner> planner;
    private final Supplier<StateWriter> writer;
    private final Map<String, ViewReviser> revisersByName = new HashMap<>();

    /** No other view joins an update that changes none of its tables, because an update that writes an entry ends the change. */
    private final Set<String> requestedNames = new TreeSet<>();

    public ViewUpdater(
            TablePins pins, BlobReader blobs, Supplier<MaintenancePlanner> planner, Supplier<StateWriter> writer) {
        this.pins = pins;
        this.blobs = blobs;
        this.planner = planner;
        this.writer = writer;
    }

    /** Makes each later update maintain the view, even if it changes none of its tables. */
    void requestMaintenance(String viewName, Request request) {
        requestedNames.add(viewName);
        revisersByName.put(viewName, createReviser(viewName, Cause.BACKGROUND, request));
    }

    @Override
    public void extendUpdate(CatalogUpdate update, Runnable releaseLocks) throws IOException {
        try (TableSnapshot before = new TableSnapshot(pins, null)) {
            CatalogState current = before.getTables().getState();
            CatalogState next = update.applyTo(current);
            Set<String> viewNames = new TreeSet<>(requestedNames);
            if (!next.equals(current)) {
                viewNames.addAll(next.listAffectedViewNames(next.listChangedNames(EntryKind.TABLE, current)));
            }
            if (viewNames.isEmpty() || update.conflictsWith(current)) {
                return;
            }
            TableSet proposed = before.getTables()
                    .advanceTo(
                            next,
                            id -> update.getNewBlobs().containsKey(id)
                                    ? requireNonNull(update.getNewBlobs().get(id))
                                    : blobs.readBlob(id),
                            !before.getTables().getUnloadedNames().isEmpty());
            try (TableSnapshot after = new TableSnapshot(pins, proposed)) {
                reviseViews(update, viewNames, before, after, releaseLocks);
            }
        }
    }

    /** The views are revised concurrently, because the plans for a small change mostly wait. */
    private void reviseViews(
            CatalogUpdate update,
            Set<String> viewNames,
            TableSnapshot before,
            TableSnapshot after,
            Runnable releaseLocks)
            throws IOException {
        Map<ViewCoverage, CompletableFuture<Optional<Revision>>> revisions = new HashMap<>();
        for (String name : viewNames) {
            ViewCoverage view = after.getTables().findView(name);
            if (view == null) {
                continue;
            }
            // A concurrent commit could otherwise merge the states of a file that this one removes into a large unit.
            update.requireUnchanged(EntryKind.TABLE, name);
            Cause cause = before.getTables().findView(name) == null ? Cause.CREATION : Cause.TABLE_CHANGE;
            ViewReviser reviser = revisersByName.computeIfAbsent(name, _ -> createReviser(name, cause, Request.NONE));
            Attempt attempt = new Attempt(
                    before, after, update.getRewrites(view.getDefinition().getFactTableName()), releaseLocks);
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
        return new ViewReviser(viewName, cause, request, planner.get(), writer.get());
    }
}
