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
import dev.zaffre.sql.function.FunctionDescriptor.Signature;
import dev.zaffre.sql.function.FunctionDescriptor.Volatility;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The scalar functions that SQL can call by name. */
final class Functions {
    private static final List<FunctionDescriptor> DESCRIPTORS = new ArrayList<>();
    private static final Map<String, FunctionDescriptor> DESCRIPTORS_BY_NAME = new HashMap<>();

    static {
        defineConditionals(new Functions("Conditional"));
        NumberFunctions.defineAll(new Functions("Numbers"));
        StringFunctions.defineAll(new Functions("Strings"));
        FormatFunctions.defineAll(new Functions("Strings"));
        TimeFields.defineAll(new Functions("Times and intervals"));
        TimeFunctions.defineAll(new Functions("Times and intervals"));
        ArrayFunctions.defineAll(new Functions("Arrays"));
        JsonFunctions.defineAll(new Functions("JSON"));
    }

    private final String category;

    private Functions(String category) {
        this.category = category;
    }

    static Set<String> listNames() {
        return DESCRIPTORS_BY_NAME.keySet();
    }

    /** Returns all descriptors, in the order of the reference. */
    static List<FunctionDescriptor> listDescriptors() {
        return List.copyOf(DESCRIPTORS);
    }

    static boolean isVolatile(String name) {
        FunctionDescriptor descriptor = DESCRIPTORS_BY_NAME.get(name);
        return descriptor != null && descriptor.volatility() == Volatility.VOLATILE;
    }

    static Expression bind(Arguments arguments) {
        FunctionDescriptor descriptor = DESCRIPTORS_BY_NAME.get(arguments.functionName());
        if (descriptor == null) {
            throw createInvalidError("Unknown function or operator '" + arguments.functionName() + "'");
        }
        return descriptor.bindCall(arguments);
    }

    /** Defines an immutable function under each of the space-separated {@code names}. */
    void define(String names, String signature, String description, Function<Arguments, Expression> binder) {
        define(names, signature, Volatility.IMMUTABLE, description, binder);
    }

    void define(
            String names,
            String signature,
            Volatility volatility,
            String description,
            Function<Arguments, Expression> binder) {
        FunctionDescriptor descriptor = new FunctionDescriptor(
                category,
                Splitter.on(' ').splitToList(names),
                Signature.parseText(signature),
                volatility,
                description,
                binder);
        DESCRIPTORS.add(descriptor);
        descriptor.names().forEach(name -> DESCRIPTORS_BY_NAME.put(name, descriptor));
    }

    /** Defines a call of {@code function}, whose arguments convert to the types of {@code signature}. */
    void defineFixed(String names, String signature, String description, ScalarFunction function, Type resultType) {
        Type[] types = Signature.parseText(signature).parameters().stream()
                .map(name -> name.equals("integer") ? Type.BIGINT : Casts.resolveType(new TypeName(name)))
                .toArray(Type[]::new);
        define(names, signature, description, arguments -> arguments.callCoerced(function, resultType, types));
    }

    private static void defineConditionals(Functions functions) {
        functions.define(
                "coalesce ifnull",
                "any...",
                "The first that is not NULL",
                arguments -> callUnified(ScalarFunction.COALESCE, arguments));
        functions.define(
                "greatest",
                "any...",
                "The largest that is not NULL",
                arguments -> callUnified(ScalarFunction.GREATEST, arguments));
        functions.define(
                "least",
                "any...",
                "The smallest that is not NULL",
                arguments -> callUnified(ScalarFunction.LEAST, arguments));
        functions.define("nullif", "any, any", "The first, or NULL if they are equal", Functions::bindNullIf);
        functions.define(
                "try",
                "any",
                "NULL instead of an error, as in Trino",
                arguments -> createCase(
                        Scalars.createPredicate(
                                ScalarFunction.IS_NULL,
                                call(ScalarFunction.CATCH_ERROR, Type.VARCHAR, arguments.get(0))),
                        Scalars.resolveText(arguments.get(0))));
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
