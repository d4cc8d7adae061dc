package dev.zaffre.sql.ast;

import java.lang.reflect.RecordComponent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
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

    private static @Nullable Object readComponent(Object node, RecordComponent component) {
        try {
            return component.getAccessor().invoke(node);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot read " + component, e);
        }
    }
}
