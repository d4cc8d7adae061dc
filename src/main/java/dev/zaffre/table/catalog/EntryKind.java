package dev.zaffre.table.catalog;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.CatalogCommand;
import dev.zaffre.plan.PlainView;
import dev.zaffre.transport.Empty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One kind of named entry in the catalog. The log treats all kinds alike, so a new one needs only a constant in {@link #ALL}.
 * {@code name} and the JSON form of {@code valueClass} are part of the stored format.
 *
 * @param placeholder present if large entries are stored in blobs. It stands for an entry whose blob no running node has
 */
public record EntryKind<T extends Record>(
        String name, Class<T> valueClass, @Nullable T placeholder) {
    public static final EntryKind<TableEntry> TABLE = new EntryKind<>("table", TableEntry.class);

    /** By id, each worker that has joined the cluster. */
    public static final EntryKind<WorkerEntry> WORKER = new EntryKind<>("worker", WorkerEntry.class);

    /** By table name, what {@code cluster start} has imported. */
    public static final EntryKind<ImportEntry> IMPORT = new EntryKind<>("import", ImportEntry.class);

    /** By id, the coordinators that are about to leave the cluster, and so must not vote. */
    public static final EntryKind<Empty> NON_VOTER = new EntryKind<>("non_voter", Empty.class);

    public static final EntryKind<SchemaEntry> SCHEMA = new EntryKind<>("schema", SchemaEntry.class);

    /** By relation key, the views that are not materialized. They share their names with the tables. */
    public static final EntryKind<PlainView> VIEW = new EntryKind<>("view", PlainView.class, PlainView.UNAVAILABLE);

    /** From cluster version 11; see {@link ColumnLists}. Each name has the form of a relation key. */
    public static final EntryKind<ColumnLists.Entry> COLUMN_LIST =
            new EntryKind<>("column_list", ColumnLists.Entry.class, new ColumnLists.Entry(List.of()));

    /** By the kind and the name of an object; see {@link AccessEntries}. */
    public static final EntryKind<GrantsEntry> GRANTS =
            new EntryKind<>("grants", GrantsEntry.class, new GrantsEntry(List.of()));

    /** By name, each role and each user that is a member of one. */
    public static final EntryKind<RoleEntry> ROLE = new EntryKind<>("role", RoleEntry.class);

    /** See {@link Definitions}. */
    static final EntryKind<RevisionEntry> REVISION = new EntryKind<>("revision", RevisionEntry.class);

    public static final EntryKind<ClusterUpgrade.VersionEntry> CLUSTER =
            new EntryKind<>("cluster", ClusterUpgrade.VersionEntry.class);

    public static final List<EntryKind<?>> ALL =
            List.of(TABLE, WORKER, IMPORT, NON_VOTER, CLUSTER, SCHEMA, VIEW, REVISION, GRANTS, ROLE, COLUMN_LIST);

    private static final char SEPARATOR = '/';

    private EntryKind(String name, Class<T> valueClass) {
        this(name, valueClass, null);
    }

    /** Returns the kind of the log's {@code key}. */
    static EntryKind<?> ofKey(String key) {
        return ALL.stream()
                .filter(kind -> kind.hasKey(key))
                .findFirst()
                .orElseThrow(() -> new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "The catalog entry " + key + " was written by a later release of Zaffre"));
    }

    /** Returns whether the names of the entries are relation keys, and so have a schema. */
    public boolean hasRelationKeys() {
        return equals(TABLE) || equals(VIEW) || equals(COLUMN_LIST);
    }

    public String createKey(String entryName) {
        return name + SEPARATOR + entryName;
    }

    /** A null {@code value} removes the entry. */
    public String encodeValue(@Nullable T value) {
        return value == null ? CatalogCommand.REMOVED : Json.formatText(value);
    }

    public boolean hasKey(String key) {
        return key.startsWith(name) && key.length() > name.length() && key.charAt(name.length()) == SEPARATOR;
    }

    public String parseEntryName(String key) {
        return key.substring(name.length() + 1);
    }

    /** Throws DATA_CORRUPT if {@code value} is the {@link #placeholder}, which must not be copied as the content of the entry {@code key}. */
    public void requireAvailable(String key, @Nullable Record value) {
        if (isPlaceholder(value)) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT,
                    "No running node has the content of the catalog entry " + key
                            + ". Start a node that has it, or "
                            + (equals(GRANTS)
                                    ? "discard those grants with REVOKE ALL ON ... FROM PUBLIC CASCADE"
                                    : equals(COLUMN_LIST) ? "drop the views that cannot be read" : "drop the object"));
        }
    }

    @SuppressWarnings("ReferenceEquality") // A stored entry may be equal to the placeholder.
    boolean isPlaceholder(@Nullable Record value) {
        return value != null && value == placeholder;
    }
}
