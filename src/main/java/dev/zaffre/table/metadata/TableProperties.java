package dev.zaffre.table.metadata;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The declared layout, constraints and owner of a table. The layout never changes the result of a query.
 *
 * @param clusteringKey the columns by which the rows of each file are sorted; empty with a {@code clusterJoin}
 * @param fileRowCount the rows that a file should have
 * @param owner the user who created the table in SQL; absent for a table of the table command
 * @param layoutId increases with each change of the layout; a file with another one is not rewritten yet
 */
public record TableProperties(
        @Nullable Partitioning partitioning,
        @Nullable Distribution distribution,
        List<String> clusteringKey,
        int fileRowCount,
        List<ColumnConstraint> constraints,
        @Nullable String owner,
        @Nullable ClusterJoin clusterJoin,
        int layoutId) {
    public static final int DEFAULT_FILE_ROW_COUNT = 1 << 20;
    /**
     * The lowest {@code layoutId} that this release gives a layout with {@link #hasRegainableHashType}. The release of cluster
     * version 10 counts from 0, and refuses a manifest with a further component.
     */
    public static final int MIN_STABLE_LAYOUT_ID = 1 << 20;

    public static final TableProperties NONE =
            new TableProperties(null, null, List.of(), DEFAULT_FILE_ROW_COUNT, List.of(), null, null, 0);

    /**
     * What every write enforces for {@code column}, and no load changes its type.
     *
     * @param maxLength in characters; 0 for no limit, or {@link #TRANSIENT}
     */
    public record ColumnConstraint(String column, boolean isNotNull, int maxLength) {
        /** No limit, and a replacement of the table drops the constraint. The release of cluster version 10 refuses a further component. */
        private static final int TRANSIENT = -1;
    }

    /** A partition has one value of {@code column}, or of its {@code date_trunc} to {@code truncationUnit}. */
    public record Partitioning(String column, @Nullable String truncationUnit) {}

    /**
     * Divides the rows of a partition among files, by ranges of {@code columns} or by their hash.
     *
     * @param bucketCount 0 for ranges
     * @param hashedTypes the types of {@code columns} that the buckets were computed from; an append may widen the table's
     * @param workerIdsByBucket the workers of each bucket's files, the preferred reader first; empty until they are chosen
     */
    public record Distribution(
            List<String> columns, int bucketCount, List<Type> hashedTypes, List<List<String>> workerIdsByBucket) {
        public Distribution {
            workerIdsByBucket = requireNonNullElse(workerIdsByBucket, List.of());
        }

        public boolean usesHash() {
            return bucketCount > 0;
        }
    }

    /**
     * Sorts the rows of each file by {@code order}, which may have columns of the dimension {@code tableName}. It is only a hint,
     * because the dimension may have changed since a file was written.
     *
     * @param keys the join's columns, which both tables have
     * @param version that of the dimension when the layout was declared; declaring it for another one sorts the files again
     */
    public record ClusterJoin(String tableName, List<String> keys, List<OrderColumn> order, String version) {}

    /** A column of the dimension if {@code isJoined}, and otherwise of the table itself. */
    public record OrderColumn(String name, boolean isJoined) {}

    /**
     * Returns whether the release of cluster version 10 could give a hash column a narrower type with other hashes, and widen it again.
     * It kept the types of a table with an owner.
     */
    public boolean hasRegainableHashType() {
        return owner == null
                && distribution != null
                && distribution.hashedTypes().stream()
                        .anyMatch(type -> type.equals(Type.DOUBLE)
                                || (type.isExactNumeric() && (type.scale() != 0 || type.getLayout() != Layout.LONG))
                                || type.equals(Type.NUMERIC));
    }

    /** Returns these properties for files that this release writes; see {@link #MIN_STABLE_LAYOUT_ID}. */
    public TableProperties withStableLayoutId() {
        return hasRegainableHashType() ? withLayoutId(Math.max(layoutId, MIN_STABLE_LAYOUT_ID)) : this;
    }

    /** Returns whether rows must move between workers to reach their files. */
    public boolean requiresShuffle() {
        return partitioning != null || distribution != null;
    }

    public boolean usesRanges() {
        return !listRangeColumns().isEmpty();
    }

    public List<String> listRangeColumns() {
        return distribution == null || distribution.usesHash() ? List.of() : distribution.columns();
    }

    /** Returns 0 without a hash distribution. */
    public int getBucketCount() {
        return distribution == null ? 0 : distribution.bucketCount();
    }

    /** Returns whether a distributed file of {@code rowCount} rows should be joined with those of neighboring partitions. */
    public boolean isSmallFile(long rowCount) {
        return rowCount < fileRowCount / 8;
    }

    /** Returns whether {@code file} has this layout: it is not in the tail, and was not written for an earlier one. */
    public boolean isLayoutOf(FileDistribution file) {
        return file.layoutId() == layoutId && !file.isTail();
    }

    /** Returns the bucket of every row of {@code file} in this layout, or {@link FileDistribution#NO_BUCKET}. */
    public int getBucket(FileDistribution file) {
        return isLayoutOf(file) ? file.bucket() : FileDistribution.NO_BUCKET;
    }

    /** Returns the order within a file. */
    public List<OrderColumn> listOrderColumns() {
        return clusterJoin != null
                ? clusterJoin.order()
                : Lists.transform(clusteringKey, name -> new OrderColumn(name, /* isJoined= */ false));
    }

    /** Returns the workers of each bucket; empty without buckets, or until they are chosen. */
    public List<List<String>> listBucketWorkers() {
        return distribution == null ? List.of() : distribution.workerIdsByBucket();
    }

    public TableProperties withBucketWorkers(List<List<String>> workerIdsByBucket) {
        Distribution placed = distribution == null
                ? null
                : new Distribution(
                        distribution.columns(),
                        distribution.bucketCount(),
                        distribution.hashedTypes(),
                        workerIdsByBucket);
        return new TableProperties(
                partitioning, placed, clusteringKey, fileRowCount, constraints, owner, clusterJoin, layoutId);
    }

    /** Applies {@code rename} to each name of the table's own columns. */
    public TableProperties renameColumns(UnaryOperator<String> rename) {
        UnaryOperator<List<String>> renameAll =
                names -> names.stream().map(rename).toList();
        return new TableProperties(
                partitioning == null
                        ? null
                        : new Partitioning(rename.apply(partitioning.column()), partitioning.truncationUnit()),
                distribution == null
                        ? null
                        : new Distribution(
                                renameAll.apply(distribution.columns()),
                                distribution.bucketCount(),
                                distribution.hashedTypes(),
                                distribution.workerIdsByBucket()),
                renameAll.apply(clusteringKey),
                fileRowCount,
                constraints.stream()
                        .map(each ->
                                new ColumnConstraint(rename.apply(each.column()), each.isNotNull(), each.maxLength()))
                        .toList(),
                owner,
                clusterJoin == null
                        ? null
                        : new ClusterJoin(
                                clusterJoin.tableName(),
                                renameAll.apply(clusterJoin.keys()),
                                clusterJoin.order().stream()
                                        .map(key ->
                                                key.isJoined() ? key : new OrderColumn(rename.apply(key.name()), false))
                                        .toList(),
                                clusterJoin.version()),
                layoutId);
    }

    public TableProperties withoutShuffle() {
        return new TableProperties(null, null, clusteringKey, fileRowCount, constraints, owner, clusterJoin, layoutId);
    }

    public TableProperties withLayoutId(int newLayoutId) {
        return new TableProperties(
                partitioning, distribution, clusteringKey, fileRowCount, constraints, owner, clusterJoin, newLayoutId);
    }

    public TableProperties withClusteringKey(List<String> newKey) {
        return new TableProperties(
                partitioning, distribution, newKey, fileRowCount, constraints, owner, null, layoutId);
    }

    public TableProperties withConstraints(List<ColumnConstraint> newConstraints) {
        return new TableProperties(
                partitioning, distribution, clusteringKey, fileRowCount, newConstraints, owner, clusterJoin, layoutId);
    }

    /** Returns whether the type of the column {@code name} is not one that a load has inferred and may change. */
    public boolean isTypeDeclared(String name) {
        return owner != null
                || constraints.stream().anyMatch(each -> each.column().equalsIgnoreCase(name));
    }

    /** Returns whether the type of the column {@code name} is declared also for a replacement of the table. */
    public boolean isTypePermanent(String name) {
        return owner != null
                || constraints.stream()
                        .anyMatch(each ->
                                each.column().equalsIgnoreCase(name) && each.maxLength() != ColumnConstraint.TRANSIENT);
    }

    /** Returns these properties with {@link #isTypePermanent} true for each of {@code names}. */
    public TableProperties withDeclaredTypes(List<String> names) {
        return addConstraints(names.stream().filter(name -> !isTypePermanent(name)), 0);
    }

    /** Declares the type of each of {@code names} only to protect its stored values, and so until the table is replaced. */
    public TableProperties withTransientTypes(List<String> names) {
        return addConstraints(names.stream().filter(name -> !isTypeDeclared(name)), ColumnConstraint.TRANSIENT);
    }

    public TableProperties withoutTransientTypes() {
        return withConstraints(constraints.stream()
                .filter(each -> each.maxLength() != ColumnConstraint.TRANSIENT)
                .toList());
    }

    private TableProperties addConstraints(Stream<String> names, int maxLength) {
        return withConstraints(Stream.concat(
                        constraints.stream(),
                        names.map(name -> new ColumnConstraint(name, /* isNotNull= */ false, maxLength)))
                .toList());
    }

    public TableProperties withOwner(String newOwner) {
        return new TableProperties(
                partitioning, distribution, clusteringKey, fileRowCount, constraints, newOwner, clusterJoin, layoutId);
    }
}
