package dev.zaffre.coordinator.admission;

import com.google.common.cache.CacheBuilder;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ReloadedValue;
import dev.zaffre.coordinator.access.AccessSettings;
import java.util.Collections;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Assigns statements to their owners. All of a user's statements of new shapes are one application, so that varying the
 * text gains no share. Thread-safe.
 */
public final class QueryOwners {
    private static final int MAX_KNOWN_SHAPE_COUNT = 10_000;

    private record UserShape(String user, int shape) {}

    private final Supplier<ResourceGroups> groups;
    private final Set<UserShape> knownShapes = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(MAX_KNOWN_SHAPE_COUNT)
            .<UserShape, Boolean>build()
            .asMap());

    public QueryOwners(Configuration configuration) {
        groups = ReloadedValue.load(
                configuration.get(AccessSettings.RESOURCE_GROUPS_FILE).stream().toList(),
                () -> new ResourceGroups(configuration));
    }

    public QueryOwner createOwner(String user, int connection, String sql) {
        int shape = QueryOwner.hashStatement(sql);
        boolean isNewShape = knownShapes.add(new UserShape(user, shape));
        return new QueryOwner(
                user, groups.get().getGroup(user), isNewShape ? 0 : shape, connection, QueryOwner.readClockMicros());
    }

    public ResourceGroup getGroup(String user) {
        return groups.get().getGroup(user);
    }
}
