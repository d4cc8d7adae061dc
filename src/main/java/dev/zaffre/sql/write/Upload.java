package dev.zaffre.sql.write;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.binder.Names;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** COPY FROM a URL, or from STDIN, for which the session has stored the client's data in a Parquet file. */
public final class Upload implements WritePlan {
    /** The last column of the file, unless the client has sent Parquet. It counts from 1. */
    public static final String ROW_NUMBER_NAME = "row_number";

    private final TargetColumns targets;
    private final @Nullable UrlOptions url;
    private final boolean matchesByName;
    private final Session session;
    private final Map<Column, Integer> maxLengths;

    Upload(WriteStatement.CopyFrom copy, TableResolver resolver, SqlStatement statement) {
        TableSchema table = TargetColumns.resolveTable(resolver, copy.table());
        url = copy.url() == null ? null : UrlOptions.parseOptions(copy.url(), copy.options(), /* isInput= */ true);
        if (url == null && statement.transaction() == null) {
            throw new ZaffreException(ErrorCode.UNSUPPORTED, "COPY FROM STDIN needs a PostgreSQL session");
        }
        targets = TargetColumns.select(
                table, copy.columnNames(), Integer.MAX_VALUE, copy.table().position());
        matchesByName = url != null
                ? url.isParquet()
                : copy.options().stream()
                        .anyMatch(option ->
                                option.name().equals("format") && option.value().equalsIgnoreCase("parquet"));
        session = statement.session();
        maxLengths = targets.readMaxLengths(resolver.catalog());
    }

    public String getTableName() {
        return targets.table().name();
    }

    /** Returns null for STDIN. */
    public @Nullable UrlOptions getUrl() {
        return url;
    }

    public List<Column> getColumns() {
        return targets.columns();
    }

    public ZoneId getZone() {
        return session.zone();
    }

    @Override
    public boolean isRepeatable() {
        return false;
    }

    public boolean hasRowNumbers() {
        return url == null && !matchesByName;
    }

    /** Returns all columns of {@code file}, for {@link #createRows}. It omits those of an unsupported type, and refuses one that is a target. */
    public InternalQuery selectRows(TableSchema file) {
        for (TableSchema.TableColumn column : file.columns()) {
            if (column.type() == null
                    && !Names.selectBestMatches(getColumns(), Column::name, column.name())
                            .isEmpty()) {
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE,
                        "Column '" + column.name() + "' has an unsupported type in the Parquet file; write it as text");
            }
        }
        return columns -> InternalQuery.Rows.scanTable(file, /* hasRowId= */ false, columns);
    }

    /** Returns the query of {@code file} whose one row has, for each column, the number of the first row with an invalid value. */
    public InternalQuery findInvalidRows(TableSchema file) {
        return columns -> {
            InternalQuery.Rows rows = selectRows(file).createRows(columns);
            Map<ColumnReference, Expression> rowNumbers = new LinkedHashMap<>();
            Map<ColumnReference, Relation.Aggregation> minimums = new LinkedHashMap<>();
            for (Column column : getColumns()) {
                Expression value = rows.outputs().get(minimums.size());
                Expression converted =
                        new FunctionBinder(session).bindTryCast(value, TargetColumns.toTypeName(column.type()));
                Expression rowNumber = Scalars.createCase(
                        Scalars.and(List.of(
                                Scalars.createPredicate(ScalarFunction.IS_NOT_NULL, value),
                                Scalars.createPredicate(ScalarFunction.IS_NULL, converted))),
                        rows.outputs().getLast());
                minimums.put(
                        columns.create(rowNumber.type()),
                        new Relation.Aggregation(AggregateCall.Function.MIN, columns.assign(rowNumber, rowNumbers)));
            }
            return new InternalQuery.Rows(
                    new Relation.Aggregate(Relations.extend(rows.relation(), rowNumbers), List.of(), minimums),
                    List.copyOf(minimums.keySet()));
        };
    }

    /** {@code query} returns all columns of the file. Text converts to any type, and any other value as in INSERT. */
    public NewRows createRows(QueryPlan query) {
        if (!matchesByName) {
            return targets.createRows(query, session, maxLengths);
        }
        List<Column> columns = new ArrayList<>();
        for (Column source : query.columns()) {
            List<Column> matches = Names.selectBestMatches(targets.columns(), Column::name, source.name());
            if (matches.size() != 1 || columns.contains(matches.getFirst())) {
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE,
                        "The Parquet file has the column %s, expected one of %s"
                                .formatted(source.name(), Lists.transform(targets.columns(), Column::name)));
            }
            columns.addAll(matches);
            try {
                Types.requireAssignable(
                        new Expression.Literal(source.type(), null),
                        matches.getFirst().type());
            } catch (ZaffreException e) {
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE, "Column '" + source.name() + "': " + e.getMessage(), e);
            }
        }
        return new TargetColumns(targets.table(), columns).createRows(query, session, maxLengths);
    }
}
