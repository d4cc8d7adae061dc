package dev.zaffre.transport.codec;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JavaType;
import dev.zaffre.common.Json;
import dev.zaffre.common.LosslessUtf8;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the codec of a type from its declaration, and from those of the types that it contains. */
final class CodecBuilder {
    /** Each of many nested collections could claim all the remaining bytes. */
    private static final int MAX_INITIAL_CAPACITY = 64;

    private static final ValueCodec BOOLEAN = new ValueCodec(
            (output, value) -> output.writeLong((Boolean) value ? 1 : 0), input -> input.readLong() != 0);
    private static final ValueCodec INTEGER =
            new ValueCodec((output, value) -> output.writeLong((Integer) value), input -> (int) input.readLong());
    private static final ValueCodec LONG =
            new ValueCodec((output, value) -> output.writeLong((Long) value), WireInput::readLong);
    private static final ValueCodec DOUBLE = new ValueCodec(
            (output, value) -> output.writeLong(Double.doubleToRawLongBits((Double) value)),
            input -> Double.longBitsToDouble(input.readLong()));
    private static final ValueCodec BYTES =
            new ValueCodec((output, value) -> output.writeBytes((byte[]) value), WireInput::readBytes);
    private static final ValueCodec STRING = new ValueCodec(
            (output, value) -> output.writeBytes(LosslessUtf8.encodeText((String) value)),
            input -> LosslessUtf8.decodeBytes(input.readBytes()));
    private static final Map<Class<?>, ValueCodec> SCALAR_CODECS = Map.of(
            boolean.class,
            BOOLEAN,
            Boolean.class,
            BOOLEAN,
            int.class,
            INTEGER,
            Integer.class,
            INTEGER,
            long.class,
            LONG,
            Long.class,
            LONG,
            double.class,
            DOUBLE,
            Double.class,
            DOUBLE,
            byte[].class,
            BYTES,
            String.class,
            STRING);

    /** A record or sealed type is entered before its parts are built, because they may contain it. */
    private final Map<JavaType, ValueCodec> codecsByType = new HashMap<>();

    private final Map<String, List<String>> membersByType = new TreeMap<>();

    /** Returns the components, constants or subtypes, in order, of each declaration that the built codecs depend on. */
    Map<String, List<String>> getMembersByType() {
        return membersByType;
    }

    ValueCodec buildCodec(JavaType type) throws ReflectiveOperationException {

        Class<?> rawClass = type.getRawClass();
        ValueCodec known = codecsByType.getOrDefault(type, SCALAR_CODECS.get(rawClass));
        if (known != null) {
            return known;
        } else if (rawClass.isEnum()) {
            return buildEnumCodec(type);
        } else if (rawClass.isRecord()) {
            return buildRecordCodec(type);
        } else if (rawClass.isSealed() && rawClass.isInterface()) {
            return buildSealedCodec(type);
        } else if (rawClass == List.class) {
            return buildCollectionCodec(type, ArrayList::new);
        } else if (rawClass == Set.class) {
            return buildCollectionCodec(type, LinkedHashSet::newLinkedHashSet);
        } else if (rawClass == Map.class) {
            return buildMapCodec(type);
        }
        return new ValueCodec(
                (output, value) -> output.writeBytes(Json.BINARY.writeValueAsBytes(value)),
                input -> Json.BINARY.readValue(input.readBytes(), type));
    }

    @SuppressWarnings("EnumOrdinal") // Constants are only appended.
    private ValueCodec buildEnumCodec(JavaType type) {
        Object[] constants = type.getRawClass().getEnumConstants();
        recordMembers(type, constants, constant -> ((Enum<?>) constant).name());
        return new ValueCodec(
                (output, value) -> output.writeLong(((Enum<?>) value).ordinal()),
                input -> constants[input.readIndex(constants.length)]);
    }

    private ValueCodec buildRecordCodec(JavaType type) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRawClass().getRecordComponents();
        recordMembers(
                type, components, component -> component.getGenericType().getTypeName() + " " + component.getName());
        RecordLayout layout = new RecordLayout(type.getRawClass());
        ValueCodec codec = new ValueCodec(layout::writeRecord, layout::readRecord);
        codecsByType.put(type, codec);
        for (RecordComponent component : components) {
            layout.addComponent(
                    component,
                    buildCodec(Json.BINARY
                            .getTypeFactory()
                            .resolveMemberType(component.getGenericType(), type.getBindings())));
        }
        return codec;
    }

    private <T> void recordMembers(JavaType type, T[] members, Function<T, String> formatter) {
        membersByType.put(type.toCanonical(), Stream.of(members).map(formatter).toList());
    }

    private ValueCodec buildSealedCodec(JavaType type) throws ReflectiveOperationException {
        Class<?>[] subtypes = requireNonNull(type.getRawClass().getPermittedSubclasses());
        recordMembers(type, subtypes, Class::getName);
        ValueCodec[] codecs = new ValueCodec[subtypes.length];
        ValueCodec codec = new ValueCodec(
                (output, value) -> {
                    int index = 0;
                    while (!subtypes[index].isInstance(value)) {
                        index++;
                    }
                    output.writeLong(index);
                    codecs[index].writer().write(output, value);
                },
                input -> codecs[input.readIndex(codecs.length)].reader().read(input));
        codecsByType.put(type, codec);
        for (int index = 0; index < subtypes.length; index++) {
            codecs[index] = buildCodec(Json.BINARY.constructType(subtypes[index]));
        }
        return codec;
    }

    private ValueCodec buildCollectionCodec(JavaType type, IntFunction<Collection<@Nullable Object>> factory)
            throws ReflectiveOperationException {
        ValueCodec elementCodec = buildCodec(type.getContentType());
        return new ValueCodec(
                (output, value) -> {
                    Object[] elements = ((Collection<?>) value).toArray();
                    output.writeLong(elements.length);
                    for (Object element : elements) {
                        elementCodec.writeNullable(output, element);
                    }
                },
                input -> {
                    int size = input.readLength();
                    Collection<@Nullable Object> elements = factory.apply(Math.min(size, MAX_INITIAL_CAPACITY));
                    for (int index = 0; index < size; index++) {
                        elements.add(elementCodec.readNullable(input));
                    }
                    return elements;
                });
    }

    private ValueCodec buildMapCodec(JavaType type) throws ReflectiveOperationException {
        ValueCodec keyCodec = buildCodec(type.getKeyType());
        ValueCodec valueCodec = buildCodec(type.getContentType());
        return new ValueCodec(
                (output, value) -> {
                    // A concurrent map may change between the count and the entries.
                    List<Map.Entry<?, ?>> entries = new ArrayList<>(((Map<?, ?>) value).entrySet());
                    output.writeLong(entries.size());
                    for (Map.Entry<?, ?> entry : entries) {
                        keyCodec.writeNullable(output, entry.getKey());
                        valueCodec.writeNullable(output, entry.getValue());
                    }
                },
                input -> {
                    Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
                    for (int remaining = input.readLength(); remaining > 0; remaining--) {
                        map.put(keyCodec.readNullable(input), valueCodec.readNullable(input));
                    }
                    return map;
                });
    }
}
