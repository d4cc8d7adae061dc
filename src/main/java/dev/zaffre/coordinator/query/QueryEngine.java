package dev.zaffre.coordinator.query;

/** Plans and executes queries on behalf of the {@code QueryRegistry}. */
public interface QueryEngine {
    /** Plans {@code sql}, or throws a ZaffreException. It is called on several planning threads at once. */
    PreparedQuery prepare(String sql);
}
