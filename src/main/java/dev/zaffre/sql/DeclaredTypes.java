package dev.zaffre.sql;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Chooses which of {@link SqlStatement#declaredTypes} apply. Loaded tables hold JSON, times and UUIDs as text, and drivers
 * declare every string as text, so a statement that is invalid with the types is planned with fewer. See journal/declared-parameter-types.md.
 */
final class DeclaredTypes {
    private static final Map<Type, Type> TEXT_TYPES_BY_UUID_TYPE =
            Map.of(Type.UUID, Type.VARCHAR, Type.UUID.toArrayType(), Type.VARCHAR.toArrayType());

    private DeclaredTypes() {}

    /** Returns the result of {@code planning} for the first valid choice, or throws the error of the first choice. */
    static <T> T planWithValidTypes(
            Map<Integer, Type> declaredTypes, boolean createsTable, Function<Map<Integer, Type>, T> planning) {
        if (declaredTypes.isEmpty()) {
            return planning.apply(Map.of());
        }
        List<Map<Integer, Type>> choices = listChoices(declaredTypes, createsTable);
        try {
            return planning.apply(choices.getFirst());
        } catch (ZaffreException firstError) {
            rethrowUnlessInvalid(firstError);
            for (Map<Integer, Type> types : choices.subList(1, choices.size())) {
                try {
                    return planning.apply(types);
                } catch (ZaffreException e) {
                    rethrowUnlessInvalid(e);
                }
            }
            throw firstError;
        }
    }

    private static void rethrowUnlessInvalid(ZaffreException error) {
        if (error.getCode() != ErrorCode.INVALID_SQL) {
            throw error;
        }
    }

    /** A result shows a UUID as bytes, so only a new table prefers that type to its text. */
    private static List<Map<Integer, Type>> listChoices(Map<Integer, Type> all, boolean createsTable) {
        Map<Integer, Type> withoutUuids =
                Map.copyOf(Maps.transformValues(all, type -> TEXT_TYPES_BY_UUID_TYPE.getOrDefault(type, type)));
        return Stream.of(
                        createsTable ? all : withoutUuids,
                        all,
                        withoutUuids,
                        Map.copyOf(Maps.filterValues(all, DeclaredTypes::isJsonOrTime)),
                        Map.<Integer, Type>of())
                .distinct()
                .toList();
    }

    private static boolean isJsonOrTime(Type type) {
        return type.isArray() ? isJsonOrTime(type.getElementType()) : type.isJson() || type.equals(Type.TIME);
    }
}
