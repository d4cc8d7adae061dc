package dev.zaffre.sql.function;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import com.google.common.base.Splitter;
import dev.zaffre.plan.Expression;
import java.util.List;
import java.util.function.Function;

/**
 * A scalar function that SQL calls by name. {@code docs/types.md} has its line, which also says whether the expression of
 * {@code binder} can fail.
 *
 * @param description a phrase in Markdown
 */
record FunctionDescriptor(
        String category,
        List<String> names,
        Signature signature,
        Volatility volatility,
        String description,
        Function<Arguments, Expression> binder) {
    /** What a result depends on besides the arguments and the session's zone. */
    enum Volatility {
        IMMUTABLE,
        /** The clock of the statement or its transaction. */
        STABLE,
        /** It differs for each row, so the caller binds it to a column. */
        VOLATILE
    }

    /**
     * The {@code parameters} of a {@code text} such as {@code 'day', time [, 'UTC']} or {@code text, any...}. Each is a kind of type or, in
     * quotes, an example of a constant. The optional ones are in brackets, and the last one may repeat.
     */
    record Signature(String text, List<String> parameters, int minCount, int maxCount) {
        static Signature parseText(String text) {
            Splitter splitter =
                    Splitter.onPattern("[\\[\\],]|\\.{3}").trimResults().omitEmptyStrings();
            List<String> parameters = splitter.splitToList(text);
            int optionalStart = text.indexOf('[');
            return new Signature(
                    text,
                    parameters,
                    optionalStart < 0
                            ? parameters.size()
                            : splitter.splitToList(text.substring(0, optionalStart))
                                    .size(),
                    text.contains("...") ? Integer.MAX_VALUE : parameters.size());
        }
    }

    Expression bindCall(Arguments arguments) {
        if (arguments.size() < signature.minCount || arguments.size() > signature.maxCount) {
            throw createInvalidError("The function %s does not take %d arguments; expected %1$s(%3$s)"
                    .formatted(arguments.functionName(), arguments.size(), signature.text));
        }
        return binder.apply(arguments);
    }
}
