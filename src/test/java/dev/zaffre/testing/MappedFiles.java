package dev.zaffre.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The files that this process has mapped, unlinked ones included. */
public final class MappedFiles {
    private static final int OFFSET_FIELD_INDEX = 2;

    private MappedFiles() {}

    /** Returns the address of the first byte of each mapped file in {@code directory}. */
    public static List<Long> listAddresses(Path directory) {
        try {
            return Files.readAllLines(Path.of("/proc/self/maps")).stream()
                    .filter(line -> line.contains(directory + "/"))
                    .filter(line -> Long.parseLong(line.split(" ")[OFFSET_FIELD_INDEX], 16) == 0)
                    .map(line -> Long.parseLong(line.substring(0, line.indexOf('-')), 16))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
