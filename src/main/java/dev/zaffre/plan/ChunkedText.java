package dev.zaffre.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Splitter;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.List;

/** A text that stays on the heap for long. Equal texts are one object, and its JSON form is a string. */
public record ChunkedText(List<String> chunks) {
    /** G1 rounds an array of 512 KB or more up to whole regions, which can double it. */
    private static final int CHUNK_LENGTH = 16 << 10;

    private static final Interner<ChunkedText> INSTANCES = Interners.newWeakInterner();

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static ChunkedText internText(String text) {
        return INSTANCES.intern(
                new ChunkedText(List.copyOf(Splitter.fixedLength(CHUNK_LENGTH).splitToList(text))));
    }

    @JsonValue
    @Override
    public String toString() {
        return chunks.size() == 1 ? chunks.getFirst() : String.join("", chunks);
    }
}
