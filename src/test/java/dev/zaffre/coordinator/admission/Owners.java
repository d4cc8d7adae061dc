package dev.zaffre.coordinator.admission;

import dev.zaffre.common.Configuration;
import java.util.Map;

final class Owners {
    private Owners() {}

    static QueryOwner createOwner(String user, int application) {
        return new QueryOwner(user, ResourceGroup.DEFAULT, application, 0, 0);
    }

    /** Returns a user in a group that has one property. */
    static QueryOwner createMember(String user, String key, Object value) {
        return new QueryOwner(
                user, ResourceGroup.create("group", new Configuration(Map.of(key, value.toString()))), 0, 0, 0);
    }
}
