package dev.zaffre.cli.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The kinds of node. */
public enum Role {
    COORDINATOR,
    WORKER,
    LOOKUP_SIMULATOR;

    /** Returns the name of the role, which is also the command that runs such a node. */
    @JsonValue
    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    String createId(int index) {
        return getName() + "-" + index;
    }
}
