package dev.zaffre.sql.function;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type as it is written: a lower-case name, and its length or its precision and scale.
 *
 * @param intervalField the last field of an interval, such as the {@code day} of {@code interval day}
 */
public record TypeName(
        String name, List<Integer> parameters, @Nullable String intervalField) {
    /** Ends the {@code name} of an array type, whose other fields describe its elements. */
    public static final String ARRAY_SUFFIX = "[]";

    public TypeName(String name) {
        this(name, List.of(), null);
    }

    TypeName getElementName() {
        return new TypeName(name.substring(0, name.length() - ARRAY_SUFFIX.length()), parameters, intervalField);
    }
}
