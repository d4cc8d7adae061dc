package dev.zaffre.consensus;

import org.jspecify.annotations.Nullable;

/**
 * Whether the files with which a node has started are those that its earlier process wrote. A restored file system looks original.
 *
 * @param isCopy whether they were copied back to where they were written, as from a backup
 * @param firstGroupId of original files, the first group that named a process which ran on them
 */
public record DiskOrigin(boolean isCopy, @Nullable GroupId firstGroupId) {
    public static final DiskOrigin COPIED = new DiskOrigin(true, null);
    public static final DiskOrigin UNKNOWN = new DiskOrigin(false, null);

    public static DiskOrigin ofOriginal(GroupId firstGroupId) {
        return new DiskOrigin(false, firstGroupId);
    }
}
