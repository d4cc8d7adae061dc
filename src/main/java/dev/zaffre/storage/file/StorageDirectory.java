package dev.zaffre.storage.file;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import dev.zaffre.common.DiskOperations;
import dev.zaffre.common.FileChannels;
import dev.zaffre.common.PrivateDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table files on one node's disk: the catalog, manifest blobs, and a copy and an index of each data file. A write is
 * atomic, and durable on return. A damaged metadata file reads as absent, because other nodes have it too.
 * A {@link IoErrors#isTransient transient} error does not: it is thrown as an UncheckedIOException.
 */
public final class StorageDirectory {
    public static final String CATALOG_NAME = "catalog";
    public static final String CATALOG_LOG_NAME = "catalog.log";
    public static final int SYNC_INTERVAL_BYTES = 16 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(StorageDirectory.class);

    private static final String MANIFEST_SUFFIX = ".manifest";
    private static final String STAGING_PREFIX = "staging-";
    private static final String TEMPORARY_SUFFIX = ".tmp";
    private static final Pattern DATA_OR_INDEX_NAME = Pattern.compile("[0-9a-f]{16}\\.(parquet|index)");
    private static final Pattern VALID_NAME = Pattern.compile("[0-9a-z][0-9a-z.]*");

    private final Path root;
    private final InodeReserve inodes;
    private final AtomicLong pendingCopyBytes = new AtomicLong();

    private final AtomicBoolean hasWriteFailed = new AtomicBoolean();

    /** By name, the content of the files that {@link #evictFile} has removed from the disk. */
    private final Map<String, byte[]> evictedFiles = new ConcurrentHashMap<>();

    private volatile boolean isRootDurable;
    private volatile @Nullable Long recordedDeviceId;

    /** Writes the content of a new file. */
    public interface ContentWriter {
        void writeContent(FileChannel channel) throws IOException;
    }

    public StorageDirectory(Path nodeDirectory) {
        root = nodeDirectory.toAbsolutePath().resolve("tables");
        inodes = new InodeReserve(root);
    }

    public static String getBlobName(String blobId) {
        return blobId + MANIFEST_SUFFIX;
    }

    public static String getDataName(long fileId) {
        return HexFormat.of().toHexDigits(fileId) + ".parquet";
    }

    public static String getIndexName(long fileId) {
        return HexFormat.of().toHexDigits(fileId) + ".index";
    }

    /** Returns the blob id, if {@code name} is that of a blob. */
    public static Optional<String> parseBlobId(String name) {
        return Optional.of(name)
                .filter(_ -> name.endsWith(MANIFEST_SUFFIX))
                .map(_ -> name.replace(MANIFEST_SUFFIX, ""));
    }

    /** Returns the file id, if {@code name} is that of a copy or an index. */
    public static Optional<Long> parseFileId(String name) {
        return Optional.of(name)
                .filter(DATA_OR_INDEX_NAME.asMatchPredicate())
                .map(_ -> HexFormat.fromHexDigitsToLong(name, 0, 16));
    }

    /** Syncs a copy at each multiple of {@link #SYNC_INTERVAL_BYTES}, because one long sync would look like a stall. */
    public static void syncAtInterval(FileChannel channel) throws IOException {
        if (channel.position() % SYNC_INTERVAL_BYTES == 0) {
            syncChannel(channel);
        }
    }

    public Path getRoot() {
        return root;
    }

    /** Returns the free space outside the {@link DiskReserve}. */
    public long getAvailableBytes() {
        return Math.max(0, getFreeBytes() - DiskReserve.computeReservedBytes(root));
    }

    /** Records the directory's current device. Later writes fail while the directory is on another device. */
    public void recordDevice() throws IOException {
        recordedDeviceId = readDeviceId(root);
    }

    /** Throws if the device has changed since {@link #recordDevice}. The next mount would hide files written now. */
    public void requireRecordedDevice() throws IOException {
        Long expectedId = recordedDeviceId;
        if (expectedId != null && readDeviceId(root) != expectedId) {
            throw new IOException("the file system of " + root + " is no longer mounted");
        }
    }

    /** Makes a durable write that needs no free space. */
    public void syncModificationTime() throws IOException {
        syncDirectory(Files.setLastModifiedTime(root, FileTime.from(Instant.now())));
    }

    public Path resolve(String name) {
        if (!VALID_NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("Invalid storage file name '" + name + "'");
        }
        return root.resolve(name);
    }

    public @Nullable FileIndex readIndex(long fileId) {
        FileIndex index = readRecord(getIndexName(fileId), FileIndex.class);
        return index != null && index.file().id() == fileId ? index : null;
    }

    /** Checks only the checksum, which costs much less than {@link #readIndex}. */
    boolean hasIntactIndex(long fileId) {
        byte[] bytes = readBytes(getIndexName(fileId));
        return bytes != null && MetadataCodec.matchesChecksum(bytes);
    }

    /** Returns a manifest blob, if its content matches {@code blobId}. */
    public byte @Nullable [] findBlob(String blobId) {
        byte[] bytes = readBytes(getBlobName(blobId));
        return bytes != null && ContentHash.compute(bytes).equals(blobId) ? bytes : null;
    }

    /** Like {@link #findBlob}, but throws IOException if the blob is missing or damaged. */
    public byte[] readBlob(String blobId) throws IOException {
        byte[] bytes = findBlob(blobId);
        if (bytes == null) {
            throw new IOException("the manifest blob " + blobId + " is missing or damaged");
        }
        return bytes;
    }

    /** Stores a manifest blob, and returns its id. */
    public String writeBlob(byte[] bytes) throws IOException {
        String blobId = ContentHash.compute(bytes);
        if (findBlob(blobId) == null) {
            try {
                writeBytes(getBlobName(blobId), bytes);
            } catch (IOException e) {
                recordWriteFailure();
                throw e;
            }
        }
        return blobId;
    }

    void recordWriteFailure() {
        hasWriteFailed.set(true);
    }

    /** Returns whether a write has failed since the previous call. */
    boolean pollWriteFailure() {
        return hasWriteFailed.getAndSet(false);
    }

    public Set<String> listBlobIds() throws IOException {
        return listNames().stream().flatMap(name -> parseBlobId(name).stream()).collect(Collectors.toSet());
    }

    public void writeIndex(FileIndex index) throws IOException {
        writeBytes(getIndexName(index.file().id()), MetadataCodec.encode(index));
    }

    /** Stores a copy of a data file, and then its index, which marks it as complete. It leaves the {@link DiskReserve} free. */
    public void writeCopy(FileIndex index, ContentWriter content) throws IOException {
        byte[] indexBytes = MetadataCodec.encode(index);
        long byteCount = index.file().size() + indexBytes.length;
        long pendingBytes = pendingCopyBytes.addAndGet(byteCount);
        try {
            DiskReserve.requireSpace(PrivateDirectories.createDirectory(root), pendingBytes);
            requireRecordedDevice();
            inodes.createPlaceholders();
            writeFile(getDataName(index.file().id()), content);
            writeBytes(getIndexName(index.file().id()), indexBytes);
        } finally {
            pendingCopyBytes.addAndGet(-byteCount);
        }
    }

    /** Like {@link #writeCopy}, by renaming {@code syncedFile}, which is on the same file system. */
    void adoptCopy(FileIndex index, Path syncedFile) throws IOException {
        byte[] indexBytes = MetadataCodec.encode(index);
        DiskReserve.requireSpace(PrivateDirectories.createDirectory(root), pendingCopyBytes.get() + indexBytes.length);
        requireRecordedDevice();
        inodes.createPlaceholders();
        Files.move(syncedFile, resolve(getDataName(index.file().id())), StandardCopyOption.ATOMIC_MOVE);
        // This syncs the directory, and so the rename.
        writeBytes(getIndexName(index.file().id()), indexBytes);
    }

    /** Returns the data files of which a copy or an index exists. */
    public Set<Long> listFileIds() throws IOException {
        return countStoredFiles().elementSet();
    }

    /** Returns the id of each data file once for its copy and once for its index. */
    Multiset<Long> countStoredFiles() throws IOException {
        return listNames().stream()
                .flatMap(name -> parseFileId(name).stream())
                .collect(Collectors.toCollection(HashMultiset::create));
    }

    public void deleteCopy(long fileId) throws IOException {
        Files.deleteIfExists(resolve(getIndexName(fileId)));
        Files.deleteIfExists(resolve(getDataName(fileId)));
    }

    public StagingDirectory createStagingDirectory() throws IOException {
        return new StagingDirectory(Files.createTempDirectory(Files.createDirectories(root), STAGING_PREFIX));
    }

    /** Deletes what interrupted writes left. No write may be in progress. */
    public void deleteTemporaryFiles() throws IOException {
        for (String name : listNames()) {
            if (name.endsWith(TEMPORARY_SUFFIX) || name.startsWith(STAGING_PREFIX)) {
                MoreFiles.deleteRecursively(root.resolve(name));
            }
        }
    }

    @Override
    public String toString() {
        return root.toString();
    }

    private List<String> listNames() throws IOException {
        try (Stream<Path> paths = Files.list(PrivateDirectories.createDirectory(root))) {
            return paths.map(path -> path.getFileName().toString()).toList();
        }
    }

    public <T extends Record> @Nullable T readRecord(String name, Class<T> recordClass) {
        byte[] bytes = readBytes(name);
        try {
            return bytes == null ? null : MetadataCodec.decode(bytes, recordClass);
        } catch (IOException e) {
            LOGGER.warn("Ignoring {}: {}", resolve(name), e.getMessage());
            return null;
        }
    }

    /** Moves a small file to memory until {@link #restoreEvictedFile}. It must be safe to lose the file in a crash. */
    public synchronized void evictFile(String name) throws IOException {
        byte[] bytes = readBytes(name);
        if (bytes != null) {
            evictedFiles.put(name, bytes);
            Files.deleteIfExists(resolve(name));
        }
    }

    public synchronized void restoreEvictedFile(String name) throws IOException {
        byte[] bytes = evictedFiles.get(name);
        if (bytes != null && Files.notExists(resolve(name))) {
            writeBytes(name, bytes);
        }
        evictedFiles.remove(name);
    }

    /** Moves free inodes to the {@link InodeReserve}, as far as there are any. */
    public void reserveInodes() {
        try {
            inodes.createPlaceholders();
        } catch (IOException e) {
            LOGGER.debug("Cannot reserve inodes in {}", root, e);
        }
    }

    public long getFreeBytes() {
        return root.toFile().getUsableSpace();
    }

    public byte @Nullable [] readBytes(String name) {
        try {
            return DiskOperations.READS.trackCall(resolve(name), () -> Files.readAllBytes(resolve(name)));
        } catch (NoSuchFileException e) {
            return evictedFiles.get(name);
        } catch (IOException e) {
            if (IoErrors.isTransient(e)) {
                throw new UncheckedIOException(IoErrors.describeError(e), e);
            }
            LOGGER.warn("Ignoring {}: {}", resolve(name), e.toString());
            return null;
        }
    }

    public void writeBytes(String name, byte[] bytes) throws IOException {
        writeFile(name, channel -> FileChannels.writeFully(channel, ByteBuffer.wrap(bytes)));
    }

    private void writeFile(String name, ContentWriter content) throws IOException {
        requireRecordedDevice();
        Path temporary = PrivateDirectories.createDirectory(root).resolve(UUID.randomUUID() + TEMPORARY_SUFFIX);
        try {
            inodes.createFile(temporary, countUsablePlaceholders(name));
            try (FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
                content.writeContent(channel);
                syncChannel(channel);
            }
            Files.move(temporary, resolve(name), StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
        syncDirectory(root);
        DiskOperations.SYNCS.recordProgress();
        if (!isRootDurable) {
            syncDirectory(root.resolve(".."));
            isRootDurable = true;
        }
        // An unmount may have followed the first check.
        requireRecordedDevice();
    }

    /** Only the catalog may use the whole {@link InodeReserve}, because its write frees the inode of its last version. */
    private static int countUsablePlaceholders(String name) {
        if (name.equals(CATALOG_NAME) || name.equals(CATALOG_LOG_NAME)) {
            return InodeReserve.PLACEHOLDER_COUNT;
        }
        return parseFileId(name).isPresent() ? 0 : InodeReserve.PLACEHOLDER_COUNT / 2;
    }

    /** Returns the device of {@code path}, or of its nearest existing ancestor. */
    private static long readDeviceId(Path path) throws IOException {
        Path parent = path.getParent();
        return parent != null && Files.notExists(path)
                ? readDeviceId(parent)
                : (long) Files.getAttribute(path, "unix:dev");
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    private static void syncChannel(FileChannel channel) throws IOException {
        channel.force(true);
        DiskOperations.SYNCS.recordProgress();
    }
}
