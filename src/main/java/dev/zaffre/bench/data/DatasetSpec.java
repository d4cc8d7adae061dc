package dev.zaffre.bench.data;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The parameters that determine every row of a retail dataset. The counts cover all shards together. */
public record DatasetSpec(long seed, long saleCount, int productCount, int customerCount) {
    private static final String FILE_NAME = ".dataset.json";

    public DatasetSpec {
        requirePositive("sales", saleCount);
        requirePositive("product", productCount);
        requirePositive("customer", customerCount);
    }

    /** Reads the parameters that the generator recorded in {@code dataDirectory}. */
    public static DatasetSpec read(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (!Files.isRegularFile(file)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    dataDirectory + " was not written by 'zaffre generate': it has no " + FILE_NAME);
        }
        return Json.TEXT.readValue(file.toFile(), DatasetSpec.class);
    }

    void write(Path dataDirectory) throws IOException {
        Json.TEXT.writeValue(dataDirectory.resolve(FILE_NAME).toFile(), this);
    }

    static boolean isRecordedIn(Path dataDirectory) {
        return Files.exists(dataDirectory.resolve(FILE_NAME));
    }

    private static void requirePositive(String tableName, long rowCount) {
        if (rowCount < 1) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "The " + tableName + " row count must be positive, but is " + rowCount);
        }
    }
}
