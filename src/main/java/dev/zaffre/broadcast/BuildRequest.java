package dev.zaffre.broadcast;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.zaffre.broadcast.cache.SectionOrigin;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.plan.ColumnBounds;
import dev.zaffre.transport.codec.Ignorable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sections that a BuildImage node builds.
 *
 * @param columnSectionNames the sections to build from the leading input columns
 * @param keys the input columns of the key; unused if {@code existingIndex} is in table order
 * @param existingIndex the index that the columns are added to; absent if it is to be built too
 * @param background whether no query waits for the sections
 */
record BuildRequest(
        String imageId,
        boolean shared,
        List<String> columnSectionNames,
        List<Integer> keys,
        @Nullable ExistingIndex existingIndex,
        boolean background) {

    record ExistingIndex(SectionId id, SectionOrigin origin) {}

    /**
     * The row that a BuildImage node emits.
     *
     * @param sections in the order of {@link #listSectionNames}
     * @param failure present, instead of sections, if another builder may succeed. A failed task would be retried on the same one.
     */
    record Result(
            List<SectionDescriptor> sections,
            List<ColumnBounds> bounds,
            @Nullable Failure failure) {}

    record Failure(
            ErrorCode code,
            String message,
            @Ignorable @Nullable String sqlState) {}

    /** Returns the columns, followed by the index if it is requested. */
    List<String> listSectionNames() {
        List<String> names = new ArrayList<>(columnSectionNames);
        if (existingIndex == null) {
            names.add(SectionId.INDEX_NAME);
        }
        return names;
    }

    static String formatJson(Object value) {
        try {
            return Json.TEXT.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    static <T> T parseJson(String text, Class<T> valueClass) {
        try {
            return Json.TEXT.readValue(text, valueClass);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
