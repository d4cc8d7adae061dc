package dev.zaffre.table.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.RowCounts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvLoadTest {
    private static final AtomicInteger TABLE_COUNT = new AtomicInteger();
    private static final String CLEAN = "id,day,price,name\n1,2026-01-13,1234.5,Zoë\n2,2026-02-01,,\"a, \"\"b\"\"\"\n";

    @TempDir
    static Path root;

    private static LoadCluster cluster;

    private final String table = "t" + TABLE_COUNT.incrementAndGet();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new LoadCluster(root, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    static Stream<String> listOrdinaryFiles() {
        return Stream.of(
                CLEAN,
                "\uFEFF" + CLEAN.replace("\n", "\r\n") + "\r\n\r\n",
                CLEAN.replace('\n', '\r').strip(),
                "Sales, by day\nExported today\n\n" + CLEAN,
                "Sales,,,\n,,,\n" + CLEAN,
                CLEAN.replace("\n", ",\n"),
                "Sales\n2026-02-02\n" + CLEAN,
                CLEAN.replace("\n2,", "\n\uFEFFid,day,price,name\n2,"),
                "sep=;\nid;day;price;name\n1;13.01.2026;1.234,5;Zoë\n\n2;01.02.2026;NA;\"a, \"\"b\"\"\"\n",
                "id\tday\tprice\tname\n1\t1/13/2026\t1,234.5\tZoë\n2\t2/1/2026\t\\N\ta, \"b\"\n",
                "id, day, price, name\n1, 13-Jan-2026, 1234.5, Zoë\n2, \"Feb 1, 2026\", , \"a, \"\"b\"\"\"\n");
    }

    @ParameterizedTest
    @MethodSource("listOrdinaryFiles")
    void anOrdinaryFileLoadsLikeACleanOne(String text) throws IOException {
        cluster.addTable(table, writeFile("a.csv", text));

        assertHasCleanRows();
    }

    @Test
    void compressedAndTranscodedFilesAreDecoded() throws IOException {
        Path compressed = writeFile("a.csv.gz", "");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
            output.write(CLEAN.getBytes(StandardCharsets.UTF_16));
        }
        cluster.addTable(table, compressed);
        assertHasCleanRows();

        Path latin = Files.write(writeFile("a.txt", ""), CLEAN.getBytes(StandardCharsets.ISO_8859_1));
        assertThatThrownBy(() -> loadFile(Action.REPLACE, latin, Map.of("format", "csv"), Map.of()))
                .hasMessageContaining("a.txt: line 2: the text is not UTF-8");
        loadFile(Action.REPLACE, latin, Map.of("format", "csv", "encoding", "windows-1252"), Map.of());
        assertHasCleanRows();
    }

    @Test
    void noTypeLosesADigitOrAZero() throws IOException {
        cluster.addTable(table, writeFile("a.csv", """
                zip,phone,huge,ratio,flag,at,instant,country,note,gene
                00501,+4915112345678,9223372036854775808,0.30000000000000004,TRUE,2026-01-02 03:04,2026-01-02T03:04:05Z,NA,"",1E5
                12345,+4915112345679,1,1e-07,false,2026-01-03,2026-01-02 03:04:05.5+02:00,DE,,2E3
                """));

        assertThat(cluster.describeTable(table))
                .containsExactly(
                        "zip VARCHAR",
                        "phone VARCHAR",
                        "huge DECIMAL(38,0)",
                        "ratio DOUBLE",
                        "flag BOOLEAN",
                        "at TIMESTAMP",
                        "instant TIMESTAMPTZ",
                        "country VARCHAR",
                        "note VARCHAR",
                        "gene VARCHAR");
        assertThat(cluster.fetchRows("SELECT zip, ratio, instant::TEXT, country, note FROM " + table + " ORDER BY zip"))
                .containsExactly(
                        "[\"00501\",0.30000000000000004,\"2026-01-02 03:04:05+00\",\"NA\",\"\"]",
                        "[\"12345\",1.0E-7,\"2026-01-02 01:04:05.5+00\",\"DE\",null]");
    }

    static Stream<Arguments> listRefusedFiles() {
        return Stream.of(
                Arguments.of(
                        "id,day\n1,01/01/2026\n2,01/02/2026\n",
                        "line 3: the value '01/02/2026' of column day may be 2026-02-01 or 2026-01-02"),
                Arguments.of("id;price\n1;1.234\n", "line 2: the value '1.234' of column price may be 1.234 or 1234"),
                Arguments.of(
                        "id,name\n1,\"a\nb\"\n2,b,c\n3,c\n",
                        "line 4: the record has 3 fields, but the file has 2 columns"),
                Arguments.of("id,name\n1,a\n2\n", "line 3: the record has 1 fields"),
                Arguments.of("id,name\n1,a\n2,\"b\n3,c\n", "line 3: a quote is not closed"),
                Arguments.of("id,name\n1,a\n2,\"b\"c\n", "line 3: a quoted field does not end"),
                Arguments.of("id,ID\n1,2\n", "line 1: the header has two columns named ID"),
                Arguments.of("1,5;2\n2,5;3\n", "line 1: the delimiter may be ',' or ';'"),
                Arguments.of("a@example.com\nb@example.com\n", "line 1: it may be a header or a row"),
                Arguments.of("name,price\na,1\nb,2\nTotal,3\n", "line 4: it may be a row or the totals"),
                Arguments.of("name,price\n,EUR\na,1\nb,2\n", "line 2: it may be a row or a second line of the header"),
                Arguments.of("Campaign\n\"\"\nid\n17\n42\n", "line 3: it may be a row or a second line of the header"),
                Arguments.of(
                        "Campaign\nInternal\nid\n17\n42\n", "line 3: it may be a row or a second line of the header"),
                Arguments.of("Country,2024\nFR,67\nDE,1983\n", "line 1: it may be a header or a row"),
                Arguments.of("Land,2024\nFR,67\nDE,83\n", "line 1: it may be a header or a row"),
                Arguments.of("Shop,1,2,3\nRome,5,9,7\n", "line 1: it may be a header or a row"),
                Arguments.of("Metric,10,50,90\nWait,3,8,41\n", "line 1: it may be a header or a row"),
                Arguments.of("Metric,50,90,99\nWait,12,45,93\nLoad,31,77,140\n", "line 1: it may be a header or a row"),
                Arguments.of("Endpoint,50,95,99.9\nLogin,12,45,93\n", "line 1: it may be a header or a row"),
                Arguments.of("Run,0.25,0.5,0.9\nFirst,0.12,0.47,0.93\n", "line 1: it may be a header or a row"),
                Arguments.of("Batch,10,20,50,100\nSort,93,48,26,17\n", "line 1: it may be a header or a row"),
                Arguments.of("Threads,1,2,4,8\nSort,93,48,26,17\n", "line 1: it may be a header or a row"),
                Arguments.of("Week,3,7,8,12,19,21\nRome,5,9,7,2,8,4\n", "line 1: it may be a header or a row"),
                Arguments.of("Leeds,City\nOtley,Town\nEsholt,Village\n", "line 1: it may be a header or a row"),
                Arguments.of("Al,Address\nBo,Phone\nCy,Email\n", "line 1: it may be a header or a row"),
                Arguments.of("0,1\n0.5,0.25\n", "line 1: it may be a header or a row"),
                Arguments.of("Acme,Customer\nBolt,Lead\n", "line 1: it may be a header or a row"),
                Arguments.of("Store,Customer\nBolt,Supplier\n", "line 1: it may be a header or a row"),
                Arguments.of(
                        "root,admin\n" + "al,member\n".repeat(4) + "bo,member\n",
                        "line 1: it may be a header or a row"),
                Arguments.of("id,name\n1,\n,\n,Bo\n", "line 3: it may be a row of NULLs"),
                Arguments.of("low,high\n,\n", "line 2: it may be a row of NULLs"),
                Arguments.of("2025,2026\n1,2\n", "line 1: it may be a header or a row"),
                Arguments.of("id,n\n1,2\nid,n,m\n3,4,5\n6,7,8\n9,10,11\n", "line 1: it may be a title or a part"),
                Arguments.of("id\n1\n2\nid,n\n3,4\n5,6\n", "line 1: it may be a title or a part"),
                Arguments.of("Al,Rome\n\nname,city,land\nBo,Oslo,NO\n", "line 1: it may be a title or a part"),
                Arguments.of(",amount\nfirst,unknown\nb,1\nc,2\n", "line 1: it may be a title or a part"),
                Arguments.of("Alice\nBob\nCarol\n", "line 1: it may be a header or a row"),
                Arguments.of("```\nid\n1\n2\n3\n```\n", "line 1: it may be a header or a row"),
                Arguments.of("Alice,Rome\nBob,Oslo\n", "line 1: it may be a header or a row"),
                Arguments.of("1,unknown\n2,3\n4,5\n", "line 1: it may be a header or a row"),
                Arguments.of("name,city\nAl,Rome\nname,city\nBo,Oslo\n", "line 3: it may be a row or a repeat"),
                Arguments.of("id,n\n1,2\nn,id\n3,4\n", "line 3: it has the names of the header in another order"),
                Arguments.of("pumps,price\n\"1,2\",1.799\n", "the value '1.799' of column price may be"),
                Arguments.of("Depot,17,23,42\nRome,5,61,7\n", "line 1: it may be a header or a row"),
                Arguments.of("Suriname,Paramaribo\nPeru,Lima\n", "line 1: it may be a header or a row"),
                Arguments.of(
                        "ab53a2911ddf9b48\n52e4ce24a915fb7e\n111d68d06e2d317b\n",
                        "line 1: it may be a header or a row"),
                Arguments.of("admin\njo.smith\nmay.jones\nbob\nal.green\n", "line 1: it may be a header or a row"),
                Arguments.of("Team,2023,Coach,2024\nAjax,71,Smit,68\n", "line 1: it may be a header or a row"),
                Arguments.of("Closed,09:00\n08:00,17:00\n", "line 1: it may be a header or a row"),
                Arguments.of("Tea,$4.50\nCake,$12.00\n", "line 1: it may be a header or a row"),
                Arguments.of("apple\npear\nplum\n", "line 1: it may be a header or a row"),
                Arguments.of("name,price\n,$\na,1\nb,2\n", "line 2: it may be a row or a second line of the header"),
                Arguments.of("Name,2025,Coach,2026\nAl,won,Bo,lost\n", "line 1: it may be a header or a row"),
                Arguments.of("Al,-\nBo,3\nCy,5\n", "line 1: it may be a header or a row"),
                Arguments.of("id,name\n1,Al\n,\n2,Bo\n", "line 3: it may be a row of NULLs"),
                Arguments.of("id,name\n1,Al\n,\n", "line 3: it may be a row of NULLs"),
                Arguments.of(",,\n1,Al,30\n2,Bo,42\n", "line 1: it may be a row of NULLs"),
                Arguments.of("id,count\n1,1.234\n2,950\n", "the value '1.234' of column count may be 1.234 or 1234"),
                Arguments.of("", "is empty"));
    }

    @ParameterizedTest
    @MethodSource("listRefusedFiles")
    void anAmbiguousFileIsRefusedWithItsLineAndCause(String text, String expectedMessage) throws IOException {
        Path file = writeFile("a.csv", text);

        assertThatThrownBy(() -> cluster.addTable(table, file)).hasMessageContainingAll("a.csv", expectedMessage);
    }

    @Test
    void optionsAndDeclaredTypesReplaceTheInference() throws IOException {
        Path file = writeFile("a.csv", "7|01/02/2026|(1.234)|-\nTotal|||1\n\n");
        Map<String, String> options = Map.of(
                "header", "false", "date_order", "mdy", "decimal_separator", ",", "null", "-", "skip_footer", "1");

        loadFile(Action.ADD, file, options, Map.of("_c0", "smallint"));

        assertThat(cluster.fetchRows("SELECT * FROM " + table)).containsExactly("[7,\"2026-01-02\",-1234,null]");
        assertThatThrownBy(() -> loadFile(Action.REPLACE, file, options, Map.of("_c1", "integer")))
                .hasMessageContaining("line 1: the value '01/02/2026' of column _c1 is not a INTEGER");
        assertThatThrownBy(() -> loadFile(Action.REPLACE, file, options, Map.of("absent", "text")))
                .hasMessageContaining("--column names [absent]");
        assertThatThrownBy(() -> loadFile(Action.REPLACE, file, Map.of("sep", ";"), Map.of()))
                .hasMessageContaining("Unknown option 'sep'");
    }

    @Test
    void anAppendKeepsTheTypesOfTheTableUnlessTheyWouldRound() throws IOException {
        Path directory =
                writeFile("day=1/a.csv", "code,price\nA1,1.5\n").getParent().getParent();
        cluster.addTable(table, directory);
        writeFile("day=2/b.csv", "PRICE;code\n2,25;17\n");

        assertThat(cluster.appendFiles(table, directory)).isEqualTo(new RowCounts(1, 0, false, 1, 0));
        assertThat(cluster.fetchRows("SELECT code, price::TEXT, day FROM " + table + " ORDER BY day"))
                .containsExactly("[\"A1\",\"1.50\",1]", "[\"17\",\"2.25\",2]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"distribute_by = 'range(price)'", "partition_by = 'price'"})
    void anAppendWidensTheKeyOfALayout(String layout) throws IOException {
        cluster.addTable(table, writeFile("a.csv", "price\n" + "1\n2\n".repeat(1000)));
        cluster.fetchRows("ALTER TABLE %s SET (%s, file_rows = 1000)".formatted(table, layout));

        cluster.appendFiles(table, writeFile("b.csv", "price\n" + "1.25\n2.25\n".repeat(1000)));

        assertThat(cluster.fetchRows("SELECT count(*) FROM " + table + " WHERE price BETWEEN 1.1 AND 2"))
                .containsExactly("[2000]");
    }

    @Test
    void anAppendDropsNoLeadingZeroUnlessTheTypeIsDeclared() throws IOException {
        cluster.addTable(table, writeFile("a.csv", "id,zip\n1,10115\n"));
        Path file = writeFile("b.csv", "id,zip\n2,00501\n");

        assertThatThrownBy(() -> cluster.appendFiles(table, file))
                .hasMessageContaining("line 2: the value '00501' of column zip");
        loadFile(Action.REPLACE, file, Map.of(), Map.of("zip", "bigint"));
        assertThat(cluster.fetchRows("SELECT zip FROM " + table)).containsExactly("[501]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "who,where\nAl,Rome\nBo,Oslo\n",
                "größe_2\nKlein\nSehr groß\n",
                "Item,Price\nTea,$4.50\nCake,$12.00\n",
                "Region,Share\nNorth,45%\nSouth,55%\n",
                "Store,Opens\nNorth,08:00\nSouth,09:30\n",
                "email_md5\nab53a2911ddf9b48\n52e4ce24a915fb7e\n",
                "Flavour,Sold\nMint,true\nPlum,false\n",
                "Store,2026-01-01,2026-01-02\nRome,1,2\nOslo,3,4\n"
            })
    void aHeaderIsRecognizedByItsTypesOrItsIdentifiers(String text) throws IOException {
        cluster.addTable(table, writeFile("a.csv", text));

        assertThat(cluster.describeTable(table).getFirst()).isEqualTo(text.split("[,\n]", -1)[0] + " VARCHAR");
        assertThat(cluster.fetchRows("SELECT count(*) FROM " + table)).containsExactly("[2]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"1,Alice,30,50000\n2,Bob,42,61000\n", "Al,2026-01-13,7\nBo,2026-01-14,9\n", "1,true\n2,false\n"})
    void aFirstLineWhoseValuesAreNoSeriesIsARow(String text) throws IOException {
        cluster.addTable(table, writeFile("a.csv", text));

        assertThat(cluster.fetchRows("SELECT count(*) FROM " + table)).containsExactly("[2]");
    }

    @ParameterizedTest
    @CsvSource({"keep, [4]", "skip, [2]"})
    void theOptionDecidesWhetherEmptyRowsAreLoaded(String choice, String expectedRow) throws IOException {
        loadFile(
                Action.ADD,
                writeFile("a.csv", ",\n1,\n,\n,2\n"),
                Map.of("empty_rows", choice, "header", "false"),
                Map.of());

        assertThat(cluster.fetchRows("SELECT count(*) FROM " + table)).containsExactly(expectedRow);
    }

    @ParameterizedTest
    @ValueSource(strings = {",0,1\n0,0.5,0.25\n1,0.75,0.125\n", ",fruit\n0,apple\n1,pear\n"})
    void aHeaderIsRecognizedByTheUnnamedIndexOfPandas(String text) throws IOException {
        cluster.addTable(table, writeFile("a.csv", text));

        assertThat(cluster.fetchRows("SELECT _c0 FROM " + table + " ORDER BY 1"))
                .containsExactly("[0]", "[1]");
    }

    @Test
    void aPartWithoutAHeaderLoadsOnlyIntoTheColumnsOfTheFirstPart() throws IOException {
        writeFile("part-0.csv", "amount,name,id\n15,Al,1\n");
        Path directory = writeFile("part-1.csv", "31,Bo,2\n").getParent();
        cluster.fetchRows("CREATE TABLE %s_other (id int, name text, amount int)".formatted(table));
        cluster.fetchRows("CREATE TABLE %s_same (\"Amount\" int, name text, id int)".formatted(table));

        assertThatThrownBy(() -> cluster.addTable(table, directory))
                .hasMessageContainingAll("part-1.csv has no header", "[amount, name, id]");
        assertThatThrownBy(() -> cluster.appendFiles(table + "_other", directory))
                .hasMessageContaining("part-1.csv has no header");
        cluster.appendFiles(table + "_same", directory);
        assertThat(cluster.fetchRows("TABLE %s_same ORDER BY id".formatted(table)))
                .containsExactly("[15,\"Al\",1]", "[31,\"Bo\",2]");
    }

    @Test
    void addressesAndListsStayText() throws IOException {
        cluster.addTable(table, writeFile("a.csv", """
                host,stores,people
                192.168.100.200,"101,102,103","101,102,103"
                10.100.200.250,104,"1,234,567"
                """));

        assertThat(cluster.fetchRows("SELECT * FROM " + table + " ORDER BY host"))
                .containsExactly(
                        "[\"10.100.200.250\",\"104\",1234567]", "[\"192.168.100.200\",\"101,102,103\",101102103]");
    }

    @Test
    void neitherATextColumnNorAFileOfAnotherDelimiterDecidesTheDecimalSeparator() throws IOException {
        cluster.fetchRows("CREATE TABLE " + table + " (id int, pumps text, price numeric(8,3))");
        writeFile("a.csv", "id,pumps,price\n1,\"1,2\",1.799\n3,,0.5\n");

        cluster.appendFiles(
                table, writeFile("b.csv", "id;pumps;price\n2;3;1,5\n").getParent());

        assertThat(cluster.fetchRows("SELECT price FROM " + table + " ORDER BY id"))
                .containsExactly("[\"1.799\"]", "[\"1.500\"]", "[\"0.500\"]");
    }

    @Test
    void aNumberThatADoubleWouldRoundKeepsItsDigits() throws IOException {
        cluster.addTable(
                table, writeFile("a.csv", "long,tiny,printed\n0.12345678901234567,1e-400,1.000000000000000056e-01\n"));

        assertThat(cluster.fetchRows("SELECT * FROM " + table))
                .containsExactly("[\"0.12345678901234567\",\"1e-400\",0.1]");
    }

    @Test
    void nanosecondsAreRoundedDown() throws IOException {
        cluster.addTable(table, writeFile("a.csv", "at\n9999-12-31 23:59:59.9999999\n"));

        assertThat(cluster.fetchRows("SELECT at::TEXT FROM " + table))
                .containsExactly("[\"9999-12-31 23:59:59.999999\"]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            time          | 23:59:59.9999999
            time[]        | {01:00:00.1234569,23:59:59.9999999}
            timestamp[]   | {"2026-01-13 23:59:59.9999999"}
            timestamptz[] | {"2026-01-13 23:59:59.9999999+00"}
            """)
    void nanosecondsOfADeclaredTypeAreRoundedDown(String type, String value) throws IOException {
        cluster.fetchRows("CREATE TABLE %s (at %s)".formatted(table, type));

        cluster.appendFiles(table, writeFile("a.csv", "at\n\"" + value.replace("\"", "\"\"") + "\"\n"));

        assertThat(LoadCluster.parseRow(
                        cluster.fetchRows("SELECT at::TEXT FROM " + table).getFirst()))
                .containsExactly(value.replaceAll("(\\d{6})9", "$1"));
    }

    @Test
    void aDamagedLaterMemberOfAGzipFileIsRefused() throws IOException {
        ByteArrayOutputStream member = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(member)) {
            output.write("1,a,2\n".getBytes(StandardCharsets.UTF_8));
        }
        byte[] members = Bytes.concat(member.toByteArray(), member.toByteArray());
        Path file = Files.write(writeFile("a.csv.gz", ""), members);
        cluster.addTable(table, file);
        assertThat(cluster.fetchRows("SELECT count(*) FROM " + table)).containsExactly("[2]");

        Files.write(file, Arrays.copyOf(members, member.size() + 6));
        assertThatThrownBy(() -> loadFile(Action.REPLACE, file, Map.of(), Map.of()))
                .hasMessageContaining("a.csv.gz");
        members[member.size()]--;
        Files.write(file, members);
        assertThatThrownBy(() -> loadFile(Action.REPLACE, file, Map.of(), Map.of()))
                .hasMessageContaining("a.csv.gz");
    }

    @Test
    void aCommandReportsItsSkippedLinesAndChangedColumns() throws IOException {
        cluster.addTable(table, writeFile("a.csv", "id,price\n1,2\n"));
        Path file = writeFile("b.csv", "Prices\n\nid,price,note\n2,2.5,x\n\nid,price,note\n3,4,y\n\n");

        cluster.appendFiles(table, file);

        assertThat(cluster.getReport())
                .containsExactly(
                        "Changed column price from BIGINT to DECIMAL(20,1).",
                        "Added column note VARCHAR.",
                        "Skipped lines 1, 2 of " + file + ": above the table.",
                        "Skipped line 3 of " + file + ": the header.",
                        "Skipped line 6 of " + file + ": a repeat of the header.",
                        "Skipped lines 5, 8 of " + file + ": without any value.");
    }

    @Test
    void aListWithoutAHeaderKeepsItsFirstValue() throws IOException {
        loadFile(Action.ADD, writeFile("ids.csv", "5\n\n7\n\n"), Map.of("header", "false"), Map.of());

        assertThat(cluster.fetchRows("SELECT count(*), sum(_c0)::BIGINT FROM " + table))
                .containsExactly("[3,12]");
    }

    @Test
    void aLargeFileIsDividedBetweenRecordsAndTypedByItsLastRow() throws IOException {
        String rows = IntStream.range(0, 100_000)
                .mapToObj(row -> row + "," + row + ",\"first\r\n\"\"second\"\",\n\",5\" nail of a usual kind\r\n")
                .collect(Collectors.joining());
        Path file = writeFile("a.csv", "id,code,text,item\n" + rows + "100000,007,,\n");

        cluster.changeTable(
                Action.ADD,
                table,
                LoadCluster.createSource(
                        file, Map.of("distribute_by", "range(id)", "file_rows", "30000"), SourceOptions.NONE));

        assertThat(cluster.fetchRows(
                        "SELECT count(*), count(DISTINCT id), min(code), count(DISTINCT text), count(DISTINCT item) FROM "
                                + table))
                .containsExactly("[100001,100001,\"0\",1,1]");
        Files.writeString(file, "none,1,,\n", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> loadFile(Action.REPLACE, file, Map.of(), Map.of("id", "integer")))
                .hasMessageContaining("line 300003: the value 'none' of column id");
    }

    private void assertHasCleanRows() {
        assertThat(cluster.describeTable(table))
                .containsExactly("id BIGINT", "day DATE", "price DECIMAL(18,1)", "name VARCHAR");
        assertThat(cluster.fetchRows("SELECT id, day, price::TEXT, name FROM " + table + " ORDER BY id"))
                .containsExactly("[1,\"2026-01-13\",\"1234.5\",\"Zoë\"]", "[2,\"2026-02-01\",null,\"a, \\\"b\\\"\"]");
    }

    private void loadFile(Action action, Path file, Map<String, String> options, Map<String, String> columnTypes) {
        cluster.changeTable(
                action,
                table,
                LoadCluster.createSource(file, Map.of(), new SourceOptions(options, columnTypes, null, null)));
    }

    private Path writeFile(String name, String text) throws IOException {
        Path file = root.resolve(table).resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }
}
