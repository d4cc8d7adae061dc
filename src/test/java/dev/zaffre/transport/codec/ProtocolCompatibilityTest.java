package dev.zaffre.transport.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.reflect.ClassPath;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.Json;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Compares the messages with those of the last release of this protocol version. A release records its messages by running
 * this test with {@code -Dzaffre.test.recordProtocol=true}.
 */
class ProtocolCompatibilityTest {
    private static final Path RELEASED_SCHEMA =
            Path.of("src/test/resources/protocol-" + ClusterVersions.SUPPORTED.oldest() + ".txt");

    @Test
    void messagesOnlyExtendThoseOfTheLastRelease() throws Exception {
        List<String> schema = describeMessages();
        assertThat(schema).anyMatch(line -> line.startsWith(PlanNode.class.getName() + ":"));
        if (Files.exists(RELEASED_SCHEMA)) {
            assertThat(findBrokenDeclarations(Files.readAllLines(RELEASED_SCHEMA), schema))
                    .as("Declarations may only get members appended. After a mere renaming, edit %s", RELEASED_SCHEMA)
                    .isEmpty();
        }
        if (Boolean.getBoolean("zaffre.test.recordProtocol")) {
            Files.write(RELEASED_SCHEMA, schema);
        }
        assumeThat(RELEASED_SCHEMA).as("no release has this protocol version").exists();
    }

    @Test
    void onlyAppendedMembersAndNewDeclarationsAreCompatible() {
        List<String> released = List.of("Point: int x; int y;");

        assertThat(findBrokenDeclarations(released, List.of("Other:", "Point: int x; int y; int z;")))
                .isEmpty();
        for (String changed :
                List.of("Point: int x;", "Point: int y; int x;", "Point: int x; long y;", "Point: int x; int y2;")) {
            assertThat(findBrokenDeclarations(released, List.of(changed))).isEqualTo(released);
        }
    }

    private static List<String> findBrokenDeclarations(List<String> released, List<String> current) {
        return released.stream()
                .filter(line -> current.stream().noneMatch(other -> other.startsWith(line)))
                .toList();
    }

    /** Returns a line for each message type, and for each declaration that a header or an encoded payload contains. */
    private static List<String> describeMessages() throws IOException, ReflectiveOperationException {
        Map<String, List<Class<?>>> classesByMessage = findMessageTypes();
        CodecBuilder builder = new CodecBuilder();
        Map<String, List<String>> membersByName = builder.getMembersByType();
        for (Map.Entry<String, List<Class<?>>> message : classesByMessage.entrySet()) {
            membersByName.put(
                    message.getKey(),
                    message.getValue().stream().map(Class::getName).toList());
            for (Class<?> type : message.getValue()) {
                builder.buildCodec(Json.BINARY.constructType(type));
            }
        }
        return membersByName.entrySet().stream()
                .map(entry -> entry.getValue().stream()
                        .map(member -> " " + member + ";")
                        .collect(Collectors.joining("", entry.getKey() + ":", "")))
                .toList();
    }

    private static Map<String, List<Class<?>>> findMessageTypes() throws IOException, ReflectiveOperationException {
        Map<String, List<Class<?>>> classesByMessage = new HashMap<>();
        classesByMessage.put("error response", List.of(Class.forName("dev.zaffre.transport.Connection$RemoteError")));
        classesByMessage.put("payloads", List.of(AttemptSpec.class));
        for (ClassPath.ClassInfo info :
                ClassPath.from(RecordCodec.class.getClassLoader()).getTopLevelClassesRecursive("dev.zaffre")) {
            if (info.url().getPath().contains("/test-classes/")) {
                continue;
            }
            for (Field field : info.load().getDeclaredFields()) {
                if (Modifier.isStatic(field.getModifiers())
                        && (field.getType() == MessageType.class || field.getType() == RequestType.class)) {
                    field.setAccessible(true);
                    if (field.get(null) instanceof RequestType<?, ?> type) {
                        classesByMessage.put(
                                "request " + type.name(), List.of(type.headerClass(), type.responseClass()));
                    } else if (field.get(null) instanceof MessageType<?> type) {
                        classesByMessage.put("message " + type.name(), List.of(type.headerClass()));
                    }
                }
            }
        }
        return classesByMessage;
    }
}
