package dev.zaffre.plan;

/** A scope is a subset of the files of a table version. Plans name it like a version of its own. */
public final class ScanScopes {
    private static final char SEPARATOR = '/';

    private ScanScopes() {}

    public static String formatVersion(String tableVersion, String scopeId) {
        return tableVersion + SEPARATOR + scopeId;
    }

    public static boolean isScope(String version) {
        return version.indexOf(SEPARATOR) >= 0;
    }
}
