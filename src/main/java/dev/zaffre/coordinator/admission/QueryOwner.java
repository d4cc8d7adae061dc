package dev.zaffre.coordinator.admission;

/**
 * The keys by which resources are divided: first among users, then among a user's applications, then among the connections
 * of an application.
 *
 * @param application equal for statements that differ only in their literals
 */
public record QueryOwner(String user, ResourceGroup group, int application, int connection) {
    /** The owner of work that all users share, such as the build of a table's image. */
    public static final QueryOwner SYSTEM = new QueryOwner("", ResourceGroup.DEFAULT, 0, 0);
}
