package dev.zaffre.differential.postgres;

import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchRows;
import static dev.zaffre.differential.postgres.RandomStatements.RELATION_NAMES;
import static dev.zaffre.differential.postgres.RandomStatements.USER_NAMES;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.zaffre.differential.postgres.RandomStatements.Generated;
import dev.zaffre.differential.postgres.RandomStatements.Kind;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves the transactions of two users. Each outcome must be PostgreSQL's, or a documented conflict without effect.
 *
 * <p>PostgreSQL would block where Zaffre has no lock, so it holds no open transaction. For each statement it replays the
 * session's earlier ones on the committed state. If one then has another row count or reaches another relation, Zaffre must
 * report a conflict. See journal/interleaved-writes-test.md.
 */
@Tag("slow")
@EnabledIf(PostgresServer.IS_REQUIRED_OR_INSTALLED)
final class InterleavedWritesDifferentialTest {
    private static final int STEP_COUNT = 200;
    private static final String CONFLICT = "conflict";
    private static final String CONCURRENT_COMMIT = "commit after a concurrent commit";
    private static final String REFUSAL = "refusal";

    @AutoClose
    private static PostgresServer postgres;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private final Session first = new Session();

    @AutoClose
    private final Session second = new Session();

    /** It reads the committed state, without making a transaction report its conflict. */
    @AutoClose
    private final Session observer = new Session();

    private final StringJoiner history = new StringJoiner("\n");
    private final Set<String> events = new HashSet<>();
    private int step;

    /** An uncommitted write, the result of its replay, and what the other session has committed since. */
    private record Staged(int step, Generated statement, String replayResult, List<Generated> laterCommits) {}

    /** Its user changes between transactions, because only two sessions of one owner can race for the definition of a table. */
    private static final class Session implements AutoCloseable {
        final Map<String, Connection> connectionsByUser = Map.of("ann", connectUser("ann"), "bob", connectUser("bob"));
        final List<Staged> staged = new ArrayList<>();
        String userName = "ann";
        boolean isInTransaction;

        Session() throws SQLException {}

        Connection getConnection() {
            return requireNonNull(connectionsByUser.get(userName));
        }

        @Override
        public void close() throws SQLException {
            for (Connection connection : connectionsByUser.values()) {
                connection.close();
            }
        }
    }

    InterleavedWritesDifferentialTest() throws SQLException {}

    @BeforeAll
    static void startServers(@TempDir Path root) throws IOException, SQLException {
        postgres = new PostgresServer();
        postgres.executeSql("CREATE ROLE ann; CREATE ROLE bob");
        Path users = Files.write(
                root.resolve("users"),
                List.of(
                        "root admin " + getToken("root"),
                        "ann user " + getToken("ann"),
                        "bob user " + getToken("bob")));
        // Conflicts depend on the files, so compaction would make them depend on time.
        cluster = TestCluster.start(
                Files.createDirectories(root.resolve("data")),
                root.resolve("state"),
                2,
                List.of(),
                Map.of("access.users_file", users.toString(), "storage.compaction_interval", "1h"));
    }

