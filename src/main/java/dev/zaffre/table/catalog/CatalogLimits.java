package dev.zaffre.table.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import java.util.function.IntSupplier;

/**
 * Bounds the {@link CatalogUsage}, so that nodes with the smallest default heaps can load whatever was committed. Only growth is
 * refused, so rows can be written and objects dropped at any size.
 *
 * @param maxTemporaryBytes for the temporary objects of all users together
 */
public record CatalogLimits(long maxBytes, long maxTemporaryBytes, long maxTemporaryBytesPerUser) {
    public static final CatalogLimits DEFAULT = new CatalogLimits(1L << 30, 256L << 20, 64L << 20);

    private static final int MAX_ENTRY_LENGTH = 16 << 20;

    /** Changes of existing objects, such as REVOKE, may exceed {@code maxBytes} by this fraction of it. So may a restore of them into an empty cluster. */
    private static final int RESERVE_DIVISOR = 16;

    private static final int LARGE_GROWTH_BYTES = 256 << 10;

    /** Throws unless every node can store the entry {@code key} with the value {@code json}, and reads the same back. */
    static void requireStorableEntry(String key, String json, IntSupplier getPreviousLength) {
        if (key.length() + json.length() > MAX_ENTRY_LENGTH && json.length() > getPreviousLength.getAsInt()) {
            throw createError("The catalog entry %s would take %s, which exceeds the limit of %s"
                    .formatted(
                            Ascii.truncate(key, 100, "..."),
                            Units.formatSize(key.length() + json.length()),
                            Units.formatSize(MAX_ENTRY_LENGTH)));
        }
        if (!UTF_8.newEncoder().canEncode(key + json)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "A name or a definition has an unpaired UTF-16 surrogate, which is not a character");
        }
    }

    /** Returns whether concurrent commits like that of {@code update} could together exceed a limit by much. */
    static boolean isLarge(CatalogUpdate update, CatalogUsage growth) {
        return growth.byteCount() > LARGE_GROWTH_BYTES
                || update.getValuesByKey().values().stream()
                                .mapToLong(String::length)
                                .sum()
                        > LARGE_GROWTH_BYTES;
    }

    /** Throws STORAGE_LIMIT_EXCEEDED if {@code growth} would take the catalog of {@code tables} beyond a limit. */
    public void requireCapacity(TableSet tables, CatalogUsage growth) {
        CatalogUsage total = tables.getUsage().add(growth);
        growth.temporaryByteCounts()
                .forEach((user, addedBytes) -> requireWithin(
                        "The temporary tables and views of user " + user,
                        addedBytes,
                        total.temporaryByteCounts().getOrDefault(user, 0L),
                        maxTemporaryBytesPerUser));
        requireWithin(
                "The temporary tables and views of all users",
                growth.sumTemporaryBytes(),
                total.sumTemporaryBytes(),
                maxTemporaryBytes);
        requireWithin(
                "The tables, views and grants of the cluster",
                growth.byteCount(),
                total.byteCount(),
                growth.objectCount() > 0 && hasRelations(tables.getState())
                        ? maxBytes
                        : maxBytes + maxBytes / RESERVE_DIVISOR);
    }

    private static boolean hasRelations(CatalogState state) {
        return !state.getEntries(EntryKind.TABLE).isEmpty()
                || !state.getEntries(EntryKind.VIEW).isEmpty();
    }

    private static void requireWithin(String subject, long addedBytes, long totalBytes, long limitBytes) {
        if (addedBytes > 0 && totalBytes > limitBytes) {
            throw createError("%s would take more than the limit of %s in the catalog. Drop some of them"
                    .formatted(subject, Units.formatSize(limitBytes)));
        }
    }

    private static ZaffreException createError(String message) {
        return new ZaffreException(ErrorCode.STORAGE_LIMIT_EXCEEDED, message);
    }
}
