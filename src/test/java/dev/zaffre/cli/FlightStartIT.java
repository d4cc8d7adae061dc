package dev.zaffre.cli;

import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.ZaffreCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FlightStartIT {
    @TempDir
    private Path dataDirectory;

    @TempDir
    private Path stateDirectory;

    @AfterEach
    void stopCluster() throws Exception {
        ZaffreCommand.run("cluster", "stop", "--state-dir", stateDirectory).assertSuccess();
    }

    @Test
    void aCoordinatorLoadsTheMessageClassesBeforeItsFirstCall() throws Exception {
        DuckDb.writeParquet(dataDirectory.resolve("t/a.parquet"), "SELECT 1 AS x");
        ZaffreCommand.runWithEnvironment(
                        Map.of("ZAFFRE_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -Xlog:class+load"),
                        "cluster",
                        "start",
                        "--data=" + dataDirectory,
                        "--state-dir=" + stateDirectory,
                        "--port=0",
                        "--workers=1",
                        "--set=node.warm_up=0s")
                .assertSuccess();

        Polling.waitUntil(
                "the coordinator has loaded the classes", () -> readLog().contains(FlightSql.class.getName() + " "));
    }

    private String readLog() {
        try {
            return Files.readString(stateDirectory.resolve("logs/coordinator-0.log"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
