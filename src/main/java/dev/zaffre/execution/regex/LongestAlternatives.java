package dev.zaffre.execution.regex;

import dev.zaffre.execution.regex.Node.Alternation;
import dev.zaffre.execution.regex.Node.Group;
import dev.zaffre.execution.regex.Node.Repetition;
import dev.zaffre.execution.regex.Node.Sequence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Gives precedence to the alternatives that can match more, so that among equally long matches an earlier group takes the longer text. */
final class LongestAlternatives {
    /** A rewritten {@code node}, and the most code points that it can match, which may be infinite. */
    record Measured(Node node, double maxLength) {}

    private LongestAlternatives() {}

    static Measured sortAlternatives(Node node) {
        return switch (node) {
            case Node.CharacterClass _ -> new Measured(node, 1);
            case Node.Assertion _ -> new Measured(node, 0);
            case Group(int number, Node body) -> {
                Measured inner = sortAlternatives(body);
                yield new Measured(new Group(number, inner.node), inner.maxLength);
            }
            case Repetition(Node body, int minCount, int maxCount, boolean isGreedy) -> {
                Measured inner = sortAlternatives(body);
                yield new Measured(
                        new Repetition(inner.node, minCount, maxCount, isGreedy),
                        maxCount == 0 ? 0 : inner.maxLength * maxCount);
            }
            case Sequence(List<Node> terms) -> {
                List<Measured> parts = sortAll(terms);
                yield new Measured(
                        new Sequence(parts.stream().map(Measured::node).toList()),
                        parts.stream().mapToDouble(Measured::maxLength).sum());
            }
            case Alternation(List<Node> alternatives) -> {
                List<Measured> parts = sortAll(alternatives);
                parts.sort(Comparator.comparingDouble(Measured::maxLength).reversed());
                yield new Measured(
                        new Alternation(parts.stream().map(Measured::node).toList()), parts.getFirst().maxLength);
            }
        };
    }

    private static List<Measured> sortAll(List<Node> nodes) {
        List<Measured> parts = new ArrayList<>();
        for (Node node : nodes) {
            parts.add(sortAlternatives(node));
        }
        return parts;
    }
}
