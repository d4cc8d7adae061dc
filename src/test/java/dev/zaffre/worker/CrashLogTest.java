package dev.zaffre.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.dispatch.CrashReport;
import dev.zaffre.execution.AttemptThreads;
import dev.zaffre.testing.ZaffreCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrashLogTest {
    @TempDir
    Path directory;

    @Test
    @Tag("slow")
    void oneAllocationBeyondTheHeapNamesItsAttemptOnce() throws Exception {
        Path program =
                Files.writeString(directory.resolve("Allocation.java"), """
                void main() {
                    Thread.currentThread().setName("execution-0%s1f-7");
                    IO.println(new long[1 << 30].length);
                }""".formatted(AttemptThreads.NAME_SEPARATOR));
        var _ = ZaffreCommand.runProgram(
                List.of(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx128m",
                        "-XX:+CrashOnOutOfMemoryError",
                        "-XX:-CreateCoredumpOnCrash",
                        "-XX:ErrorFile=" + directory.resolve(CrashLog.FILE_NAME),
                        program.toString()),
                Map.of());

        assertThat(CrashLog.takeReport(directory)).contains(new CrashReport("1f-7"));
        assertThat(CrashLog.takeReport(directory)).isEmpty();
        assertThat(directory.resolve(CrashLog.ARCHIVE_NAME)).content().contains("OutOfMemory");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "Current thread (0x1):  JavaThread \"execution-0 attempt 1f",
                "Current thread (0x1):  JavaThread \"storage-1\" daemon\n  0x2 JavaThread \"execution-0 attempt 1f-7\""
            })
    void aTruncatedFileOrTheCrashOfAnotherThreadNamesNoAttempt(String content) throws IOException {
        Files.writeString(directory.resolve(CrashLog.FILE_NAME), content);

        assertThat(CrashLog.takeReport(directory)).isEmpty();
    }
}
