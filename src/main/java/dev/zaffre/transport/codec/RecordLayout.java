package dev.zaffre.transport.codec;

import com.google.common.base.Defaults;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of one record type: its length in bytes, the count of leading components that a reader must know, and the
 * components. So two declarations work together if one only appends components to the other.
 */
final class RecordLayout {
    private static final Map<Class<?>, Object> EMPTY_COLLECTIONS =
            Map.of(List.class, List.of(), Set.class, Set.of(), Map.class, Map.of());

    private record Component(
            Field field, ValueCodec codec, @Nullable Object defaultValue, boolean isIgnorable) {}

    private final Constructor<?> constructor;
    private final List<Component> components = new ArrayList<>();

    /** Creates a layout to which the caller adds the components in order. */
    RecordLayout(Class<?> recordClass) throws NoSuchMethodException {
        constructor = recordClass.getDeclaredConstructor(Stream.of(recordClass.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
        constructor.setAccessible(true);
    }

    void addComponent(RecordComponent component, ValueCodec codec) throws NoSuchFieldException {
        Field field = component.getDeclaringRecord().getDeclaredField(component.getName());
        field.setAccessible(true);
        Class<?> type = component.getType();
        Object defaultValue = type.isPrimitive() ? Defaults.defaultValue(type) : EMPTY_COLLECTIONS.get(type);
        components.add(new Component(field, codec, defaultValue, component.isAnnotationPresent(Ignorable.class)));
    }

    void writeRecord(WireOutput output, Object value) throws IOException, ReflectiveOperationException {
        int startOffset = output.beginBlock();
        output.writeLong(countRequiredComponents(value));
        for (Component component : components) {
            component.codec().writeNullable(output, component.field().get(value));
        }
        output.endBlock(startOffset);
    }

    Object readRecord(WireInput input) throws IOException, ReflectiveOperationException {
        int endOffset = input.beginBlock();
        if (input.readLong() > components.size()) {
            throw new IOException("The peer uses a component of " + constructor.getName()
                    + " that this release lacks; upgrade this node");
        }
        @Nullable Object[] values = new Object[components.size()];
        for (int index = 0; index < values.length; index++) {
            Component component = components.get(index);
            values[index] =
                    input.isBefore(endOffset) ? component.codec().readNullable(input) : component.defaultValue();
        }
        input.endBlock(endOffset);
        return constructor.newInstance(values);
    }

    private int countRequiredComponents(Object value) throws IllegalAccessException {
        for (int count = components.size(); count > 0; count--) {
            Component component = components.get(count - 1);
            if (!component.isIgnorable()
                    && !Objects.equals(
                            component.defaultValue(), component.field().get(value))) {
                return count;
            }
        }
        return 0;
    }
}
