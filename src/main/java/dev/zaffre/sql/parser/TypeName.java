package dev.zaffre.sql.parser;

import java.util.List;

/**
 * The target of a cast, as it is written: a lower-case name, and its length or its precision and scale.
 *
 * @param toleratesErrors whether a value that cannot be converted gives NULL, as in TRY_CAST
 * @param intervalField the last field of an interval, such as the {@code day} of {@code interval day}
 */
public record TypeName(String name, List<Integer> parameters, boolean toleratesErrors, String intervalField) {
    public TypeName(String name, List<Integer> parameters) {
        this(name, parameters, false, "second");
    }

    static TypeName createInterval(String lastField) {
        return new TypeName("interval", List.of(), false, lastField);
    }
}
