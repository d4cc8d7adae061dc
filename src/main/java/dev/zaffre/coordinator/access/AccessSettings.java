package dev.zaffre.coordinator.access;

import dev.zaffre.common.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Who may use a coordinator. */
public final class AccessSettings {
    public static final Setting<Optional<Path>> USERS_FILE = Setting.ofFile(
            "access.users_file",
            "The clients of a coordinator, each on a line 'NAME admin|user TOKEN'. Required unless it binds a loopback"
                    + " address.");
    public static final Setting<Optional<Path>> RESOURCE_GROUPS_FILE = Setting.ofFile(
            "access.resource_groups_file",
            "The priorities and limits of users, each group on a line 'GROUP USERS KEY=VALUE...'. Without it, users share"
                    + " equally.");
    public static final List<Setting<?>> ALL = List.of(USERS_FILE, RESOURCE_GROUPS_FILE);

    private AccessSettings() {}
}
