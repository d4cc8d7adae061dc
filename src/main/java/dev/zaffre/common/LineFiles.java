package dev.zaffre.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Reads the files that settings name, which have one entry on each line. */
public final class LineFiles {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private LineFiles() {}

    /**
     * Passes each stripped line, except blank lines and # comments, to {@code parser}. Its IllegalArgumentException or
     * ZaffreException becomes an INVALID_CONFIGURATION that names the setting, the file and the line number.
     */
    public static void parseLines(Setting<?> setting, Path file, Consumer<String> parser) {
        List<String> lines;
        try {
            lines = Files.readString(file).replace(BYTE_ORDER_MARK, "").lines().toList();
        } catch (IOException e) {
            throw createError(setting, file, "cannot be read: " + e);
        }
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).strip();
            try {
                if (!line.isEmpty() && !line.startsWith("#")) {
                    parser.accept(line);
                }
            } catch (IllegalArgumentException | ZaffreException e) {
                throw createError(setting, file, "line " + (index + 1) + ": " + e.getMessage());
            }
        }
    }

    public static ZaffreException createError(Setting<?> setting, Path file, String problem) {
        return new ZaffreException(ErrorCode.INVALID_CONFIGURATION, setting.key() + " " + file + " " + problem);
    }
}
