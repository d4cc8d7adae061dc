package dev.zaffre.table.catalog;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.common.Json;
import dev.zaffre.consensus.Member;
import dev.zaffre.storage.file.StorageDirectory;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The last value in the Raft log that a node stored in format 4.
 *
 * @param ancestors the groups that led to {@code groupId}; the first release of this format stored none
 * @param hasLog false if the node joined the group with an empty disk
 * @param nextVoterIds the voters of the following group, if the log ends this one
 * @param format3Generation the generation of format 3 that the history continues, if that is known
 */
public record Format4Catalog(
        GroupId groupId,
        long fingerprint,
        List<Ancestor> ancestors,
        List<String> voterIds,
        List<String> nextVoterIds,
        boolean hasLog,
        int lastTerm,
        long lastIndex,
        long generation,
        @Nullable Long format3Generation,
        Format4State state)
        implements LegacyCatalog {
    /** Orders the disks of one history, so that the greatest has the newest value. */
    public static final Comparator<Format4Catalog> RECENCY = Comparator.comparingLong(
                    (Format4Catalog catalog) -> catalog.groupId.era)
            .thenComparingLong(catalog -> catalog.groupId.epoch)
            .thenComparingInt(Format4Catalog::lastTerm)
            .thenComparingLong(Format4Catalog::lastIndex);

    /** {@code era} counted the recoveries and offline starts, and was 0 before the first table. {@code epoch} counted the changes of the voters. */
    public record GroupId(long clusterId, long era, long historyId, long epoch) {}

    record Ancestor(GroupId id, long fingerprint, long generation, long valueHash) {}

    private record StoredFile(Group group, @Nullable Log log) {}

    private record Group(
            GroupId id,
            List<Member> voters,
            Register initialState,
            @Nullable List<Ancestor> ancestors,
            @Nullable Long format3Generation) {}

    private record Log(int term, @Nullable String votedFor, Entry snapshot, List<Entry> entries) {}

    private record Entry(long index, int term, String operation) {}

    /** An entry was a whole register, and took effect if its {@code sequence} followed that of the current one. */
    @JsonIgnoreProperties({"leases", "last_commit_ids", "is_provisional"})
    private record Register(long sequence, Version version, List<Member> nextVoters) {}

    private record Version(long generation, String value) {}

    @JsonIgnoreProperties("open_changes")
    private record Root(Format4State state) {}

    static @Nullable Format4Catalog readCatalog(StorageDirectory directory) {
        StoredFile file = directory.readRecord(StorageDirectory.CATALOG_NAME, StoredFile.class);
        if (file == null) {
            return null;
        }
        Group group = file.group();
        Log log = file.log();
        Register register = log == null
                ? group.initialState()
                : Json.parseText(log.snapshot().operation(), Register.class);
        Entry last = log == null ? new Entry(0, 0, "") : log.snapshot();
        for (Entry entry : log == null ? List.<Entry>of() : log.entries()) {
            last = entry;
            if (!entry.operation().isEmpty() && register.nextVoters().isEmpty()) {
                Register next = Json.parseText(entry.operation(), Register.class);
                register = next.sequence() == register.sequence() + 1 ? next : register;
            }
        }
        String value = register.version().value();
        return new Format4Catalog(
                group.id(),
                computeFingerprint(group),
                requireNonNullElse(group.ancestors(), List.of()),
                group.voters().stream().map(Member::id).toList(),
                register.nextVoters().stream().map(Member::id).toList(),
                log != null,
                last.term(),
                last.index(),
                register.version().generation(),
                group.format3Generation(),
                value.isEmpty()
                        ? new Format4State(List.of(), Set.of(), Map.of(), Map.of())
                        : Json.parseText(value, Root.class).state());
    }

    @Override
    public long clusterId() {
        return groupId.clusterId;
    }

    @Override
    public Format4State getState() {
        return state;
    }

    /** Returns whether this catalog has every commit that {@code other}, which is not more recent, is known to have. */
    public boolean includes(LegacyCatalog other) {
        if (!(other instanceof Format4Catalog earlier)) {
            return format3Generation == null || other.generation() <= format3Generation;
        }
        if (earlier.fingerprint == fingerprint) {
            return true;
        }
        for (Ancestor ancestor : ancestors) {
            // A recovery has abandoned the later commits of another history. The last entry of a log may be
            // uncommitted.
            if (ancestor.id.historyId == earlier.groupId.historyId && ancestor.id.historyId != groupId.historyId) {
                return true;
            }
            if (ancestor.fingerprint == earlier.fingerprint) {
                return earlier.generation <= ancestor.generation + 1;
            }
        }
        GroupId oldest = ancestors.isEmpty() ? groupId : ancestors.getFirst().id;
        return oldest.era > earlier.groupId.era
                || (oldest.era == earlier.groupId.era && oldest.epoch > earlier.groupId.epoch);
    }

    public boolean isOfSameGroupOrContent(LegacyCatalog other) {
        return (other instanceof Format4Catalog log && log.fingerprint == fingerprint)
                || state.equals(other.getState());
    }

    private static long computeFingerprint(Group group) {
        GroupId id = group.id();
        return LongStream.concat(
                        LongStream.of(id.era, id.historyId, id.epoch),
                        group.voters().stream().mapToLong(Member::incarnation))
                .reduce(id.clusterId, Hashing::combine);
    }
}
