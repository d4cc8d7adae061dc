package dev.zaffre.bench.data;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that determine every row of a retail dataset. The counts cover all shards together.
 *
 * @param saleCount the sales of all days, of which the dataset has those from {@code firstDay} on that are in {@code slice}
 * @param firstDay days from {@link Sales#FIRST_DATE} to the first date with sales
 * @param thinDayCount this many days from {@code firstDay} on are {@link ThinDays}
 */
public record DatasetSpec(
        long seed,
        long saleCount,
        int productCount,
        int customerCount,
        @JsonInclude(Include.NON_DEFAULT) int firstDay,
        @JsonInclude(Include.NON_NULL) @Nullable Slice slice,
        @JsonInclude(Include.NON_DEFAULT) int thinDayCount) {
    private static final String FILE_NAME = ".dataset.json";

    public DatasetSpec {
        requirePositive("sales", saleCount);
        requirePositive("product", productCount);
        requirePositive("customer", customerCount);
        if (thinDayCount > 0) {
            ThinDays.requireValidSpec(saleCount, productCount, customerCount, slice);
        }
        if (slice != null) {
            int keyCount = switch (slice.key()) {
                case STORE -> Stores.COUNT;
                case PRODUCT -> productCount;
                case CUSTOMER -> customerCount;
                case CATEGORY -> Products.CATEGORY_COUNT;
            };
            if (slice.values().getLast() >= keyCount) {
                throw new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "The values of the slice " + slice + " must be below " + keyCount);
            }
        }
    }

    /** Has no thin days. */
    public DatasetSpec(
            long seed, long saleCount, int productCount, int customerCount, int firstDay, @Nullable Slice slice) {
        this(seed, saleCount, productCount, customerCount, firstDay, slice, 0);
    }

    /** Has all sales of all days. */
    public DatasetSpec(long seed, long saleCount, int productCount, int customerCount) {
        this(seed, saleCount, productCount, customerCount, 0, null);
    }

    public DayRange getDays() {
        return new DayRange(firstDay, Sales.DAY_COUNT);
    }

    /** Returns the days that are not thin. */
    @JsonIgnore
    public DayRange getWholeDays() {
        return new DayRange(firstDay + thinDayCount, Sales.DAY_COUNT);
    }

    /** Returns false if the slice excludes all sales of the rank or label {@code value} of {@code key}. */
    public boolean hasSales(Slice.Key key, int value) {
        return slice == null || slice.key() != key || slice.containsValue(value);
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
