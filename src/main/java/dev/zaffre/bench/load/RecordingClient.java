package dev.zaffre.bench.load;

import dev.zaffre.bench.history.Event;
import dev.zaffre.bench.history.Protocol;
import dev.zaffre.bench.history.QueryTrace;
import dev.zaffre.bench.load.ReadPlan.Ending;
import dev.zaffre.bench.workload.QueryGenerator;
import dev.zaffre.bench.workload.WorkloadQuery;
import dev.zaffre.client.ClientSecurity;
import dev.zaffre.client.ZaffreClient;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs queries and adds their requests to a history.
 *
 * @param protocols each query uses one of them, chosen by the hash of its text
 * @param timeout how long a client waits for a page
 */
public record RecordingClient(
        ZaffreClient client,
        List<Protocol> protocols,
        FlightTargets flightTargets,
        Duration timeout,
        Consumer<Event> history) {
    public MixRunner<QueryTrace> createMixRunner(QueryGenerator generator, MixOptions options) {
        return new MixRunner<>(
                client, generator, options, this::createRun, history::accept, MixRunner.MAX_OPEN_DASHBOARD_COUNT);
    }

    /** Reads the first page of an export, sends no request for {@code idleTime}, and then reads the other pages. */
    public void runIdleExport(String className, WorkloadQuery export, Duration idleTime) throws InterruptedException {
        ReadPlan plan = ReadPlan.ofJson(ReadPlan.SLOW_EXPORT.pageSize(), idleTime, Ending.DEADLINE);
        ClientRun<QueryTrace> run = createRun(
                Submission.of(className, export, /* isChecked= */ true),
                plan,
                Deadline.now(),
                Deadline.after(idleTime));
        run.read(client);
        history.accept(run.close());
    }

    /**
     * Runs a statement with a small result, and passes its values as text to {@code rowConsumer} unless it fails. It
     * leaves it to the caller to add the trace to the history.
     */
    public QueryTrace runStatement(
            String className, String sql, Protocol protocol, Consumer<List<List<String>>> rowConsumer)
            throws InterruptedException {
        Submission submission = Submission.ofStatement(className, sql);
        QuerySession session = createSession(submission, protocol == Protocol.CSV ? Protocol.HTTP : protocol);
        RecordedRun run = new RecordedRun(
                session, submission, ReadPlan.DASHBOARD, Deadline.now(), Deadline.after(timeout), timeout);
        run.readValues(rowConsumer);
        return run.close();
    }

    /** Returns a client that uses only one of the coordinators. The caller closes its {@link #client}. */
    public RecordingClient openFor(URI coordinatorUrl) {
        ClientSecurity security = flightTargets.security();
        List<FlightTargets.Coordinator> coordinators = flightTargets.coordinators().stream()
                .filter(coordinator -> coordinator.httpUrl().equals(coordinatorUrl))
                .toList();
        return new RecordingClient(
                new ZaffreClient(List.of(coordinatorUrl), security, /* reconnectTimeout= */ Duration.ZERO),
                protocols,
                new FlightTargets(coordinators, security),
                timeout,
                history);
    }

    private ClientRun<QueryTrace> createRun(Submission submission, ReadPlan plan, Deadline arrival, Deadline deadline) {
        Protocol protocol = protocols.get(Math.floorMod(submission.sql().hashCode(), protocols.size()));
        return new RecordedRun(createSession(submission, protocol), submission, plan, arrival, deadline, timeout);
    }

    private QuerySession createSession(Submission submission, Protocol protocol) {
        return protocol == Protocol.FLIGHT
                ? new FlightSession(client, flightTargets, submission, timeout)
                : new HttpSession(client, submission, protocol);
    }
}
