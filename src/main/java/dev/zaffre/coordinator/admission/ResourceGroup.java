package dev.zaffre.coordinator.admission;

/** The priority and the limits of each user in a group. */
public record ResourceGroup(String name, int priority, long memoryLimit) {
    public static final ResourceGroup DEFAULT = new ResourceGroup("default", 1, Long.MAX_VALUE);
}
