package dev.zaffre.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type as it is written.
 *
 * @param name one word without {@code pg_catalog}. The standard's longer spellings become {@code float8},
 *     {@code varchar}, {@code timestamptz} and {@code timetz}; other aliases are kept
 * @param modifiers the length, or the precision and scale
 * @param intervalField the last field of an interval, such as the {@code hour} of {@code interval day to hour}
 */
public record TypeReference(
        Position position,
        String name,
        List<Integer> modifiers,
        @Nullable String intervalField,
        boolean isArray) {
    public TypeReference(Position position, String name) {
        this(position, name, List.of(), null, false);
    }

    public TypeReference getElementType() {
        return new TypeReference(position, name, modifiers, intervalField, false);
    }

    /** Returns the precision or the length that this type declares, or 0 if it declares none. */
    public int getLeadingModifier() {
        boolean hasDefaultLength = name.equals("char") || name.equals("character");
        return modifiers.isEmpty() ? (hasDefaultLength ? 1 : 0) : modifiers.getFirst();
    }
}