    @BeforeEach
    void resetSchemas() throws SQLException {
        String sql = "GRANT CREATE ON SCHEMA public TO ann, bob; DROP TABLE IF EXISTS t0, t1, t2 CASCADE";
        postgres.executeSql("ROLLBACK; " + sql);
        try (Connection administrator = connectUser("root")) {
            execute(administrator, sql);
        }
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("zaffre.write_seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void eachOutcomeIsThatOfPostgresOrADocumentedConflict(long seed) throws SQLException {
        Random random = new Random(seed);
        runStatement(first, createGenerator(first, random).generateTable("t0", /* isShared= */ true));
        second.userName = "bob";
        runStatement(second, createGenerator(second, random).generateTable("t1", /* isShared= */ true));

        for (step = 1; step <= STEP_COUNT; step++) {
            Session session = random.nextBoolean() ? first : second;
            int choice = random.nextInt(20);
            if (!session.isInTransaction) {
                session.userName = USER_NAMES.get(random.nextInt(USER_NAMES.size()));
            }
            if (!session.isInTransaction && choice < 10) {
                controlTransaction(session, "BEGIN");
                session.isInTransaction = true;
            }
            if (session.staged.isEmpty() || choice > 6) {
                runStatement(session, createGenerator(session, random).generateStatement());
            } else if (choice == 0) {
                controlTransaction(
                        session, "ROLLBACK TO s" + session.staged.removeLast().step());
            } else {
                runStatement(session, new Generated(Kind.READ, "COMMIT", "", ""));
            }
        }

        assertThat(events).as("the outcomes that the seed covers").contains(CONFLICT, CONCURRENT_COMMIT);
    }

    private RandomStatements createGenerator(Session session, Random random) throws SQLException {
        Map<String, String> ownersByRelation = new HashMap<>();
        for (String row : fetchRows(
                postgres.getConnection(),
                "SELECT relname, relowner::regrole FROM pg_class WHERE relnamespace = 'public'::regnamespace")) {
            List<String> values = Splitter.on(' ').splitToList(row);
            ownersByRelation.put(values.getFirst(), values.getLast());
        }
        Session other = getOther(session);
        String visibilityCondition = Stream.concat(
                        Stream.of("x.step <= " + step), other.staged.stream().map(each -> "x.step <> " + each.step()))
                .collect(joining(" AND "));
        return new RandomStatements(
                random,
                new RandomStatements.Context(
                        step,
                        session.userName,
                        !session.isInTransaction,
                        ownersByRelation,
                        other.staged.stream().map(Staged::statement).toList(),
                        visibilityCondition));
    }

    private void runStatement(Session session, Generated statement) throws SQLException {
        boolean isCommit = statement.sql().equals("COMMIT");
        if (session.isInTransaction && !isCommit) {
            controlTransaction(session, "SAVEPOINT s" + step);
        }
        recordRequest(session, statement.sql());
        String actual = readOutcome(session.getConnection(), statement.sql());
        history.add("    " + actual);
        if (actual.startsWith(CONFLICT)) {
            events.add(CONFLICT);
            assertThat(session.staged)
                    .as("%s%nThe conflict is not documented", history)
                    .anyMatch(this::mayConflict);
            controlTransaction(session, "ROLLBACK");
            endTransaction(session);
            return;
        }

        String lastCommittedOid = fetchRows(postgres.getConnection(), "SELECT max(oid) FROM pg_class")
                .getFirst();
        postgres.executeSql("BEGIN");
        for (Staged earlier : session.staged) {
            assertThat(replayStatement(session, earlier.statement(), lastCommittedOid))
                    .as(
                            "%s%nA conflict is missing for %s",
                            history, earlier.statement().sql())
                    .isEqualTo(earlier.replayResult());
        }
        postgres.executeSql("SAVEPOINT replayed; SET LOCAL ROLE " + session.userName);
        compareOutcomes(statement.sql(), actual, readOutcome(postgres.getConnection(), statement.postgresSql()));

        boolean isRefused = actual.startsWith(REFUSAL);
        if (!isRefused && (isCommit || !session.isInTransaction)) {
            postgres.executeSql("COMMIT");
            if (session.staged.stream().anyMatch(each -> !each.laterCommits().isEmpty())) {
                events.add(CONCURRENT_COMMIT);
            }
            for (Staged concurrent : getOther(session).staged) {
                session.staged.forEach(each -> concurrent.laterCommits().add(each.statement()));
                concurrent.laterCommits().add(statement);
            }
            endTransaction(session);
            return;
        }
        if (isRefused && session.isInTransaction) {
            controlTransaction(session, "ROLLBACK TO s" + step);
        } else if (!isRefused && statement.kind() != Kind.READ) {
            postgres.executeSql("ROLLBACK TO replayed");
            session.staged.add(new Staged(
                    step, statement, replayStatement(session, statement, lastCommittedOid), new ArrayList<>()));
        }
        postgres.executeSql("ROLLBACK");
    }

    /** Returns the identities of the relations of {@code statement}, and its outcome. A later REVOKE does not affect a row change. */
    private static String replayStatement(Session session, Generated statement, String lastCommittedOid)
            throws SQLException {
        List<String> identities = fetchRows(postgres.getConnection(), """
                SELECT relname, CASE WHEN c.oid <= %s THEN c.oid END, attnum FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
                WHERE relname = ANY('{%s}') AND attname = 'a' ORDER BY 1""".formatted(
                        lastCommittedOid, String.join(",", statement.listRelationNames())));
        postgres.executeSql("SET LOCAL ROLE " + (statement.kind() == Kind.DEFINITION ? session.userName : "NONE"));
        return identities + " " + readOutcome(postgres.getConnection(), statement.replaySql());
    }

    /** Approximates the table in docs/writes.md by names. A view stands for any relation. */
    private boolean mayConflict(Staged write) {
        Generated own = write.statement();
        return write.laterCommits().stream().anyMatch(other -> {
            boolean isRelated = !Collections.disjoint(own.listRelationNames(), other.listRelationNames());
            return switch (own.kind()) {
                case READ -> false;
                case INSERT -> isRelated && other.kind() == Kind.DEFINITION && !isGrant(other);
                case ROW_CHANGE -> isRelated && other.kind() != Kind.READ && !isGrant(other);
                case DEFINITION ->
                    other.kind() == Kind.DEFINITION
                            ? !isGrant(other) && (isRelated || namesView(own) || namesView(other))
                            : isRelated
                                    && other.kind() != Kind.READ
                                    && own.sql().contains("RENAME a");
            };
        });
    }

    private static boolean isGrant(Generated statement) {
        return statement.sql().matches("(GRANT|REVOKE) .*");
    }

    private static boolean namesView(Generated statement) {
        return statement.listRelationNames().stream().anyMatch(name -> name.startsWith("v"));
    }

    /** Compares what each user can read of the committed state. */
    private void endTransaction(Session session) throws SQLException {
        session.staged.clear();
        session.isInTransaction = false;
        for (String userName : USER_NAMES) {
            observer.userName = userName;
            postgres.executeSql("SET ROLE " + userName);
            for (String relation : RELATION_NAMES) {
                for (String columns : List.of("*", "id, a")) {
                    String sql = "SELECT " + columns + " FROM " + relation;
                    String expected = readOutcome(postgres.getConnection(), sql);
                    compareOutcomes(userName + ": " + sql, readOutcome(observer.getConnection(), sql), expected);
                    if (!expected.startsWith(REFUSAL)) {
                        break;
                    }
                }
            }
        }
        postgres.executeSql("RESET ROLE");
    }

    /** A statement may have several faults, so two refusals need not have the same code. */
    private void compareOutcomes(String sql, String actual, String expected) {
        if (!actual.startsWith(REFUSAL) || !expected.startsWith(REFUSAL)) {
            assertThat(actual).as("%s%nThe outcome of %s", history, sql).isEqualTo(expected);
        }
    }

    private void controlTransaction(Session session, String sql) throws SQLException {
        recordRequest(session, sql);
        execute(session.getConnection(), sql);
    }

    private void recordRequest(Session session, String sql) {
        history.add((session.equals(first) ? "first, " : "second, ") + session.userName + ": " + sql);
    }

    private Session getOther(Session session) {
        return session.equals(first) ? second : first;
    }

    /** Returns the sorted rows of a query, the first row count of any other {@code sql}, or its error. */
    private static String readOutcome(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            if (sql.startsWith("SELECT") && !sql.contains(";")) {
                return fetchRows(connection, sql).stream().sorted().toList().toString();
            }
            statement.execute(sql);
            return "count " + Math.max(0, statement.getUpdateCount());
        } catch (SQLException e) {
            String state = String.valueOf(e.getSQLState());
            // The classes are those of cardinality, data, dependent objects, and names or privileges, but not syntax.
            String kind =
                    state.equals("40001") ? CONFLICT : state.matches("(21|22|2B|42(?!601)).*") ? REFUSAL : "failure";
            return kind + " " + state + " " + e.getMessage();
        }
    }

    private static Connection connectUser(String userName) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://" + URI.create(cluster.getUrl()).getAuthority() + "/zaffre",
                userName,
                getToken(userName));
    }

    private static String getToken(String userName) {
        return "the-secret-token-of-" + userName;
    }
}
