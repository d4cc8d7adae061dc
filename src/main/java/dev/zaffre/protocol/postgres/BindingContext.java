package dev.zaffre.protocol.postgres;

import dev.zaffre.sql.function.Session;
import java.lang.ref.WeakReference;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All that decides which objects the names of a statement denote. It keeps no version of the catalog reachable. */
final class BindingContext {
    private final WeakReference<Object> catalogVersion;
    private final String searchPath;
    private final @Nullable String temporarySchema;

    BindingContext(Object catalogVersion, Session session) {
        this.catalogVersion = new WeakReference<>(catalogVersion);
        searchPath = session.getSearchPath();
        temporarySchema = session.findTemporarySchema();
    }

    boolean isSameAs(BindingContext other) {
        Object version = catalogVersion.get();
        return version != null
                && other.catalogVersion.refersTo(version)
                && searchPath.equals(other.searchPath)
                && Objects.equals(temporarySchema, other.temporarySchema);
    }
}
