package dev.zaffre.sql.parser;

import dev.zaffre.common.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads the arrays that drivers write into the operand of ANY or ALL: a string, NULL or ARRAY[...], with any casts. */
final class ConstantArrays {
    /** As many as {@code ::numeric(12, 2)[]} has. */
    private static final int MAX_CAST_TOKEN_COUNT = 9;
    /** Bounds the parentheses and casts around an array, because each cast is copied to each element. */
    private static final int MAX_DEPTH = 6;

    private ConstantArrays() {}

    /** Returns the tokens of each element, if {@code operand} is such an array. */
    static Optional<List<List<Token>>> findElements(List<Token> operand) {
        return findElements(operand, 0);
    }

    private static Optional<List<List<Token>>> findElements(List<Token> operand, int depth) {
        if (operand.isEmpty() || depth > MAX_DEPTH) {
            return Optional.empty();
        }
        Token first = operand.getFirst();
        int size = operand.size();
        if (size == 1) {
            return first.is("null")
                    ? Optional.of(List.of(List.of(first)))
                    : Optional.of(first)
                            .filter(token -> token.kind() == Token.Kind.STRING)
                            .map(ConstantArrays::splitString);
        }
        if (first.is("(") && operand.getLast().is(")")) {
            return findElements(operand.subList(1, size - 1), depth + 1);
        }
        if (!operand.getLast().is("]")) {
            return Optional.empty();
        }
        if (size == 3 || !operand.get(size - 2).is("[")) {
            return first.is("array") && operand.get(1).is("[")
                    ? Optional.of(splitList(operand.subList(2, size - 1)))
                    : Optional.empty();
        }
        for (int index = size - 4; index >= Math.max(1, size - MAX_CAST_TOKEN_COUNT); index--) {
            if (operand.get(index).is("::")) {
                List<Token> cast = operand.subList(index, size - 2);
                return findElements(operand.subList(0, index), depth + 1)
                        .map(elements -> elements.stream()
                                .map(element -> castElement(element, cast))
                                .toList());
            }
        }
        return Optional.empty();
    }

    private static List<Token> castElement(List<Token> element, List<Token> cast) {
        List<Token> tokens = new ArrayList<>(element);
        tokens.addFirst(new Token(Token.Kind.SYMBOL, "(", cast.getFirst().position()));
        tokens.add(new Token(Token.Kind.SYMBOL, ")", cast.getFirst().position()));
        tokens.addAll(cast);
        return tokens;
    }

    private static List<List<Token>> splitString(Token string) {
        List<List<Token>> elements = new ArrayList<>();
        try {
            ArrayText.readElements(
                    string.text().strip(),
                    text -> elements.add(List.of(
                            text == null
                                    ? new Token(Token.Kind.WORD, "null", string.position())
                                    : new Token(Token.Kind.STRING, text, string.position()))));
        } catch (IllegalArgumentException _) {
            throw string.position()
                    .createError(ErrorCode.INVALID_SQL, "The string is not a valid array of one dimension");
        }
        return elements;
    }

    private static List<List<Token>> splitList(List<Token> tokens) {
        List<List<Token>> elements = new ArrayList<>();
        int startIndex = 0;
        int depth = 0;
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
            if (depth == 0 && token.is(",")) {
                elements.add(tokens.subList(startIndex, index));
                startIndex = index + 1;
            }
        }
        if (!tokens.isEmpty()) {
            elements.add(tokens.subList(startIndex, tokens.size()));
        }
        return elements;
    }
}
