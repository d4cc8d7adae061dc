package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.FakeCoordinator;
import dev.zaffre.client.FakeCoordinator.Result;
import dev.zaffre.client.ResultColumn;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class SqlOutputTest {
    private static final Result RESULT = new Result(List.of(new ResultColumn("id", "BIGINT")), List.of(List.of(1)));

    @AutoClose
    private final FakeCoordinator coordinator = new FakeCoordinator(sql -> {
        if (!sql.equals("rows")) {
            throw new ZaffreException(ErrorCode.INVALID_SQL, "Cannot parse " + sql);
        }
        return RESULT;
    });

    @TempDir
    private Path directory;

    private Path file;

    SqlOutputTest() throws IOException {}

    @BeforeEach
    void writeEarlierResult() throws IOException {
        file = Files.writeString(directory.resolve("result.json"), "earlier result");
    }

    @Test
    void aFailureKeepsTheEarlierFile() {
        assertThat(runSql("-e", "invalid", "--output=" + file)).isOne();
        assertThat(runSql("-e", "rows; invalid", "--output=" + file)).isOne();
        assertThat(runSql("-e", "\\export " + file + "\ninvalid")).isOne();

        assertThat(file).hasContent("earlier result");
        assertThat(directory.toFile().list()).containsExactly("result.json");
    }

    @Test
    void aFailureCreatesNoFile() {
        for (String name : List.of("new.parquet", "new.json")) {
            assertThat(runSql("-e", "invalid", "--output=" + directory.resolve(name)))
                    .isOne();
            assertThat(runSql("-e", "\\export " + directory.resolve(name) + "\ninvalid"))
                    .isOne();
        }

        assertThat(directory.toFile().list()).containsExactly("result.json");
    }

    @Test
    void aNewFileHasTheDefaultPermissionsAndMayBeTheTargetOfALink() throws IOException {
        Path target = directory.resolve("new.json");
        Path link = Files.createSymbolicLink(directory.resolve("link.json"), target.getFileName());

        assertThat(runSql("-e", "rows", "--output=" + link)).isZero();

        assertThat(Json.TEXT.readValue(target.toFile(), Result.class)).isEqualTo(RESULT);
        assertThat(Files.getPosixFilePermissions(target)).isEqualTo(Files.getPosixFilePermissions(file));
        assertThat(link).isSymbolicLink();
    }

    @Test
    void anExportReplacesTheFileAlthoughALaterStatementFails() throws IOException {
        assertThat(runSql("-e", "\\export " + file + "\nrows; invalid")).isOne();

        assertThat(Json.TEXT.readValue(file.toFile(), Result.class)).isEqualTo(RESULT);
    }

    @Test
    void aReplacementKeepsThePermissionsAndASymbolicLink() throws IOException {
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        Path link = Files.createSymbolicLink(directory.resolve("link.json"), file);

        assertThat(runSql("-e", "rows", "--output=" + link)).isZero();

        assertThat(Json.TEXT.readValue(file.toFile(), Result.class)).isEqualTo(RESULT);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-r-----");
        assertThat(link).isSymbolicLink();
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root", disabledReason = "Only root can change an owner")
    void aReplacementKeepsTheOwnerAndTheGroup() throws IOException {
        Files.setAttribute(file, "unix:uid", 1234);
        Files.setAttribute(file, "unix:gid", 5678);

        assertThat(runSql("-e", "rows", "--output=" + file)).isZero();

        assertThat(Files.readAttributes(file, "unix:uid,gid"))
                .containsEntry("uid", 1234)
                .containsEntry("gid", 5678);
    }

    private int runSql(String... options) {
        String[] arguments = Stream.concat(Stream.of("sql", "--url=" + coordinator.getUrl()), Stream.of(options))
                .toArray(String[]::new);
        return Main.createCommandLine(arguments).execute(arguments);
    }
}
