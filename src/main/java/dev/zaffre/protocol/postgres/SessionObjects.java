package dev.zaffre.protocol.postgres;

import dev.zaffre.common.SqlState;
import dev.zaffre.common.Units;
import dev.zaffre.coordinator.query.ClientHeap;
import dev.zaffre.storage.postgres.PostgresException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The prepared statements and the portals of one session, within a limit on their size. The empty name is reusable. */
final class SessionObjects implements AutoCloseable {
    private static final long MAX_BYTE_COUNT = 16 << 20;
    private static final long OBJECT_BYTES = 512;
    /** A string with any character beyond Latin-1 takes two bytes for each of its characters. */
    private static final int HEAP_BYTES_PER_BYTE = 2;

    private final Map<String, PreparedStatement> statementsByName = new HashMap<>();
    private final Map<String, Portal> portalsByName = new HashMap<>();
    /** Numbers the open portals of queries in the order of their creation. */
    private final Map<Portal, Long> numbersByCursor = new HashMap<>();

    private final ClientHeap heap;
    private long createdCursorCount;
    private long byteCount;

    /** Takes ownership of {@code heap}. */
    SessionObjects(ClientHeap heap) {
        this.heap = heap;
    }

    long getByteCount() {
        return byteCount;
    }

    void addStatement(String name, PreparedStatement statement) {
        if (name.isEmpty()) {
            removeStatement(name);
        } else if (statementsByName.containsKey(name)) {
            throw new PostgresException(
                    SqlState.DUPLICATE_STATEMENT, "The prepared statement '" + name + "' already exists");
        }
        reserveBytes(computeSize(name, statement.getByteCount()));
        statementsByName.put(name, statement);
    }

    Optional<PreparedStatement> findStatement(String name) {
        return Optional.ofNullable(statementsByName.get(name));
    }

    Optional<Portal> findPortal(String name) {
        return Optional.ofNullable(portalsByName.get(name));
    }

    PreparedStatement getStatement(String name) {
        return findStatement(name)
                .orElseThrow(() -> new PostgresException(
                        SqlState.INVALID_STATEMENT_NAME, "The prepared statement '" + name + "' does not exist"));
    }

    void removeStatement(String name) {
        PreparedStatement statement = statementsByName.remove(name);
        if (statement != null) {
            addBytes(-computeSize(name, statement.getByteCount()));
        }
    }

    void removeAllStatements() {
        List.copyOf(statementsByName.keySet()).forEach(this::removeStatement);
    }

    void addPortal(String name, Portal portal) {
        if (name.isEmpty()) {
            closePortal(name);
        } else if (portalsByName.containsKey(name)) {
            throw new PostgresException(SqlState.DUPLICATE_CURSOR, "The cursor '" + name + "' already exists");
        }
        reserveBytes(computeSize(name, portal.getByteCount()));
        portalsByName.put(name, portal);
        if (portal.getStatement().getCommand() instanceof Command.Select) {
            numbersByCursor.put(portal, ++createdCursorCount);
        }
    }

    /** Returns a value for {@link #closeCursorsAfter}, which only an open portal of a query changes. */
    long getLastCursorNumber() {
        return numbersByCursor.values().stream().max(Long::compare).orElse(0L);
    }

    void closeCursorsAfter(long cursorNumber) {
        closePortals(portal -> numbersByCursor.getOrDefault(portal, 0L) > cursorNumber);
    }

    Portal getPortal(String name) {
        return findPortal(name)
                .orElseThrow(() -> new PostgresException(
                        SqlState.INVALID_CURSOR_NAME, "The cursor '" + name + "' does not exist"));
    }

    boolean hasPortals() {
        return !portalsByName.isEmpty();
    }

    void closePortal(String name) {
        Portal portal = portalsByName.remove(name);
        if (portal != null) {
            addBytes(-computeSize(name, portal.getByteCount()));
            numbersByCursor.remove(portal);
            portal.close();
        }
    }

    void closePortals(Predicate<Portal> filter) {
        Map.copyOf(portalsByName).forEach((name, portal) -> {
            if (filter.test(portal)) {
                closePortal(name);
            }
        });
    }

    @Override
    public void close() {
        closePortals(_ -> true);
        heap.close();
    }

    private static long computeSize(String name, long contentByteCount) {
        return OBJECT_BYTES + name.length() + contentByteCount;
    }

    private void reserveBytes(long size) {
        if (byteCount + size > MAX_BYTE_COUNT) {
            throw new PostgresException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "The session's %d prepared statements and %d cursors reach the limit of %s; close some"
                            .formatted(
                                    statementsByName.size(), portalsByName.size(), Units.formatSize(MAX_BYTE_COUNT)));
        }
        addBytes(size);
    }

    private void addBytes(long change) {
        heap.addBytes(HEAP_BYTES_PER_BYTE * change);
        byteCount += change;
    }
}
