package dev.zaffre.sql.binder;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.binder.TrackedValue.Origin;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Repeatability;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.logical.UniqueKeys;
import dev.zaffre.sql.optimizer.Estimator;
import dev.zaffre.sql.parser.Operation;
import dev.zaffre.sql.parser.ParameterContexts;
import dev.zaffre.sql.parser.ParsedQuery;
import dev.zaffre.sql.parser.RewrittenSql;
import dev.zaffre.sql.parser.TypeName;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that the binders of one query share. */
final class BindContext {
    final ParsedQuery query;
    final RewrittenSql source;
    final ColumnRegistry columns;
    final UniqueKeys uniqueKeys;
    final Estimator estimator;
    final Repeatability repeatability;
    final WithSnapshots withSnapshots;
    final ExtractedFields extractedFields = new ExtractedFields();
    final Map<Expression, Set<Origin>> originsByColumn = new HashMap<>();
    final Map<Integer, Set<Origin>> originsByParameterIndex = new HashMap<>();
    /** The times that {@link LocalComparison} has found to be computed from the clock. */
    final Set<Expression> clockValues = new LinkedHashSet<>();

    final ClientTimes clientTimes = new ClientTimes(this);
    /** Whether a rounded quotient reaches the factor of an interval. */
    boolean hasQuotientFactor;
    /** Whether {@link LocalFields} has found a series for which the query must be bound again. */
    boolean needsLocalFields;
    /** Whether this binding reads the fields of instants in the client's zone. */
    boolean usesLocalFields;
    /** The outer value of each dynamic parameter of a subquery. */
    final Map<Integer, Expression> parameters = new HashMap<>();

    /** In a correlated subquery, a random value of the outer row, from which each call of {@code random} derives its own. */
    @Nullable
    Expression outerRowSeed;

    /** The {@link #outerRowSeed} of each query around the current subquery, outermost first. */
    final List<@Nullable Expression> enclosingSeeds = new ArrayList<>();

    /** The merged columns of USING that need a cast to the common type of their two sides. */
    final Map<Operation.MergedColumn, TypeName> mergedColumnTypes = new HashMap<>();

    /** The line numbers of those {@link #mergedColumnTypes} whose other side is an instant in all rows, in a session in UTC. */
    final Set<Integer> mergedInstantLineNumbers = new HashSet<>();

    /** The latest column of each seed. A repeated expression, such as an alias in HAVING, reads it again. */
    final Map<Long, ColumnReference> randomColumnsBySeed = new HashMap<>();

    private final Map<Integer, Long> seedsByLineNumber = new HashMap<>();
    private @Nullable LocalDateTime startTime;

    BindContext(
            ParsedQuery query,
            ColumnRegistry columns,
            UniqueKeys uniqueKeys,
            Estimator estimator,
            WithSnapshots withSnapshots) {
        this.withSnapshots = withSnapshots;
        this.source = query.source();
        this.query = query;
        this.columns = columns;
        this.uniqueKeys = uniqueKeys;
        this.estimator = estimator;
        this.repeatability = new Repeatability(columns, uniqueKeys);
    }

    /** A table's columns have no recorded origins. */
    TrackedValue trackColumn(Expression column) {
        return new TrackedValue(
                column,
                originsByColumn.getOrDefault(
                        column, Types.isTemporal(column.type()) ? Set.of(Origin.LOCAL_TIME) : Set.of()));
    }

    /** Gives the merged {@code column} the type {@code timestamptz} if only the second of its {@code sides} is an instant. */
    void recordMergedTimes(Operation.MergedColumn column, List<TrackedValue> sides) {
        if (sides.getLast().isInstant() && !sides.getFirst().isInstant()) {
            mergedColumnTypes.put(column, new TypeName("timestamptz", List.of()));
            if (!sides.getLast().isLocalTime()
                    && !source.parameters().getOffsets().usesLocalZone()) {
                mergedInstantLineNumbers.add(column.lineNumber());
            }
        }
    }

    /** A merged column may be either of its {@code sides} without a cast, so each keeps only the width of their common type. */
    void recordMergedIntegers(List<TrackedValue> sides) {
        for (TrackedValue side : sides) {
            if (side.hasOrigin() && Types.isWholeNumber(side.value().type())) {
                originsByColumn.put(side.value(), ValueOrigins.deriveOrigins("coalesce", sides, side.value()));
            }
        }
    }

    /** A client that binds a local time beside a column with the clock as its default must also read one. */
    boolean isReadAsInstant(TrackedValue value) {
        return value.isInstant()
                && !(value.isLocalTime() && source.parameters().getOffsets().usesLocalZone());
    }

    /** Returns a context in which to bind {@code replacement} instead of the query, with other types. */
    BindContext restartWith(ParsedQuery replacement) {
        withSnapshots.discardSnapshots();
        ParameterContexts.discardTimes();
        BindContext context = new BindContext(replacement, columns, uniqueKeys, estimator, withSnapshots);
        context.usesLocalFields = usesLocalFields || needsLocalFields;
        return context;
    }

    /** Returns the time in UTC, which is the same throughout the query. */
    Literal readClock() {
        if (startTime == null) {
            startTime = LocalDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MICROS);
        }
        return Literal.of(Type.TIMESTAMP, startTime);
    }

    /** Returns the seed of the call of {@code random} at {@code lineNumber}, which is the same for each copy of a WITH query. */
    long drawSeed(int lineNumber) {
        return seedsByLineNumber.computeIfAbsent(
                lineNumber, _ -> ThreadLocalRandom.current().nextLong());
    }

    /** Returns whether the query has read the clock or drawn a seed. */
    boolean isVolatile() {
        return startTime != null || !seedsByLineNumber.isEmpty();
    }

    /** Returns {@code column}, or throws UNSUPPORTED if it is a table's column without a SQL type. */
    ColumnReference requireSupported(ColumnReference column) {
        ColumnRegistry.Origin origin = columns.findOrigin(column);
        if (origin != null) {
            ColumnRegistry.describe(origin.table(), origin.column());
        }
        return column;
    }

    /** Runs {@code step}, which binds the operator or function at {@code lineNumber}, with its scale of quotients. */
    Expression bindOperation(int lineNumber, Supplier<Expression> step) {
        return locateErrors(lineNumber, Arithmetic.withQuotientScale(lineNumber, step));
    }

    /** Runs {@code step}, and adds the position of the token at {@code lineNumber} to the message of its error. */
    <T> T locateErrors(int lineNumber, Supplier<T> step) {
        try {
            return step.get();
        } catch (ZaffreException e) {
            throw source.getPosition(lineNumber).createError(e.getCode(), e.getMessage());
        }
    }
}
