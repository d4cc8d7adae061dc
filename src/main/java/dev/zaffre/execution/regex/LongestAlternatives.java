package dev.zaffre.execution.regex;

import dev.zaffre.execution.regex.Node.Alternation;
import dev.zaffre.execution.regex.Node.Group;
import dev.zaffre.execution.regex.Node.Repetition;
import dev.zaffre.execution.regex.Node.Sequence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Gives precedence to the alternatives that are certain to match more, so that among equally long matches an earlier group takes the
 * longer text. An alternative of variable length keeps its precedence, because it may match as much as another one, or less.
 */
final class LongestAlternatives {
    private static final long VARIABLE = -1;

    /** A rewritten {@code node}, and the number of code points in each of its matches or else {@link #VARIABLE}. */
    record Measured(Node node, long length) {}

    private LongestAlternatives() {}

    static Measured sortAlternatives(Node node) {
        return switch (node) {
            case Node.CharacterClass _ -> new Measured(node, 1);
            case Node.Assertion _ -> new Measured(node, 0);
            case Group(int number, Node body) -> {
                Measured inner = sortAlternatives(body);
                yield new Measured(new Group(number, inner.node), inner.length);
            }
            case Repetition(Node body, int minCount, int maxCount, boolean isGreedy) -> {
                Measured inner = sortAlternatives(body);
                yield new Measured(
                        new Repetition(inner.node, minCount, maxCount, isGreedy),
                        minCount == maxCount && inner.length != VARIABLE ? inner.length * maxCount : VARIABLE);
            }
            case Sequence(List<Node> terms) -> {
                List<Measured> parts = sortAll(terms);
                yield new Measured(
                        new Sequence(parts.stream().map(Measured::node).toList()),
                        parts.stream().anyMatch(part -> part.length == VARIABLE)
                                ? VARIABLE
                                : parts.stream().mapToLong(Measured::length).sum());
            }
            case Alternation(List<Node> alternatives) -> {
                List<Measured> parts = sortAll(alternatives);
                sortFixedLengthRuns(parts);
                long length = parts.getFirst().length;
                yield new Measured(
                        new Alternation(parts.stream().map(Measured::node).toList()),
                        parts.stream().allMatch(part -> part.length == length) ? length : VARIABLE);
            }
        };
    }

    private static void sortFixedLengthRuns(List<Measured> alternatives) {
        int runStart = 0;
        for (int index = 0; index <= alternatives.size(); index++) {
            if (index == alternatives.size() || alternatives.get(index).length == VARIABLE) {
                alternatives
                        .subList(runStart, index)
                        .sort(Comparator.comparingLong(Measured::length).reversed());
                runStart = index + 1;
            }
        }
    }

    private static List<Measured> sortAll(List<Node> nodes) {
        List<Measured> parts = new ArrayList<>();
        for (Node node : nodes) {
            parts.add(sortAlternatives(node));
        }
        return parts;
    }
}
