package dev.zaffre.table.write;

import com.google.common.math.LongMath;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.metadata.Manifest;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Enforces the {@code storage_limit} of resource groups: the bytes of one copy of the tables and materialized views that a user owns. */
public record StorageQuota(ToLongFunction<String> getLimit) {
    public static long countBytes(List<Manifest.Entry> files) {
        return files.stream().mapToLong(Manifest.Entry::size).sum();
    }

    /** Ends a runaway query before it fills the disks. Its files may still shrink when they are sorted for a layout. */
    public long getMaxTaskByteCount(@Nullable String owner) {
        return owner == null ? Long.MAX_VALUE : LongMath.saturatedMultiply(2, getLimit.applyAsLong(owner));
    }

    /** Like {@link #requireSpace}, and repeats the check at the commit of {@code update}, because other tables may grow meanwhile. */
    public void reserveSpace(TableSet tables, CatalogUpdate update, @Nullable String owner, long addedByteCount) {
        requireSpace(tables, owner, addedByteCount);
        if (owner != null && getLimit.applyAsLong(owner) != Long.MAX_VALUE && addedByteCount > 0) {
            update.requireLimit(
                    "storage/" + owner,
                    (base, result, latest) ->
                            requireSpace(latest, owner, countUsedBytes(result, owner) - countUsedBytes(base, owner)));
        }
    }

    /** A table without an {@code owner} has no limit. */
    public void requireSpace(TableSet tables, @Nullable String owner, long addedByteCount) {
        long limit = owner == null ? Long.MAX_VALUE : getLimit.applyAsLong(owner);
        if (limit == Long.MAX_VALUE || addedByteCount <= 0) {
            return;
        }
        long usedByteCount = countUsedBytes(tables, owner);
        if (addedByteCount > limit - usedByteCount) {
            throw new ZaffreException(
                    ErrorCode.STORAGE_LIMIT_EXCEEDED,
                    "The tables of user %s take %s, and the write would add %s, which exceeds the storage_limit=%s of the user's resource group. Drop a table or delete rows"
                            .formatted(
                                    owner,
                                    Units.formatSize(usedByteCount),
                                    Units.formatSize(addedByteCount),
                                    Units.formatSize(limit)));
        }
    }

    private static long countUsedBytes(TableSet tables, @Nullable String owner) {
        return tables.listTables().stream()
                .filter(table ->
                        Objects.equals(owner, table.getManifest().properties().owner()))
                .mapToLong(table -> table.getIndex().countBytes())
                .sum();
    }
}
