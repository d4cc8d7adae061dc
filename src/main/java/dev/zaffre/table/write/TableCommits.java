package dev.zaffre.table.write;

import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.transaction.RevisionCommitter;
import java.util.function.Supplier;

/** Begins and commits the changes of a write that has several. */
public record TableCommits(RevisionCommitter committer, Supplier<CatalogChange> beginChange) {}
