package dev.zaffre.common;

/**
 * A range of cluster versions. One such number stands for the internal protocol and all stored formats.
 *
 * <p>A release that changes either raises the newest version of {@link #SUPPORTED}, and keeps the one before as its oldest. It
 * stores a new format only once the catalog has that version, so that the previous release can still open every disk. It sends
 * a new message only on a connection that has negotiated that version.
 */
public record ClusterVersions(int oldest, int newest) {
    /** The version of a catalog that records none. A coordinator raises it to {@link #SECOND} before any other change. */
    public static final int FIRST = 10;

    /** The version of the previous release. */
    public static final int SECOND = 11;

    /** The version after {@link #SECOND}. {@code docs/deployment.md} lists what waits for it. */
    public static final int THIRD = 12;

    /** The versions in which this build can take part. */
    public static final ClusterVersions SUPPORTED = new ClusterVersions(SECOND, THIRD);

    public boolean contains(int version) {
        return version >= oldest && version <= newest;
    }

    public String formatText() {
        return oldest == newest ? "version " + newest : "versions " + oldest + " to " + newest;
    }

    /** Says why {@code nodeName}, whose release supports this range, cannot run in a cluster of {@code clusterVersion}. */
    public String describeMismatch(String nodeName, int clusterVersion) {
        return "the cluster has version %d, but the release of %s supports %s. %s"
                .formatted(
                        clusterVersion,
                        nodeName,
                        formatText(),
                        clusterVersion > newest
                                ? "Run it with the release that finalized the cluster"
                                : "Upgrade one release at a time, and run 'zaffre cluster finalize' after each");
    }
}
