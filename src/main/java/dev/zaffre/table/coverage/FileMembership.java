package dev.zaffre.table.coverage;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.PartFiles;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.PartSubset;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which {@link FileSet} each file of a table version belongs to; at most one. It is derived from a previous membership, and
 * visits only the files of the changed parts and sets, and those without a set. Immutable.
 */
public final class FileMembership {
    /** The file indexes of one part. Consecutive memberships share it, so nothing modifies it after its construction. */
    private record PartMembers(Map<FileSet, BitSet> indexesBySet, BitSet unassignedIndexes) {}

    private final ManifestIndex table;
    private final Set<FileSet> sets;
    private final IdentityHashMap<PartFiles, PartMembers> membersByPart = new IdentityHashMap<>();
    private final ListMultimap<FileSet, PartSubset> subsetsBySet =
            MultimapBuilder.hashKeys().arrayListValues(1).build();

    public FileMembership(ManifestIndex table, Set<FileSet> sets, @Nullable FileMembership previous) {
        this.table = table;
        this.sets = sets;
        IdentityHashMap<PartFiles, PartMembers> removedParts =
                previous == null ? new IdentityHashMap<>() : new IdentityHashMap<>(previous.membersByPart);
        List<@Nullable PartMembers> knownParts = new ArrayList<>();
        table.getParts()
                .forEach(part ->
                        knownParts.add(removedParts.remove(part.getPart().files())));

        // A file of a new part was in a removed part, or else only a new set can have it.
        Set<FileSet> candidates = new HashSet<>(Sets.difference(sets, previous == null ? Set.of() : previous.sets));
        boolean hasNewSets = !candidates.isEmpty();
        removedParts.values().forEach(part -> candidates.addAll(Sets.intersection(part.indexesBySet.keySet(), sets)));
        Long2ObjectMap<FileSet> setsByFileId = new Long2ObjectOpenHashMap<>();
        candidates.forEach(set -> FileSet.streamIds(List.of(set)).forEach(id -> setsByFileId.put(id, set)));

        for (int index = 0; index < knownParts.size(); index++) {
            PartIndex part = table.getParts().get(index);
            PartMembers known = knownParts.get(index);
            PartMembers members = known != null
                            && sets.containsAll(known.indexesBySet.keySet())
                            && (!hasNewSets || known.unassignedIndexes.isEmpty())
                    ? known
                    : assignFiles(part, known, setsByFileId);
            membersByPart.put(part.getPart().files(), members);
            members.indexesBySet.forEach((set, indexes) -> subsetsBySet.put(set, new PartSubset(part, indexes)));
        }
    }

    /** Returns whether the table has every file of {@code fileSets}. */
    public boolean containsAll(Collection<FileSet> fileSets) {
        return fileSets.stream().allMatch(set -> PartSubset.countFiles(subsetsBySet.get(set)) == set.size());
    }

    /** Returns the files of {@code fileSets} that the table has. A part may occur several times. */
    public List<PartSubset> listFiles(Collection<FileSet> fileSets) {
        return fileSets.stream().flatMap(set -> subsetsBySet.get(set).stream()).toList();
    }

    /** Returns, in table order, the files that are in none of {@code excludedSets}. */
    public List<PartSubset> listOtherFiles(Set<FileSet> excludedSets) {
        List<PartSubset> files = new ArrayList<>();
        for (PartIndex part : table.getParts()) {
            PartMembers members = membersByPart.get(part.getPart().files());
            if (members != null
                    && (!members.unassignedIndexes.isEmpty()
                            || !excludedSets.containsAll(members.indexesBySet.keySet()))) {
                BitSet indexes = (BitSet) members.unassignedIndexes.clone();
                members.indexesBySet.forEach((set, setIndexes) -> {
                    if (!excludedSets.contains(set)) {
                        indexes.or(setIndexes);
                    }
                });
                files.add(new PartSubset(part, indexes));
            }
        }
        return files;
    }

    private PartMembers assignFiles(PartIndex part, @Nullable PartMembers known, Long2ObjectMap<FileSet> setsByFileId) {
        Map<FileSet, BitSet> indexesBySet = new HashMap<>();
        BitSet unassignedIndexes = new BitSet();
        unassignedIndexes.set(0, part.getFileCount());
        if (known != null) {
            known.indexesBySet.forEach((set, indexes) -> {
                if (sets.contains(set)) {
                    indexesBySet.put(set, (BitSet) indexes.clone());
                    unassignedIndexes.andNot(indexes);
                }
            });
        }
        for (int index : unassignedIndexes.stream().toArray()) {
            FileSet set = setsByFileId.get(part.getFileId(index));
            if (set != null) {
                indexesBySet.computeIfAbsent(set, _ -> new BitSet()).set(index);
                unassignedIndexes.clear(index);
            }
        }
        return new PartMembers(indexesBySet, unassignedIndexes);
    }
}
