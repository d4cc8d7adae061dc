package dev.zaffre.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordLogTest {
    record Entry(String id, String tier, String text) {}

    @TempDir
    Path directory;

    @Test
    void frequentRecordsDisplaceOnlyTheirOwnTierAndTheFileStaysBounded() throws IOException {
        RecordLog<Entry> log = openLog();
        log.addRecord(new Entry("rare", "slow", ""));
        for (int index = 0; index < 20 * RecordLog.MAX_TIER_RECORD_COUNT; index++) {
            log.addRecord(new Entry("frequent " + index, "fast", ""));
            if (index % 1_000 == 999) {
                log.writeFile();
            }
        }

        assertThat(log.listRecords())
                .hasSize(RecordLog.MAX_TIER_RECORD_COUNT + 1)
                .contains(new Entry("rare", "slow", ""));
        assertThat(Files.readAllLines(directory.resolve("log")).size())
                .isLessThan(10 * RecordLog.MAX_TIER_RECORD_COUNT);
        assertThat(openLog().listRecords()).isEqualTo(log.listRecords());
    }

    @Test
    void theLastVersionOfARecordSurvivesATornWrite() throws IOException {
        RecordLog<Entry> log = openLog();
        for (String text : List.of("first", "second")) {
            log.addRecord(new Entry("id", text, text));
            log.writeFile();
        }
        Files.write(directory.resolve("log"), new byte[] {'{', '"', (byte) 0xc3}, StandardOpenOption.APPEND);

        RecordLog<Entry> reopened = openLog();
        reopened.addRecord(new Entry("next", "second", ""));
        reopened.writeFile();

        assertThat(openLog().listRecords())
                .containsExactly(new Entry("id", "second", "second"), new Entry("next", "second", ""));
    }

    private RecordLog<Entry> openLog() {
        return new RecordLog<>(
                directory.resolve("log"),
                Entry.class,
                entry -> new RecordLog.Description(
                        entry.id(), entry.tier(), entry.text().length()));
    }
}
