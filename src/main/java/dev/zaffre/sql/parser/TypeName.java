package dev.zaffre.sql.parser;

import java.util.List;
import java.util.Map;

/**
 * The target of a cast, as it is written: a lower-case name, and its length or its precision and scale.
 *
 * @param toleratesErrors whether a value that cannot be converted gives NULL, as in TRY_CAST
 * @param intervalField the last field of an interval, such as the {@code day} of {@code interval day}
 */
public record TypeName(String name, List<Integer> parameters, boolean toleratesErrors, String intervalField) {
    private static final Map<String, String> NAMES_BY_ALIAS = Map.of(
            "bool",
            "boolean",
            "int2",
            "smallint",
            "int",
            "integer",
            "int4",
            "integer",
            "int8",
            "bigint",
            "float4",
            "real",
            "float8",
            "double",
            "numeric",
            "decimal",
            "dec",
            "decimal",
            "character",
            "char");

    public TypeName(String name, List<Integer> parameters) {
        this(name, parameters, false, "second");
    }

    /** Returns a name that is equal for all spellings of this target. */
    TypeName resolveAlias() {
        return new TypeName(NAMES_BY_ALIAS.getOrDefault(name, name), parameters, toleratesErrors, intervalField);
    }

    static TypeName createInterval(String lastField) {
        return new TypeName("interval", List.of(), false, lastField);
    }
}
