package dev.zaffre.sql.function;

import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import com.google.common.base.Splitter;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The scalar functions that SQL can call by name. */
final class Functions {
    static final int ANY_COUNT = Integer.MAX_VALUE;

    private static final Functions ALL = new Functions();

    /** How a function with between {@code minCount} and {@code maxCount} arguments is bound. */
    private record Definition(int minCount, int maxCount, Function<Arguments, Expression> binder) {}

    private final Map<String, Definition> definitionsByName = new HashMap<>();

    static {
        ALL.define("coalesce ifnull", 1, ANY_COUNT, arguments -> callUnified(ScalarFunction.COALESCE, arguments));
        ALL.define("greatest", 1, ANY_COUNT, arguments -> callUnified(ScalarFunction.GREATEST, arguments));
        ALL.define("least", 1, ANY_COUNT, arguments -> callUnified(ScalarFunction.LEAST, arguments));
        ALL.define(
                "try",
                1,
                1,
                arguments -> createCase(
                        Scalars.createPredicate(
                                ScalarFunction.IS_NULL,
                                call(ScalarFunction.CATCH_ERROR, Type.VARCHAR, arguments.get(0))),
                        Scalars.resolveText(arguments.get(0))));
        ALL.define("nullif", 2, 2, Functions::bindNullIf);
        NumberFunctions.defineAll(ALL);
        StringFunctions.defineAll(ALL);
        TimeFunctions.defineAll(ALL);
        TimeFields.defineAll(ALL);
        ArrayFunctions.defineAll(ALL);
        JsonFunctions.defineAll(ALL);
        FormatFunctions.defineAll(ALL);
    }

    private Functions() {}

    static Set<String> listNames() {
        return ALL.definitionsByName.keySet();
    }

    static Expression bind(Arguments arguments) {
        Definition definition = ALL.definitionsByName.get(arguments.functionName());
        if (definition == null) {
            throw createInvalidError("Unknown function or operator '" + arguments.functionName() + "'");
        }
        arguments.requireCount(definition.minCount(), definition.maxCount());
        return definition.binder().apply(arguments);
    }

    /** Defines a function under each of the space-separated {@code names}. */
    void define(String names, int minCount, int maxCount, Function<Arguments, Expression> binder) {
        Splitter.on(' ')
                .split(names)
                .forEach(name -> definitionsByName.put(name, new Definition(minCount, maxCount, binder)));
    }

    void defineFixed(String names, ScalarFunction function, Type resultType, Type... parameterTypes) {
        define(
                names,
                parameterTypes.length,
                parameterTypes.length,
                arguments -> arguments.callCoerced(function, resultType, parameterTypes));
    }

    private static Expression callUnified(ScalarFunction function, Arguments arguments) {
        List<Expression> values = arguments.coercions().unify(arguments.values());
        if (function != ScalarFunction.COALESCE) {
            Types.requireOrdered(values.getFirst());
        }
        return values.size() == 1
                ? values.getFirst()
                : call(function, values.getFirst().type(), values);
    }

    /** The result has the type to which PostgreSQL's {@code =} converts the first argument. */
    private static Expression bindNullIf(Arguments arguments) {
        Expression isEqual = new Operators(arguments.coercions()).bind("=", arguments.values());
        Type otherType = arguments.get(1).type();
        Expression value = arguments.coercions().adapt(arguments.get(0), otherType);
        if (Types.isExact(value.type()) && Types.isApproximate(otherType)) {
            value = cast(value, Type.DOUBLE);
        } else if (value.type().isInteger() && Types.isExact(otherType) && !otherType.isInteger()) {
            value = Arithmetic.castToDecimal(value);
        }
        return createCase(isEqual, new Literal(value.type(), null), value);
    }
}
