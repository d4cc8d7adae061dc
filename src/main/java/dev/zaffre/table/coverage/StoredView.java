package dev.zaffre.table.coverage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog stores of a materialized view beside the manifest of its states: one root blob, and one for each large
 * {@link FileSet}. Immutable.
 */
public final class StoredView {
    private static final int MAX_INLINE_FILE_COUNT = 64;

    /** The states were computed from a dimension whose read columns have {@code fingerprint}, as they do in {@code version}. */
    public record DimensionContent(String version, String fingerprint) {}

    private record Root(
            ViewDefinition definition,
            Map<String, String> propertyValues,
            Map<String, DimensionContent> dimensionsByName,
            List<StoredUnit> units) {}

    private record StoredUnit(List<StoredSet> factFiles, List<StoredSet> stateFiles, CoverageUnit.Status status) {}

    /** Has either a {@code blobId} or {@code fileIds}. */
    private record StoredSet(@Nullable String blobId, List<Long> fileIds) {}

    private final ViewDefinition definition;
    private final Map<String, String> propertyValues;
    private final Map<String, DimensionContent> dimensionsByName;
    private final List<CoverageUnit> units;

    public StoredView(
            ViewDefinition definition,
            Map<String, String> propertyValues,
            Map<String, DimensionContent> dimensionsByName,
            List<CoverageUnit> units) {
        this.definition = definition;
        this.propertyValues = ImmutableSortedMap.copyOf(propertyValues);
        this.dimensionsByName = ImmutableSortedMap.copyOf(dimensionsByName);
        this.units = List.copyOf(units);
    }

    /** Returns a view that covers no row. */
    public static StoredView createEmpty(ViewDefinition definition, Map<String, String> propertyValues) {
        return new StoredView(definition, propertyValues, Map.of(), List.of());
    }

    /** Reads only the blobs that {@code previous} lacks. */
    public static StoredView decode(String rootBlobId, BlobReader blobs, @Nullable StoredView previous)
            throws IOException {
        Root root = MetadataCodec.decode(blobs.readBlob(rootBlobId), Root.class);
        Map<String, FileSet> setsByBlobId = new HashMap<>();
        if (previous != null) {
            previous.streamSets().forEach(set -> setsByBlobId.put(set.getBlobId(), set));
        }
        List<CoverageUnit> units = new ArrayList<>();
        for (StoredUnit unit : root.units()) {
            units.add(new CoverageUnit(
                    decodeSets(unit.factFiles(), blobs, setsByBlobId),
                    decodeSets(unit.stateFiles(), blobs, setsByBlobId),
                    unit.status()));
        }
        return new StoredView(root.definition(), root.propertyValues(), root.dimensionsByName(), units);
    }

    /** Adds the blobs that {@code previous} lacks to {@code newBlobs}, and returns the id of the root. */
    public String encode(@Nullable StoredView previous, Map<String, byte[]> newBlobs) throws IOException {
        Set<String> storedIds = previous == null ? Set.of() : previous.listSetBlobIds();
        streamSets()
                .filter(set -> !isInline(set) && !storedIds.contains(set.getBlobId()))
                .forEach(set -> newBlobs.put(set.getBlobId(), set.encodeBlob()));
        List<StoredUnit> storedUnits = Lists.transform(
                units,
                unit -> new StoredUnit(
                        Lists.transform(unit.factFiles(), StoredView::encodeSet),
                        Lists.transform(unit.stateFiles(), StoredView::encodeSet),
                        unit.status()));
        byte[] root = MetadataCodec.encode(new Root(definition, propertyValues, dimensionsByName, storedUnits));
        String rootBlobId = ContentHash.compute(root);
        newBlobs.put(rootBlobId, root);
        return rootBlobId;
    }

    /** Returns the blobs other than the root. */
    public Set<String> listSetBlobIds() {
        return streamSets()
                .filter(set -> !isInline(set))
                .map(FileSet::getBlobId)
                .collect(Collectors.toSet());
    }

    public ViewDefinition getDefinition() {
        return definition;
    }

    /** Returns the properties of CREATE MATERIALIZED VIEW, unparsed. */
    public Map<String, String> getPropertyValues() {
        return propertyValues;
    }

    public Map<String, DimensionContent> getDimensionsByName() {
        return dimensionsByName;
    }

    public List<CoverageUnit> getUnits() {
        return units;
    }

    private Stream<FileSet> streamSets() {
        return units.stream().flatMap(unit -> Stream.concat(unit.factFiles().stream(), unit.stateFiles().stream()));
    }

    private static boolean isInline(FileSet set) {
        return set.size() <= MAX_INLINE_FILE_COUNT;
    }

    private static StoredSet encodeSet(FileSet set) {
        return isInline(set)
                ? new StoredSet(null, FileSet.streamIds(List.of(set)).boxed().toList())
                : new StoredSet(set.getBlobId(), List.of());
    }

    private static List<FileSet> decodeSets(List<StoredSet> stored, BlobReader blobs, Map<String, FileSet> setsByBlobId)
            throws IOException {
        List<FileSet> sets = new ArrayList<>();
        for (StoredSet set : stored) {
            String blobId = set.blobId();
            if (blobId == null) {
                sets.add(FileSet.of(Longs.toArray(set.fileIds())));
            } else {
                sets.add(
                        setsByBlobId.containsKey(blobId)
                                ? requireNonNull(setsByBlobId.get(blobId))
                                : FileSet.decodeBlob(blobs.readBlob(blobId)));
            }
        }
        return List.copyOf(sets);
    }
}
