package dev.zaffre.broadcast.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Type;
import dev.zaffre.join.image.ColumnSection;
import dev.zaffre.join.image.SectionFile;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.join.image.SectionId.IndexSummary;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.testing.MappedFiles;
import dev.zaffre.testing.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of a file's mapping has the effect of a reclaimed page that the disk reads back wrong. */
class LoadedSectionTest {
    private static final int SIZE = 8192;

    @TempDir
    Path directory;

    @Test
    void loadedSectionIsIndependentOfItsFile() {
        assertThat(readAfterDamage(SIZE)).isZero();
    }

    @Test
    void sectionAboveTheCacheLimitBorrowsMemoryWhileItIsInUse() {
        try (CacheNode node = new CacheNode(directory, SIZE / 4)) {
            node.cache.setMaxBorrowedBytes(SIZE);
            SectionFile file = SectionFile.write(directory, SIZE, Buffer::size);
            try (SectionCache.Reference reference = node.acquire(node.addSection(file), node)) {
                Buffer content = (Buffer) reference.getView().join();
                file.getBuffer().setLong(0, -1);

                assertThat(content.getLong(0)).isZero();
                assertThat(node.cache.getBorrowedBytes()).isEqualTo(SIZE * 3L / 4);
            }
            Polling.waitUntil("the idle section is unloaded", () -> {
                node.cache.evictIdleSections(Long.MAX_VALUE);
                return node.cache.getBorrowedBytes() == 0;
            });
        }
    }

    @Test
    void unusedSectionsBeyondTheMaximumCountAreDeletedDespiteTheirRetention() {
        try (CacheNode node = new CacheNode(directory, SIZE, Duration.ofHours(1))) {
            for (int index = 0; index < SectionCache.MAX_SECTION_COUNT + 100; index++) {
                node.cache.addId(createId(index));
            }

            Polling.waitUntil("the surplus is deleted", () -> {
                node.cache.evictIdleSections(Long.MAX_VALUE);
                return node.cache.getDiskBytes() == SectionCache.MAX_SECTION_COUNT;
            });
        }
    }

    /** Each load fails, because its section is nowhere, and then waits for the lock of the cache. */
    @Test
    void loadsOfManySectionsShareThreads() {
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        List<CompletableFuture<?>> loads = new ArrayList<>();
        try (CacheNode node = new CacheNode(directory)) {
            synchronized (node.cache) {
                for (int index = 0; index < 2 * SectionCache.MAX_THREAD_COUNT; index++) {
                    loads.add(node.cache
                            .loadSection(createId(index), null, SectionCache.Purpose.PREREQUISITE)
                            .handle((_, _) -> threads.add(Thread.currentThread())));
                }
            }
            Polling.waitUntil("the loads end", () -> loads.stream().allMatch(CompletableFuture::isDone));
        }

        assertThat(threads).hasSizeBetween(1, SectionCache.MAX_THREAD_COUNT);
    }

    private static SectionId createId(int index) {
        return new SectionId("image", true, new IndexSummary(0, 0, true, true), "c" + index, null, 0, 1, null);
    }

    @Test
    void damageOfALoadedSectionAboveTheCacheLimitFailsItsReader() {
        try (CacheNode node = new CacheNode(directory, SIZE - 1);
                MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            SectionFile file = SectionFile.write(directory, SIZE, Buffer::size);
            try (SectionCache.Reference reference = node.acquire(node.addSection(file), node)) {
                Buffer content = (Buffer) reference.getView().join();
                file.getBuffer().setLong(0, 1);

                assertThatThrownBy(() -> new ColumnSection(content, Type.BIGINT, memory))
                        .hasMessageContainingAll(directory.toString(), "does not match its checksum");
                assertThat(file.isDamaged()).isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void damageDuringEitherWriteOfALargeSectionFailsIt(int damagedWrite) {
        AtomicInteger writeCount = new AtomicInteger();
        assertThatThrownBy(() -> SectionFile.writeVerified(directory, 17 << 20, target -> {
                    target.setLong(0, writeCount.incrementAndGet() == damagedWrite ? 0 : 7);
                    return SIZE;
                }))
                .hasMessageContaining("does not match its checksum");
        assertThat(MappedFiles.listAddresses(directory)).isEmpty();
    }

    @Test
    void aShortDiskEndsTheRetentionOfOutdatedVersions() {
        try (CacheNode node = new CacheNode(directory, SIZE, Duration.ofHours(1))) {
            for (long version : new long[] {1, 2, 3}) {
                node.addSection(SectionFile.write(directory, SIZE, target -> {
                    target.setLong(0, version);
                    return SIZE;
                }));
            }
            assertThat(node.cache.getDiskBytes()).isEqualTo(3L * SIZE);

            Polling.waitUntil("only the current version is left", () -> {
                node.cache.evictIdleSections(SIZE);
                return node.cache.getDiskBytes() == SIZE;
            });
        }
    }

    private long readAfterDamage(long memoryLimit) {
        try (CacheNode node = new CacheNode(directory, memoryLimit)) {
            SectionFile file = SectionFile.write(directory, SIZE, Buffer::size);
            try (SectionCache.Reference reference = node.acquire(node.addSection(file), node)) {
                Buffer content = (Buffer) reference.getView().join();
                file.getBuffer().setLong(0, -1);
                return content.getLong(0);
            }
        }
    }
}
