package dev.zaffre.dispatch.layout;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of some consecutive files of a table version. The versions of a table share the groups that a change does
 * not touch, so a worker receives and indexes each only once.
 *
 * @param id identifies the files and their holders within a view
 * @param files absent if the worker has them already
 */
public record FileGroup(long id, int firstSplitId, @Nullable List<FileCopies> files) {}
