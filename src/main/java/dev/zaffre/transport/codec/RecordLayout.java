package dev.zaffre.transport.codec;

import com.google.common.base.Defaults;
import java.io.IOException;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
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
            Function<Object, @Nullable Object> accessor,
            ValueCodec codec,
            @Nullable Object defaultValue,
            boolean isIgnorable) {}

    private final Constructor<?> constructor;
    private final List<Component> components = new ArrayList<>();

    /** Creates a layout to which the caller adds the components in order. */
    RecordLayout(Class<?> recordClass) throws NoSuchMethodException {
        constructor = recordClass.getDeclaredConstructor(Stream.of(recordClass.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
        constructor.setAccessible(true);
    }

    void addComponent(RecordComponent component, ValueCodec codec) throws ReflectiveOperationException {
        Class<?> type = component.getType();
        Object defaultValue = type.isPrimitive() ? Defaults.defaultValue(type) : EMPTY_COLLECTIONS.get(type);
        components.add(new Component(
                createAccessor(component), codec, defaultValue, component.isAnnotationPresent(Ignorable.class)));
    }

    void writeRecord(WireOutput output, Object value) throws IOException, ReflectiveOperationException {
        int startOffset = output.beginBlock();
        output.writeLong(countRequiredComponents(value));
        for (Component component : components) {
            component.codec().writeNullable(output, component.accessor().apply(value));
        }
        output.endBlock(startOffset);
    }

    Object readRecord(WireInput input) throws IOException, ReflectiveOperationException {
        int endOffset = input.beginBlock();
        RecordCache cache = input.getCache();
        Object value = cache == null ? readComponents(input, endOffset) : cache.readRecord(this, input, endOffset);
        input.endBlock(endOffset);
        return value;
    }

    Object readComponents(WireInput input, int endOffset) throws IOException, ReflectiveOperationException {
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

    /** A generated lambda costs one call, where a reflective read passes through several method handles. */
    @SuppressWarnings("unchecked")
    private static Function<Object, @Nullable Object> createAccessor(RecordComponent component)
            throws ReflectiveOperationException {
        MethodHandles.Lookup lookup =
                MethodHandles.privateLookupIn(component.getDeclaringRecord(), MethodHandles.lookup());
        MethodHandle accessor = lookup.unreflect(component.getAccessor());
        try {
            return (Function<Object, @Nullable Object>) LambdaMetafactory.metafactory(
                            lookup,
                            "apply",
                            MethodType.methodType(Function.class),
                            accessor.type().generic(),
                            accessor,
                            accessor.type().wrap())
                    .getTarget()
                    .invoke();
        } catch (Throwable e) {
            throw new ReflectiveOperationException(e);
        }
    }

    private int countRequiredComponents(Object value) {
        for (int count = components.size(); count > 0; count--) {
            Component component = components.get(count - 1);
            if (!component.isIgnorable()
                    && !Objects.equals(
                            component.defaultValue(), component.accessor().apply(value))) {
                return count;
            }
        }
        return 0;
    }
}
