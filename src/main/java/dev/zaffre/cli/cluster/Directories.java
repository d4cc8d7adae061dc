package dev.zaffre.cli.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Operations on directory trees that no process is changing. */
public final class Directories {
    private static final int DAMAGED_BYTE_COUNT = 4;

    private Directories() {}

    public static void deleteTree(Path directory) throws IOException {
        if (Files.exists(directory)) {
            for (Path path : listTree(directory).reversed()) {
                Files.delete(path);
            }
        }
    }

    /** Replaces {@code target} with a copy of {@code source}. */
    static void copyTree(Path source, Path target) throws IOException {
        deleteTree(target);
        Files.createDirectories(target.getParent());
        for (Path path : listTree(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }

    /** Inverts some bytes in half of the files, and truncates or deletes an eighth each. */
    static void corruptTree(Path directory, RandomGenerator random) throws IOException {
        for (Path path : listTree(directory)) {
            int choice = random.nextInt(8);
            if (choice >= 6 || !Files.isRegularFile(path) || Files.size(path) == 0) {
                continue;
            }
            // The file may be a hard link to another node's copy, which must stay intact.
            Path original = Files.move(path, path.resolveSibling(path.getFileName() + ".original"));
            if (choice > 0) {
                damageFile(Files.copy(original, path), /* isTruncated= */ choice == 1, random);
            }
            Files.delete(original);
        }
    }

    private static void damageFile(Path path, boolean isTruncated, RandomGenerator random) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            if (isTruncated) {
                file.setLength(random.nextLong(file.length()));
                return;
            }
            for (int index = 0; index < DAMAGED_BYTE_COUNT; index++) {
                long position = random.nextLong(file.length());
                file.seek(position);
                int value = file.read();
                file.seek(position);
                file.write(~value);
            }
        }
    }

    /** Lists each directory before its entries. */
    private static List<Path> listTree(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.sorted().toList();
        }
    }
}
