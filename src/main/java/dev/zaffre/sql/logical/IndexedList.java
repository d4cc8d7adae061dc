package dev.zaffre.sql.logical;

import com.google.common.collect.ForwardingList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable list that finds the last index of an element in constant time, so that planning is linear in the number of columns. */
public final class IndexedList<T> extends ForwardingList<T> {
    private static final int MIN_INDEXED_SIZE = 32;

    private final List<T> elements;
    private final Map<T, Integer> lastIndexes = new HashMap<>();

    private IndexedList(List<T> elements) {
        this.elements = List.copyOf(elements);
        for (int index = 0; index < elements.size(); index++) {
            lastIndexes.put(elements.get(index), index);
        }
    }

    /** Returns {@code elements} itself if it is short. */
    public static <T> List<T> copyOf(List<T> elements) {
        return elements.size() < MIN_INDEXED_SIZE || elements instanceof IndexedList
                ? elements
                : new IndexedList<>(elements);
    }

    @Override
    public int lastIndexOf(@Nullable Object element) {
        return lastIndexes.getOrDefault(element, -1);
    }

    @Override
    public boolean contains(@Nullable Object element) {
        return lastIndexes.containsKey(element);
    }

    @Override
    protected List<T> delegate() {
        return elements;
    }
}
