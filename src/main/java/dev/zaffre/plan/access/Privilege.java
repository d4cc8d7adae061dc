package dev.zaffre.plan.access;

/** What a grant permits. The names are part of the stored format. */
public enum Privilege {
    SELECT,
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE,
    USAGE,
    CREATE,
    TEMPORARY;

    /** Returns whether it can be granted on single columns. */
    public boolean appliesToColumns() {
        return this == SELECT || this == INSERT || this == UPDATE;
    }
}
