package dev.zaffre.bench.data;

/**
 * Changes to a generated dataset.
 *
 * @param changedShare the share of the products that differ between any two versions
 * @param productVersion 0 for the generated products
 * @param appendRowCount the sales in each of the {@code appendCount} appends
 */
public record DatasetRevision(double changedShare, int productVersion, int appendRowCount, int appendCount) {
    public static final DatasetRevision NONE = new DatasetRevision(0, 0, 0, 0);
}
