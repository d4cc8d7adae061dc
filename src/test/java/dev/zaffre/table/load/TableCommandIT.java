package dev.zaffre.table.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.ZaffreCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableCommandIT {
    @TempDir
    Path root;

    @AfterEach
    void stopCluster() throws IOException, InterruptedException {
        ZaffreCommand.run("cluster", "stop", getStateOption());
    }

    @Test
    void changesAreVisibleToQueriesAndSurviveARestart() throws IOException, InterruptedException {
        DuckDb.writeParquet(root.resolve("data/t/a.parquet"), "SELECT 1 AS x");
        Files.writeString(Files.createDirectory(root.resolve("data/bad")).resolve("a.parquet"), "text");
        Path source = root.resolve("source");
        DuckDb.writeParquet(source.resolve("a.parquet"), "SELECT range AS x FROM range(101)");
        assertThat(startCluster().errorOutput()).contains("bad/a.parquet");
        assertThat(runSql("SELECT x FROM bad").errorOutput()).contains("DATA_CORRUPT", "bad/a.parquet");

        ZaffreCommand.run("table", "replace", "t", "--data", source, getStateOption())
                .assertSuccess();
        ZaffreCommand.run("table", "add", "u", "--data", source, getStateOption())
                .assertSuccess();
        ZaffreCommand.run("table", "drop", "bad", getStateOption()).assertSuccess();
        assertThat(runSql("SELECT sum(t.x) FROM t JOIN u ON t.x = u.x").assertSuccess())
                .contains("5050");
        Path export = root.resolve("export.parquet");
        ZaffreCommand.run(
                        "sql",
                        "--url",
                        ClusterState.read(root.resolve("data/state"))
                                .getCoordinatorUrls()
                                .getFirst(),
                        "--output",
                        export,
                        "-e",
                        "SELECT x, x / 3.0 AS ratio, 'a' AS name, current_date AS day FROM u")
                .assertSuccess();
        ZaffreCommand.run("table", "add", "exported", "--data", export, getStateOption())
                .assertSuccess();
        ZaffreCommand.run(
                        "table",
                        "append",
                        "exported",
                        "--data",
                        Files.writeString(root.resolve("rows.txt"), "x;name\n7;b\n"),
                        "--option",
                        "format=csv",
                        getStateOption())
                .assertSuccess();
        assertThat(runSql("SELECT sum(x) FROM exported").assertSuccess()).contains("5057");
        ZaffreCommand.run("table", "drop", "exported", getStateOption()).assertSuccess();
        assertThat(ZaffreCommand.run("table", "drop", "v", getStateOption()).errorOutput())
                .contains("Table v does not exist");

        Object[] append = {
            "table",
            "append",
            "t",
            "--data",
            source,
            "--replace-where",
            "x >= 0",
            "--request-id=first",
            getStateOption()
        };
        assertThat(ZaffreCommand.run(append).assertSuccess()).contains("Deleted 101 rows", "Appended 101 rows");
        assertThat(ZaffreCommand.run(append).assertSuccess()).contains("Nothing changed");
        DuckDb.writeParquet(root.resolve("late/b.parquet"), "SELECT 101 AS x");
        Files.createSymbolicLink(root.resolve("late/source"), source);
        assertThat(ZaffreCommand.run("table", "append", "u", "--data", root.resolve("late"), getStateOption())
                        .assertSuccess())
                .contains("Appended 1 row to u", "Skipped 1 file that u has already loaded");
        assertThat(ZaffreCommand.run("table", "delete", "t", "--where", "x = 100", getStateOption())
                        .assertSuccess())
                .contains("Deleted 1 row from t");

        stopCluster();
        startCluster();

        assertThat(ZaffreCommand.run(append).errorOutput())
                .contains("'first' was already appended", "a delete may have removed");
        assertThat(runSql("SELECT sum(x) FROM t").assertSuccess()).contains("4950");
        assertThat(ZaffreCommand.run("table", "list", getStateOption()).assertSuccess())
                .containsPattern("(?m)^u .* 102 .* 2 of 2$")
                .doesNotContainPattern("(?m)^(bad|state)");
    }

    private ZaffreCommand startCluster() throws IOException, InterruptedException {
        ZaffreCommand command = ZaffreCommand.run(
                "cluster",
                "start",
                "--data",
                root.resolve("data"),
                "--workers=2",
                "--cluster-by=T:X",
                "--port=0",
                "--set=node.warm_up=0",
                getStateOption());
        command.assertSuccess();
        return command;
    }

    private ZaffreCommand runSql(String sql) throws IOException, InterruptedException {
        ClusterState cluster = ClusterState.read(root.resolve("data/state"));
        return ZaffreCommand.run("sql", "--url", cluster.getCoordinatorUrls().getFirst(), "--execute", sql);
    }

    private String getStateOption() {
        return "--state-dir=" + root.resolve("data/state");
    }
}
