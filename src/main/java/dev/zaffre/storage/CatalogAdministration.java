package dev.zaffre.storage;

import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import java.util.List;

/** The request of {@code cluster recover} to a coordinator. */
public final class CatalogAdministration {
    /** Continues without the unresponsive nodes. The response confirms that the coordinator has a lease. */
    public static final RequestType<Empty, Recovery> RECOVER_CLUSTER =
            new RequestType<>("storage.recover_cluster", Empty.class, Recovery.class);

    private CatalogAdministration() {}

    /** {@code isForced} says that the catalog had no quorum, so the changes that only the absent voters had are lost. */
    public record Recovery(boolean isForced, List<String> voterIds) {}
}
