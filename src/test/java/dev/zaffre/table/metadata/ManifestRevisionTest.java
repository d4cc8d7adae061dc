package dev.zaffre.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.metadata.ManifestCodec.EncodedManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ManifestRevisionTest {
    private final Map<String, byte[]> blobs = new HashMap<>();

    @Property(tries = 3, seed = "18")
    void aRevisionHasTheExpectedFilesAndStoresOnlyTheChangedParts(@ForAll Random random) throws IOException {
        List<Manifest.Entry> expected = new ArrayList<>(createEntries(random, 8_000));
        ManifestIndex table = storeManifest(createManifest(expected), null);
        for (int step = 0; step < 12; step++) {
            ManifestRevision revision = new ManifestRevision(table);
            int start = random.nextInt(expected.size() - 1_000);
            List<Manifest.Entry> removed = List.copyOf(expected.subList(start, start + random.nextInt(1, 1_000)));
            List<Manifest.Entry> rewritten = createEntries(random, random.nextInt(2));
            List<Manifest.Entry> appended = createEntries(random, random.nextInt(1_000));
            revision.replaceFiles(removed, rewritten);
            revision.appendFiles(createManifest(appended));
            expected.subList(start, start + removed.size()).clear();
            expected.addAll(start, rewritten);
            expected.addAll(appended);

            ManifestIndex previous = table;
            ManifestIndex next = storeManifest(revision.createManifest(), previous);

            assertThat(blobs.size()).isLessThanOrEqualTo(5);
            assertThat(next.getManifest().entries().equals(expected)).isTrue();
            assertThat(next.getManifest().schema().rowCount()).isEqualTo(expected.size());
            assertThat(next.getManifest()
                            .schema()
                            .columns()
                            .getFirst()
                            .maximum()
                            .getValue())
                    .isEqualTo(expected.stream()
                            .mapToLong(Manifest.Entry::fileId)
                            .max()
                            .orElseThrow());
            assertThat(expected).allMatch(entry -> entry.equals(next.findEntry(entry.fileId())));
            assertThat(removed)
                    .allMatch(entry ->
                            next.findEntry(entry.fileId()) == null && previous.findEntry(entry.fileId()) != null);

            table = next;
        }
    }

    @Property(tries = 1, seed = "20")
    void smallAppendsEncodeFewEarlierFilesAndLeaveFewParts(@ForAll Random random) throws IOException {
        List<Manifest.Entry> expected = new ArrayList<>(createEntries(random, 500));
        ManifestIndex table = storeManifest(createManifest(expected), null);
        long encodedCount = 0;
        for (int step = 0; step < 1_000; step++) {
            List<Manifest.Entry> appended = createEntries(random, random.nextInt(1, 6));
            expected.addAll(appended);
            ManifestRevision revision = new ManifestRevision(table);
            revision.appendFiles(createManifest(appended));
            Manifest manifest = revision.createManifest();
            encodedCount += manifest.parts().stream()
                    .filter(part -> part.blobId() == null)
                    .mapToInt(ManifestPart::getFileCount)
                    .sum();
            table = storeManifest(manifest, table);

            assertThat(manifest.parts().size()).isLessThanOrEqualTo(expected.size() / 256 + 8);
        }

        assertThat(encodedCount).isLessThan(12L * expected.size());
        assertThat(table.getManifest().entries().equals(expected)).isTrue();
    }

    @Property(tries = 1, seed = "19")
    void movesStoreOneBlobUntilTheirPartsAreRewritten(@ForAll Random random) throws IOException {
        List<Manifest.Entry> expected = new ArrayList<>(createEntries(random, 4_096));
        ManifestIndex table = storeManifest(createManifest(expected), null);
        Map<String, byte[]> allBlobs = new HashMap<>(blobs);
        List<Integer> blobCounts = new ArrayList<>();

        for (int step = 0; step < 20; step++) {
            List<String> workerIds = List.of("worker-" + (step + 1));
            int remainder = random.nextInt(3);
            Function<AssignedFile, List<String>> selectWorkers =
                    file -> Math.floorMod(file.fileId(), 100) == remainder ? workerIds : file.workerIds();
            expected.replaceAll(entry -> entry.withWorkerIds(selectWorkers.apply(entry.toAssignedFile())));

            table = storeManifest(table.moveFiles(selectWorkers, List.of()).orElseThrow(), table);

            blobCounts.add(blobs.size());
            allBlobs.putAll(blobs);
            List<String> blobIds = ManifestCodec.encode(table.getManifest()).blobIds();
            allBlobs.keySet().retainAll(blobIds);
            assertThat(table.getManifest().entries().equals(expected)).isTrue();
            assertThat(ManifestCodec.decode(blobIds, allBlobs::get).entries().equals(expected))
                    .isTrue();
            assertThat(table.moveFiles(selectWorkers, List.of())).isEmpty();
        }
        assertThat(blobCounts)
                .as("a root and the moves, and once a root and four parts")
                .containsOnly(2, 5)
                .containsOnlyOnce(5);
    }

    /** The release of cluster version 10 narrowed a hash key without values to the type of an appended file. */
    @Test
    void bucketsOfANarrowerKeyAreIgnoredOnceItHasItsHashedTypeAgain() {
        Manifest.Entry file = TestManifests.createManifest(1, _ -> List.of("worker-0"))
                .entries()
                .getFirst()
                .withDistribution(
                        new FileDistribution(false, null, 3).withLayoutId(TableProperties.MIN_STABLE_LAYOUT_ID));
        TableProperties.Distribution hash =
                new TableProperties.Distribution(List.of("x"), 8, List.of(Type.DOUBLE), List.of());
        Manifest narrowed = createManifest(List.of(file))
                .withProperties(TestManifests.createLayout(null, hash, 1_000).withStableLayoutId());
        Manifest.Entry fraction = new Manifest.Entry(
                1,
                "t/1",
                1,
                List.of("worker-0"),
                List.of(1),
                Map.of("x", ChunkStatistics.ofConstant(Literal.of(Type.DOUBLE, 0.5))));
        TableColumn column = new TableColumn("x", Type.DOUBLE, 1, 8, null, null);
        ManifestRevision revision = new ManifestRevision(new ManifestIndex(narrowed, null));

        revision.appendFiles(Manifest.of(new TableSchema("t", "", List.of(column), 1, null), 1, List.of(fraction)));

        Manifest widened = revision.createManifest();
        assertThat(widened.findHashDistribution()).isEqualTo(hash);
        assertThat(widened.properties().getBucket(widened.entries().getFirst().distribution()))
                .isEqualTo(FileDistribution.NO_BUCKET);
    }

    /** That release could also widen the key again, and a compaction then left no sign of it. */
    @Test
    void bucketsOfTheEarlierReleaseAreIgnoredIfTheirKeyMayHaveHadAnotherType() {
        List.of(Type.DOUBLE, Type.decimal(12, 2), Type.decimal(38, 0), Type.NUMERIC)
                .forEach(type -> checkBuckets(type, /* isTrusted= */ false));
        List.of(Type.decimal(18, 0), Type.BIGINT, Type.REAL, Type.VARCHAR)
                .forEach(type -> checkBuckets(type, /* isTrusted= */ true));
    }

    private static void checkBuckets(Type type, boolean isTrusted) {
        TableProperties earlier = TestManifests.createLayout(
                null, new TableProperties.Distribution(List.of("x"), 8, List.of(type), List.of()), 1_000);
        TableSchema schema = new TableSchema("t", "", List.of(new TableColumn("x", type, 1, 8, null, null)), 0, null);
        Manifest modified = new Manifest(schema, 1, List.of(), /* isModified= */ true, List.of());

        assertThat(modified.withProperties(earlier).findHashDistribution() != null)
                .isEqualTo(isTrusted);
        assertThat(List.of(
                        modified.withProperties(earlier.withStableLayoutId()),
                        modified.withProperties(earlier.withOwner("user")),
                        Manifest.of(schema, 1, List.of()).withProperties(earlier)))
                .allMatch(manifest -> manifest.findHashDistribution() != null);
    }

    /** Keeps only the new blobs, so that reading another one fails. */
    private ManifestIndex storeManifest(Manifest manifest, ManifestIndex previous) throws IOException {
        EncodedManifest encoded = ManifestCodec.encode(manifest);
        blobs.clear();
        blobs.putAll(encoded.newBlobs());
        List<ManifestPart> knownParts =
                previous == null ? List.of() : previous.getManifest().parts();
        return new ManifestIndex(ManifestCodec.decode(encoded.blobIds(), blobs::get, knownParts), previous);
    }

    private static Manifest createManifest(List<Manifest.Entry> entries) {
        TableColumn column = new TableColumn("x", Type.BIGINT, entries.size(), 8, null, null);
        return Manifest.of(new TableSchema("t", "", List.of(column), entries.size(), null), 1, entries);
    }

    private static List<Manifest.Entry> createEntries(Random random, int count) {
        return random.longs(count)
                .mapToObj(id -> new Manifest.Entry(
                        id,
                        "t/" + id,
                        1,
                        List.of("worker-0"),
                        List.of(1),
                        Map.of("x", ChunkStatistics.ofConstant(Literal.of(Type.BIGINT, id)))))
                .toList();
    }
}
