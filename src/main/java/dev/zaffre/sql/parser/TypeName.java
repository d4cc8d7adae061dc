package dev.zaffre.sql.parser;

import java.util.List;

/**
 * The target of a cast, as it is written: a lower-case name, and its length or its precision and scale.
 *
 * @param toleratesErrors whether a value that cannot be converted gives NULL, as in TRY_CAST
 */
public record TypeName(String name, List<Integer> parameters, boolean toleratesErrors) {
    public TypeName(String name, List<Integer> parameters) {
        this(name, parameters, false);
    }
}
