package dev.zaffre.table.write;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.PredicatePlanner;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.metadata.MatchingFiles;
import dev.zaffre.table.metadata.TableLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Removes the rows for which a predicate is true. It keeps what it has rewritten, so that after a conflicting commit it reads
 * only the files that are new. Not thread-safe.
 */
public final class RowRemoval {
    private final FileRewrites fileRewrites;
    private final BiFunction<TableSet, TableSchema, Optional<PlanNode.Scan>> planFilter;
    private final Map<Long, FileRewrites.Rewrite> rewritesByFileId = new HashMap<>();
    private @Nullable TableLayout plannedLayout;
    private PlanNode.@Nullable Scan scan;

    /** Without a {@code predicate}, no row is removed. */
    public RowRemoval(FileRewrites fileRewrites, @Nullable String predicate) {
        this(
                fileRewrites,
                (tables, table) -> Optional.ofNullable(predicate)
                        .flatMap(text -> PredicatePlanner.planPredicate(tables.getSchemas(), table.name(), text)));
    }

    /** {@code planFilter} returns the scan of the rows to remove from a version of the table, if there can be any. */
    public RowRemoval(
            FileRewrites fileRewrites, BiFunction<TableSet, TableSchema, Optional<PlanNode.Scan>> planFilter) {
        this.fileRewrites = fileRewrites;
        this.planFilter = planFilter;
    }

    /** Throws if the predicate is invalid. Another layout may give it another meaning, and discards the rewritten files. */
    public void planPredicate(TableSet tables, TableVersion table) {
        TableSchema schema = table.getManifest().schema();
        TableLayout layout = TableLayout.of(table.getManifest());
        if (!layout.equals(plannedLayout)) {
            scan = planFilter.apply(tables, schema).orElse(null);
            plannedLayout = layout;
            rewritesByFileId.clear();
        }
    }

    /**
     * Does most of the work while other changes can still commit. They may remove a file meanwhile, so a failure is left to
     * {@link #removeRows}, which repeats it if the file is still needed.
     */
    public void rewriteInAdvance(TableSet tables, TableVersion table) {
        var _ = rewriteNewFiles(tables, table, findFiles(tables, table).undecided());
        fileRewrites.awaitSecondRack(tables, rewritesByFileId.values(), /* appendsRows= */ false);
    }

    /** Returns a revision of {@code table} without the rows, once the files that it needs are durable. */
    public ManifestRevision removeRows(TableSet tables, TableVersion table) {
        ManifestRevision revision = new ManifestRevision(table.getIndex());
        rewriteFiles(tables, table).forEach(rewrite -> revision.replaceFiles(rewrite.inputs(), rewrite.outputs()));
        return revision;
    }

    /** Returns the replacement of each file of {@code table} that has one of the rows. */
    public List<FileRewrites.Rewrite> rewriteFiles(TableSet tables, TableVersion table) {
        MatchingFiles files = findFiles(tables, table);
        Throwable failure = rewriteNewFiles(tables, table, files.undecided());
        if (failure != null) {
            throw ZaffreException.from(failure);
        }
        List<FileRewrites.Rewrite> rewrites = new ArrayList<>();
        files.whollyMatching()
                .forEach(entry -> rewrites.add(new FileRewrites.Rewrite(List.of(entry), List.of(), null)));
        for (Manifest.Entry entry : files.undecided()) {
            FileRewrites.Rewrite rewrite = requireNonNull(rewritesByFileId.get(entry.fileId()));
            if (!rewrite.isUnchanged()) {
                rewrites.add(new FileRewrites.Rewrite(List.of(entry), rewrite.outputs(), null));
            }
        }
        return rewrites;
    }

    private MatchingFiles findFiles(TableSet tables, TableVersion table) {
        planPredicate(tables, table);
        return scan == null ? new MatchingFiles(List.of(), List.of()) : MatchingFiles.find(table.getManifest(), scan);
    }

    /** Returns the failure of one rewrite, if any failed. */
    private @Nullable Throwable rewriteNewFiles(TableSet tables, TableVersion table, List<Manifest.Entry> entries) {
        List<Manifest.Entry> unread = entries.stream()
                .filter(entry -> !rewritesByFileId.containsKey(entry.fileId()))
                .toList();
        if (unread.isEmpty()) {
            return null;
        }
        Throwable failure = null;
        for (FileRewrites.Rewrite rewrite : fileRewrites.removeRows(tables, table, unread, requireNonNull(scan))) {
            if (rewrite.failure() != null) {
                failure = rewrite.failure();
            } else {
                rewritesByFileId.put(rewrite.inputs().getFirst().fileId(), rewrite);
            }
        }
        return failure;
    }
}
