package dev.zaffre.protocol.postgres;

import dev.zaffre.sql.function.Session;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All that decides which objects the names of a statement denote. It keeps no version of the catalog reachable. */
final class BindingContext {
    private final List<WeakReference<Object>> catalogVersions;
    private final String searchPath;
    private final @Nullable String temporarySchema;

    BindingContext(List<Object> catalogVersions, Session session) {
        this.catalogVersions =
                catalogVersions.stream().map(WeakReference<Object>::new).toList();
        searchPath = session.getSearchPath();
        temporarySchema = session.findTemporarySchema();
    }

    boolean isSameAs(BindingContext other) {
        return IntStream.range(0, catalogVersions.size()).allMatch(index -> {
                    Object version = catalogVersions.get(index).get();
                    return version != null && other.catalogVersions.get(index).refersTo(version);
                })
                && searchPath.equals(other.searchPath)
                && Objects.equals(temporarySchema, other.temporarySchema);
    }
}
