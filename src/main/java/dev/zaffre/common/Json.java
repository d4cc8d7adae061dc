package dev.zaffre.common;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.TSFBuilder;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.dataformat.smile.SmileFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Mappers for records. Only record components are written, under snake_case names; getters are ignored. */
public final class Json {
    /** JSON text, for clients and files. */
    public static final ObjectMapper TEXT = createMapper(JsonFactory.builder());
    /** Smile, for stored metadata. */
    public static final ObjectMapper BINARY = createMapper(SmileFactory.builder());

    private Json() {}

    /** Returns the JSON text of a record. */
    public static String formatText(Record value) {
        try {
            return TEXT.writeValueAsString(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Parses the result of {@link #formatText}. */
    public static <T extends Record> T parseText(String text, Class<T> recordClass) {
        try {
            return TEXT.readValue(text, recordClass);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A reader accepts the strings and the map keys that a writer does, whatever their lengths and hash codes. */
    private static ObjectMapper createMapper(TSFBuilder<?, ?> builder) {
        builder.disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW);
        builder.streamReadConstraints(StreamReadConstraints.builder()
                .maxStringLength(Integer.MAX_VALUE)
                .maxNameLength(Integer.MAX_VALUE)
                .build());
        return new ObjectMapper(builder.build())
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .setAnnotationIntrospector(new SealedTypeIntrospector())
                .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
                .setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
                .setVisibility(PropertyAccessor.FIELD, Visibility.ANY)
                .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS);
    }

    /** Takes the subtypes of a sealed interface from its permits clause, so that no annotation repeats the list. */
    private static final class SealedTypeIntrospector extends JacksonAnnotationIntrospector {
        @Override
        public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
            Class<?> type = annotated.getRawType();
            return annotated instanceof AnnotatedClass && type.isSealed()
                    ? Stream.of(type.getPermittedSubclasses())
                            .map(NamedType::new)
                            .toList()
                    : super.findSubtypes(annotated);
        }
    }
}
