package dev.zaffre.sql.binder;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.Operation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Derives the type of a parameter from the call around it. Drivers need one before they accept a value. */
final class ParameterTypes {
    private static final Set<String> LOGICAL_NAMES = Set.of(Operation.CONDITION, "and", "or", "not");
    private static final Set<String> UNIFORM_NAMES =
            Set.of("in", "not in", "+", "-", "*", "/", "%", "mod", "coalesce", "nullif", "greatest", "least");

    private ParameterTypes() {}

    /** Returns the type for the operand at {@code index} of the call {@code name}, if the call implies one. */
    static Optional<Type> deriveType(String name, List<Expression> operands, int index) {
        if (name.equals("case")) {
            return deriveCaseType(operands, index);
        }
        if (LOGICAL_NAMES.contains(name)) {
            return Optional.of(Type.BOOLEAN);
        }
        boolean hasUniformOperands = Operators.isComparison(name)
                || UNIFORM_NAMES.contains(name)
                || name.contains("between")
                || name.endsWith("distinct from");
        return findFirstType(hasUniformOperands ? operands : List.of())
                .map(type -> name.equals("+") && Types.isTemporal(type) ? Type.BIGINT : type);
    }

    /** The operands are pairs of a condition and a result, and then the result of ELSE. */
    private static Optional<Type> deriveCaseType(List<Expression> operands, int index) {
        List<Integer> resultIndexes = IntStream.range(0, operands.size())
                .filter(candidate -> candidate % 2 == 1 || candidate == operands.size() - 1)
                .boxed()
                .toList();
        return resultIndexes.contains(index)
                ? findFirstType(resultIndexes.stream().map(operands::get).toList())
                : Optional.of(Type.BOOLEAN);
    }

    /** An integer is a BIGINT, because a driver would truncate a value that exceeds a narrower type. */
    private static Optional<Type> findFirstType(List<Expression> operands) {
        return operands.stream()
                .filter(operand -> !Coercions.isUntyped(operand))
                .map(operand -> operand.type().isInteger() ? Type.BIGINT : operand.type())
                .findFirst();
    }
}
