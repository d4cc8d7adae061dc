package dev.zaffre.storage.scan;

import dev.zaffre.execution.RowFilter;
import java.util.List;
import java.util.function.Supplier;

/** A runtime filter of the scan's columns at {@code columnIndexes}. {@code probeFactory} is called once for each task. */
public record ScanKeyFilter(List<Integer> columnIndexes, Supplier<RowFilter> probeFactory) {}
