package dev.zaffre.sql.parser;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Literal;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The parameters of one statement while it is planned. Their values never pass through the lexer or the parser. */
public final class Parameters {
    private final List<Literal> values;
    private final Map<Integer, ParameterType> suggestedTypesByIndex = new HashMap<>();

    private final ClientOffsets offsets;

    private Parameters(List<Literal> values, ClientOffsets offsets) {
        this.offsets = offsets;
        this.values = values;
    }

    /** Throws INVALID_REQUEST unless {@code values} has one value for each parameter of {@code tokens}. */
    public static Parameters bindValues(List<Token> tokens, List<Literal> values, ClientOffsets offsets) {
        int count = countParameters(tokens);
        if (values.size() != count) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "The number of parameter values is " + values.size() + ", expected " + count);
        }
        return new Parameters(values, offsets);
    }

    /** Binds NULL, which suits every context, to each parameter of {@code tokens}. */
    public static Parameters bindNulls(List<Token> tokens) {
        return new Parameters(
                Collections.nCopies(countParameters(tokens), new Literal(Type.VARCHAR, null)), ClientOffsets.NONE);
    }

    public ClientOffsets getOffsets() {
        return offsets;
    }

    public boolean isEmpty() {
        return values.isEmpty();
    }

    /** Records the type of a context of {@code parameter}. The strictest one stays, or else the first. */
    void suggestType(Token parameter, ParameterType type) {
        suggestedTypesByIndex.merge(getIndex(parameter), type, ParameterType::selectStricter);
    }

    public List<ParameterType> listSuggestedTypes() {
        return IntStream.range(0, values.size())
                .mapToObj(index -> suggestedTypesByIndex.getOrDefault(index, new ParameterType(Type.VARCHAR)))
                .toList();
    }

    Literal getValue(Token parameter) {
        int index = getIndex(parameter);
        return ParameterContexts.trackReference(index, values.get(index));
    }

    /** Returns the value of a parameter of LIMIT, OFFSET or FETCH. */
    long getRowCount(Token parameter, long defaultValue) {
        suggestType(parameter, new ParameterType(Type.BIGINT));
        ParameterContexts.recordCast(getValue(parameter), Type.BIGINT);
        String text = getValue(parameter).text();
        if (text == null) {
            return defaultValue;
        }
        Type type = getValue(parameter).type();
        if (!(type.isExactNumeric() || type.equals(Type.VARCHAR)) || !text.matches("\\d{1,18}")) {
            throw parameter
                    .position()
                    .createError(
                            ErrorCode.INVALID_VALUE,
                            "The row count " + parameter.text() + " is the " + type + " '" + text
                                    + "', expected an integer of 0 or more with up to 18 digits");
        }
        return Long.parseLong(text);
    }

    private static int countParameters(List<Token> tokens) {
        return tokens.stream()
                .filter(token -> token.kind() == Token.Kind.PARAMETER)
                .mapToInt(token -> getIndex(token) + 1)
                .max()
                .orElse(0);
    }

    static int getIndex(Token parameter) {
        return Integer.parseInt(parameter.text().substring(1)) - 1;
    }
}
