package dev.zaffre.spool;

/** A result that an earlier process has persisted. {@link Spool#restoreResult} opens it. */
public final class StoredResult {
    final String name;
    final ResultIndex index;

    StoredResult(String name, ResultIndex index) {
        this.name = name;
        this.index = index;
    }

    public String getName() {
        return name;
    }

    /** Returns the argument of {@link SpooledResult#persistResult}. */
    public String getDescription() {
        return index.description();
    }
}
