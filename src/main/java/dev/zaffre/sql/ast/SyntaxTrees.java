package dev.zaffre.sql.ast;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.RecordComponent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Searches whole syntax trees, including their subqueries. */
public final class SyntaxTrees {
    private SyntaxTrees() {}

    /** Returns the nodes of class {@code type} in {@code root}, which is a node or a list of nodes, in no order. */
    public static <T> List<T> findNodes(Object root, Class<T> type) {
        List<T> nodes = new ArrayList<>();
        Deque<Object> pending = new ArrayDeque<>(List.of(root));
        while (!pending.isEmpty()) {
            Object node = pending.removeLast();
            if (type.isInstance(node)) {
                nodes.add(type.cast(node));
            }
            if (node instanceof List<?> elements) {
                pending.addAll(elements);
            } else if (node instanceof Record && !(node instanceof Position)) {
                for (RecordComponent component : node.getClass().getRecordComponents()) {
                    Optional.ofNullable(readComponent(node, component)).ifPresent(pending::add);
                }
            }
        }
        return nodes;
    }

    /** Returns {@code expression} with {@code qualifier} before each unqualified column name outside its subqueries. */
    public static SqlExpression qualifyNames(SqlExpression expression, Identifier qualifier) {
        return (SqlExpression) requireNonNull(qualifyNode(expression, qualifier));
    }

    private static @Nullable Object qualifyNode(@Nullable Object node, Identifier qualifier) {
        if (node instanceof SqlExpression.ColumnName(QualifiedName name) && name.findQualifier() == null) {
            return new SqlExpression.ColumnName(new QualifiedName(List.of(
                    new Identifier(name.position(), qualifier.text()),
                    name.parts().getFirst())));
        }
        if (node instanceof List<?> elements) {
            return elements.stream()
                    .map(element -> qualifyNode(element, qualifier))
                    .toList();
        }
        if (!(node instanceof SqlExpression || node instanceof SqlExpression.WhenClause)) {
            return node;
        }
        RecordComponent[] components = node.getClass().getRecordComponents();
        try {
            return node.getClass()
                    .getConstructor(
                            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(Stream.of(components)
                            .map(component -> qualifyNode(readComponent(node, component), qualifier))
                            .toArray());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot copy a " + node.getClass(), e);
        }
    }

    private static @Nullable Object readComponent(Object node, RecordComponent component) {
        try {
            return component.getAccessor().invoke(node);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot read " + component, e);
        }
    }
}
