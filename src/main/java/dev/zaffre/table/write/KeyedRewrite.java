package dev.zaffre.table.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.MatchingFiles;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.PartSubset;
import dev.zaffre.table.metadata.TableVersion;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Changes the rows whose {@code keyNames} equal the leading columns of one of the {@code matches}. Each file that may have one of their keys is joined with them
 * by itself, so the files without a match stay as they are, and the others keep their position in the layout. Its methods block.
 */
record KeyedRewrite(
        List<String> keyNames,
        TableIdentity table,
        ScratchTable matches,
        StatementContext context,
        WriteServices services) {
    /** Returns the replacement of each file that has a matching row. */
    List<FileRewrites.Rewrite> removeRows() {
        if (matches.getSchema().rowCount() == 0) {
            return List.of();
        }
        MatchingFiles candidates = MatchingFiles.find(getVersion().getManifest(), createBoundsScan());
        List<Manifest.Entry> files =
                ImmutableList.copyOf(Iterables.concat(candidates.whollyMatching(), candidates.undecided()));
        return context.getJob().runUnits(files, file -> file.workerIds().getFirst(), this::rewriteFile).stream()
                .filter(rewrite -> !rewrite.isUnchanged())
                .toList();
    }

    /** Stores the new version of each matching row of {@code files}. The values of {@code assignedNames} follow the distinct keys. */
    Manifest writeUpdatedRows(List<Manifest.Entry> files, List<String> assignedNames) {
        String items = table.columns().stream()
                .map(column -> {
                    int index = assignedNames.indexOf(column.name());
                    return index < 0
                            ? "t." + quoteName(column.name())
                            : "m."
                                    + quoteName(getMatchColumn(keyNames.size() + index)
                                            .name());
                })
                .collect(joining(", "));
        return runQuery(
                files,
                "SELECT " + items + " FROM target t JOIN matches m ON " + formatCondition(),
                query -> new QueryWriter(context.getJob(), services)
                        .writeRows(createTarget(), table.columns(), WritePlan.NewRows.of(query)));
    }

    private FileRewrites.Rewrite rewriteFile(Manifest.Entry file) {
        List<Manifest.Entry> inputs = List.of(file);
        String hasMatch = "EXISTS (SELECT 1 FROM matches m WHERE " + formatCondition() + ")";
        long matchCount = runQuery(inputs, "SELECT count(*) FROM target t WHERE " + hasMatch, query ->
                (Long) requireNonNull(context.getJob().runPlan(query).getFirst().getFirst()));
        if (matchCount == 0 || matchCount == file.countRows()) {
            return new FileRewrites.Rewrite(inputs, matchCount == 0 ? inputs : List.of(), null);
        }
        String items =
                table.columns().stream().map(column -> quoteName(column.name())).collect(joining(", "));
        List<Manifest.Entry> outputs = runQuery(
                inputs, "SELECT " + items + " FROM target t WHERE NOT " + hasMatch, query -> writeFile(file, query));
        checkState(
                Manifest.countRows(outputs) + matchCount == file.countRows(),
                "%s rows of %s match and %s remain",
                matchCount,
                file.countRows(),
                Manifest.countRows(outputs));
        return new FileRewrites.Rewrite(inputs, InputSlice.inheritLineage(InputSlice.ofEntries(inputs), outputs), null);
    }

    private List<Manifest.Entry> writeFile(Manifest.Entry input, QueryPlan query) {
        WriteSteps steps = new WriteSteps(createTarget(), RowFilter.keepAllRows(table.columns()), 0);
        QueryPlan write = QueryWritePlanner.planWrite(
                query.moveRootToWorker(), WritePlan.NewRows.of(query).values(), steps, Long.MAX_VALUE);
        UnitRunner runner =
                new UnitRunner(context.getJob(), steps.target(), services, new ColumnEstimates(table.columns()));
        UnitRetries retries = runner.createRetries();
        return retries.runAttempts(() -> runner.storeFiles(
                runner.runPlan(write, _ -> true),
                _ -> input.distribution(),
                written -> Collections.nCopies(written.size(), input.workerIds()),
                retries));
    }

    /** In {@code sql}, {@code target} has the rows of {@code files}. */
    private <T> T runQuery(List<Manifest.Entry> files, String sql, Function<QueryPlan, T> runPlan) {
        List<PartSubset> subsets = new ArrayList<>();
        for (PartIndex part : getVersion().getIndex().getParts()) {
            BitSet indexes = new BitSet();
            files.stream()
                    .mapToInt(file -> part.findFileIndex(file.fileId()))
                    .filter(index -> index >= 0)
                    .forEach(indexes::set);
            if (!indexes.isEmpty()) {
                subsets.add(new PartSubset(part, indexes));
            }
        }
        TableVersion scope = getVersion().createScope(subsets);
        try {
            return runPlan.apply(context.planInternalQuery(
                    matches.tables(),
                    Map.of("target", scope.getManifest().schema(), "matches", matches.getSchema()),
                    sql));
        } finally {
            Reference.reachabilityFence(scope);
        }
    }

    private WriteTarget createTarget() {
        return WriteTarget.forExistingTable(
                getVersion(), matches.tables().getTables().getState().drainedWorkerIds());
    }

    private String formatCondition() {
        return IntStream.range(0, keyNames.size())
                .mapToObj(index -> formatKey(index)
                        + (mayHaveNulls(index) ? " IS NOT DISTINCT FROM " : " = ")
                        + "m." + quoteName(getMatchColumn(index).name()))
                .collect(joining(" AND "));
    }

    private String formatKey(int index) {
        String name = keyNames.get(index);
        boolean isCastToText = !table.columns()
                .contains(new Column(name, requireNonNull(getMatchColumn(index).type())));
        return "t." + quoteName(name) + (isCastToText ? "::text" : "");
    }

    /** Returns a scan whose filter is true for the rows that lie within the bounds of the matching keys. */
    private PlanNode.Scan createBoundsScan() {
        List<Column> columns = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        for (int index = 0; index < keyNames.size(); index++) {
            TableSchema.TableColumn key = getMatchColumn(index);
            Type type = requireNonNull(key.type());
            if (type.getLayout() == Layout.LONG
                    && key.minimum() != null
                    && key.maximum() != null
                    && !mayHaveNulls(index)) {
                Expression value = new Expression.ColumnReference(columns.size(), type);
                columns.add(new Column(keyNames.get(index), type));
                conjuncts.add(new Expression.Call(
                        ScalarFunction.GREATER_THAN_OR_EQUAL, List.of(value, key.minimum()), Type.BOOLEAN));
                conjuncts.add(new Expression.Call(
                        ScalarFunction.LESS_THAN_OR_EQUAL, List.of(value, key.maximum()), Type.BOOLEAN));
            }
        }
        return new PlanNode.Scan(
                table.name(),
                getVersion().getManifest().schema().version(),
                columns,
                Expressions.combineConjuncts(conjuncts),
                List.of());
    }

    private boolean mayHaveNulls(int keyIndex) {
        TableSchema.TableColumn key = getMatchColumn(keyIndex);
        Column column = new Column(key.name(), requireNonNull(key.type()));
        return matches.version().getIndex().getParts().stream()
                .anyMatch(part -> part.getStatistics(column).mayHaveNulls());
    }

    private TableSchema.TableColumn getMatchColumn(int index) {
        return matches.getSchema().columns().get(index);
    }

    private static String quoteName(String name) {
        return Identifier.quoteText(name);
    }

    private TableVersion getVersion() {
        return table.resolveIn(matches.tables().getTables());
    }
}
