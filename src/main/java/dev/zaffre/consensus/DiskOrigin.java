package dev.zaffre.consensus;

/** Whether the files with which a node has started are those that its earlier process wrote. */
public enum DiskOrigin {
    /** They are, unless the whole file system was restored. */
    ORIGINAL,

    /** They were copied, as from a backup. */
    COPIED,

    UNKNOWN
}
