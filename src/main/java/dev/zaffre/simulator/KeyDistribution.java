package dev.zaffre.simulator;

import dev.zaffre.bench.data.Customers;
import dev.zaffre.bench.data.SkewedDistribution;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Vector;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws keys of all shards of a table by their row index in its files, with the skew of the generated sales. Immutable. */
final class KeyDistribution {
    private final NavigableMap<Integer, Vector> keysByFirstRow;
    private final SkewedDistribution rows;

    /** {@code rowCount} is positive, and {@code keysByFirstRow} covers that many rows. */
    KeyDistribution(Map<Integer, Vector> keysByFirstRow, int rowCount) {
        this.keysByFirstRow = new TreeMap<>(keysByFirstRow);
        rows = Customers.createActivity(rowCount);
    }

    @Nullable
    Object drawKey(RandomGenerator random) {
        int row = rows.selectIndex(random.nextDouble());
        Map.Entry<Integer, Vector> split = Objects.requireNonNull(keysByFirstRow.floorEntry(row));
        return JavaValues.get(split.getValue(), row - split.getKey());
    }
}
