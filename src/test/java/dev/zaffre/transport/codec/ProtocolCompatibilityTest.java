package dev.zaffre.transport.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import dev.zaffre.common.Json;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.testing.ReleaseRecords;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.Priority;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Compares the declarations of the messages with the {@link ReleaseRecords}. */
class ProtocolCompatibilityTest {
    @Test
    void messagesOnlyExtendThoseOfTheLastRelease() throws Exception {
        List<String> schema = describeMessages();
        assertThat(schema).anyMatch(line -> line.startsWith(PlanNode.class.getName() + ":"));
        ReleaseRecords.assertExtendsRecords("messages.txt", schema);
    }

    @Test
    void onlyAppendedMembersAndNewDeclarationsAreCompatible() {
        List<String> released = List.of("Point: int x; int y;");

        assertThat(ReleaseRecords.findBrokenLines(released, List.of("Other:", "Point: int x; int y; int z;")))
                .isEmpty();
        for (String changed :
                List.of("Point: int x;", "Point: int y; int x;", "Point: int x; long y;", "Point: int x; int y2;")) {
            assertThat(ReleaseRecords.findBrokenLines(released, List.of(changed)))
                    .isEqualTo(released);
        }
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
        classesByMessage.put("handshake", List.of(Class.forName("dev.zaffre.transport.Handshake$Hello")));
        classesByMessage.put("framing", List.of(Class.forName("dev.zaffre.transport.Envelope$Kind"), Priority.class));
        classesByMessage.put(
                "payloads", List.of(AttemptSpec.class, Class.forName("dev.zaffre.table.write.WriteResult")));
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
