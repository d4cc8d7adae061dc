package dev.zaffre.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates one random query with a deterministic result. Rounded values occur only in the outermost select list. */
final class QueryGenerator {
    /** The digits that a count or a sum over any generated join adds. */
    private static final int AGGREGATE_DIGITS = 6;

    private static final int MAX_DEPTH = 2;

    private final Choices choices;
    private final RandomTables tables;
    private final FromGenerator fromGenerator;
    private final List<Source> commonTables = new ArrayList<>();

    /** A SELECT before its list is written, with the expressions that its ORDER BY may use. */
    private record Select(
            boolean isDistinct,
            List<Term> outputs,
            List<String> roundedOutputs,
            String clauses,
            List<Term> sortable,
            long rowCount) {}

    QueryGenerator(long seed, RandomTables tables) {
        this.choices = new Choices(seed);
        this.tables = tables;
        this.fromGenerator = new FromGenerator(choices, tables);
    }

    TestQuery generateQuery() {
        List<String> definitions = new ArrayList<>();
        while (choices.hasChance(12)) {
            Source query = generateNestedQuery(1);
            String name = "common" + commonTables.size();
            definitions.add(name + " AS " + query.sql());
            commonTables.add(new Source(name, query.columns(), query.rowCount()));
        }
        Select select = generateSelect(MAX_DEPTH);
        boolean isSetOperation = choices.hasChance(12);
        Source query = isSetOperation ? generateSetOperation(select, MAX_DEPTH) : formatSelect(select, true);
        String sql = (SqlText.createClause("WITH", ", ", definitions) + " " + query.sql()).strip();
        if (choices.hasChance(40)) {
            return new TestQuery(sql, _ -> false);
        }
        List<Integer> indexes = shuffleIndexes(query);
        if (choices.hasChance(30)) {
            List<Integer> keyIndexes = indexes.subList(0, 1 + choices.nextInt(indexes.size()));
            return new TestQuery(sql + formatOrder(List.of(), keyIndexes), keyIndexes::contains);
        }
        List<Term> hiddenKeys =
                isSetOperation || select.isDistinct() || select.sortable().isEmpty()
                        ? List.of()
                        : choices.repeat(
                                0, 2, () -> createGenerator(select.sortable()).generateAny(1));
        return new TestQuery(
                sql + formatOrder(hiddenKeys, indexes) + (choices.hasChance(60) ? generateLimit() : ""),
                indexes::contains);
    }

    private Source generateNestedQuery(int depth) {
        Select select = generateSelect(depth - 1);
        Source query = choices.hasChance(20) ? generateSetOperation(select, depth - 1) : formatSelect(select, false);
        String limit = choices.hasChance(20) ? formatOrder(List.of(), shuffleIndexes(query)) + generateLimit() : "";
        return new Source("(" + query.sql() + limit + ")", query.columns(), query.rowCount());
    }

    private Source generateSetOperation(Select first, int depth) {
        Source result = formatSelect(first, false);
        do {
            List<Object> filters = new ArrayList<>();
            Source from = generateFilteredFrom(Math.max(0, depth - 1), filters);
            List<Term> outputs = result.columns().stream()
                    .map(column -> createGenerator(from.columns()).generate(column.domain(), 1))
                    .toList();
            List<Term> columns = result.columns();
            result = new Source(
                    "%s %s SELECT %s FROM %s"
                                    .formatted(
                                            result.sql(),
                                            choices.pick("UNION", "UNION ALL"),
                                            SqlText.joinList(outputs),
                                            from.sql())
                            + SqlText.createClause("WHERE", " AND ", filters),
                    IntStream.range(0, columns.size())
                            .mapToObj(index -> columns.get(index).unify(outputs.get(index), "c" + index))
                            .toList(),
                    result.rowCount() + from.rowCount());
        } while (choices.hasChance(25));
        return result;
    }

    private Select generateSelect(int depth) {
        List<Object> filters = new ArrayList<>();
        Source from = generateFilteredFrom(depth, filters);
        String clauses = " FROM " + from.sql() + SqlText.createClause("WHERE", " AND ", filters);
        if (choices.hasChance(40)) {
            return generateAggregation(from, clauses);
        }
        ExpressionGenerator generator = createGenerator(from.columns());
        List<Term> outputs = new ArrayList<>(choices.repeat(
                1,
                5,
                () -> depth > 0 && choices.hasChance(6)
                        ? generateSubquery(from.columns())
                        : generator.generateAny(choices.nextInt(4))));
        boolean isDistinct = choices.hasChance(15);
        List<String> roundedOutputs =
                !isDistinct && choices.hasChance(15) ? List.of(generateQuotient(generator, outputs)) : List.of();
        return new Select(isDistinct, outputs, roundedOutputs, clauses, from.columns(), from.rowCount());
    }

    private Source generateFilteredFrom(int depth, List<Object> filters) {
        Source from = fromGenerator.generateFrom(() -> generateSource(depth), filters);
        while (choices.hasChance(40)) {
            filters.add(
                    depth > 0 && choices.hasChance(30)
                            ? generateSubqueryCondition(from.columns())
                            : createGenerator(from.columns()).generateCondition(choices.nextInt(3)));
        }
        return from;
    }

    private Source generateSource(int depth) {
        if (!commonTables.isEmpty() && choices.hasChance(50)) {
            return choices.pick(commonTables);
        }
        return depth > 0 && choices.hasChance(15) ? generateNestedQuery(depth) : fromGenerator.generateTable(20);
    }

    private Select generateAggregation(Source from, String clauses) {
        ExpressionGenerator generator = createGenerator(from.columns());
        List<Term> keys = choices.repeat(0, 3, () -> generator.generateAny(choices.hasChance(30) ? 1 : 0));
        List<Term> aggregates = choices.repeat(keys.isEmpty() ? 1 : 0, 4, () -> generateAggregate(generator));
        List<Term> grouped = Stream.concat(keys.stream(), aggregates.stream()).toList();
        List<Term> outputs = new ArrayList<>(grouped);
        // PostgreSQL does not always recognize a grouped expression inside another one, so only columns are reused.
        List<Term> reusable = Stream.concat(keys.stream().filter(from.columns()::contains), aggregates.stream())
                .toList();
        List<String> groupItems = IntStream.range(0, keys.size())
                .mapToObj(index -> choices.pick(
                        "" + (index + 1),
                        keys.get(index).hasColumn() ? keys.get(index).sql() : "" + (index + 1)))
                .toList();
        String having = "";
        if (!reusable.isEmpty()) {
            outputs.addAll(choices.repeat(0, 1, () -> createGenerator(reusable).generateAny(1)));
            having = choices.hasChance(25)
                    ? " HAVING " + createGenerator(reusable).generateCondition(1)
                    : "";
        }
        List<String> averages = choices.repeat(
                0,
                1,
                () -> "avg(%s%s)"
                        .formatted(
                                choices.pick("", "", "DISTINCT "),
                                generator.generateOrdinary(
                                        choices.pick(List.of(Domain.INTEGER, Domain.DECIMAL, Domain.DOUBLE)), 1)));
        return new Select(
                false,
                outputs,
                averages,
                clauses + SqlText.createClause("GROUP BY", ", ", groupItems) + having,
                reusable,
                keys.isEmpty() ? 1 : from.rowCount());
    }

    private Term generateAggregate(ExpressionGenerator generator) {
        String distinct = choices.pick("", "", "", "DISTINCT ");
        Term argument = generator.generateAny(choices.nextInt(3));
        boolean isSummable = switch (argument.domain()) {
            case INTEGER, DECIMAL -> true;
            case DOUBLE -> argument.digitCount() + argument.scale() + AGGREGATE_DIGITS < 15;
            default -> false;
        };
        if (isSummable && choices.hasChance(65)) {
            String sum = "sum(%s%s)".formatted(distinct, argument);
            return new Term(sum, argument.domain(), argument.digitCount() + AGGREGATE_DIGITS, argument.scale())
                    .withPortableType();
        }
        return choices.hasChance(50)
                ? argument.withSql("%s(%s%s)".formatted(choices.pick("min", "max"), distinct, argument))
                : new Term(
                        "count(%s)".formatted(choices.pick("*", distinct + argument)),
                        Domain.INTEGER,
                        AGGREGATE_DIGITS,
                        0);
    }

    /** Adds the operands to {@code outputs}, so that rows that tie in ORDER BY have the same quotient. */
    private String generateQuotient(ExpressionGenerator generator, List<Term> outputs) {
        Domain domain = choices.pick(List.of(Domain.DECIMAL, Domain.DOUBLE));
        Term dividend = generator.generateOrdinary(domain, 1);
        Term divisor = generator.generateOrdinary(choices.pick(List.of(domain, Domain.INTEGER)), 0);
        outputs.addAll(List.of(dividend, divisor));
        return "%s / NULLIF(%s, 0)".formatted(dividend, divisor);
    }

    private String generateSubqueryCondition(List<Term> outerColumns) {
        Term subquery = generateSubquery(outerColumns);
        ExpressionGenerator outer = createGenerator(outerColumns);
        String condition = subquery.domain() == Domain.BOOLEAN
                ? subquery.sql()
                : "%s %s %s"
                        .formatted(outer.generate(subquery.domain(), 0), outer.generateComparisonOperator(), subquery);
        return choices.hasChance(20) ? "(%s OR %s)".formatted(condition, outer.generateCondition(0)) : condition;
    }

    /** Returns an EXISTS, an IN or a scalar subquery, which may be correlated. */
    private Term generateSubquery(List<Term> outerColumns) {
        Source from = fromGenerator.generateTable(0).withAlias(fromGenerator.createAlias());
        ExpressionGenerator inner = createGenerator(from.columns());
        int form = choices.nextInt(3);
        List<Object> filters = new ArrayList<>(choices.repeat(0, 1, () -> inner.generateCondition(1)));
        if (choices.hasChance(form == 0 ? 85 : 40)) {
            filters.add(fromGenerator.generateKeyEquality(outerColumns, from.columns()));
            if (choices.hasChance(25)) {
                Term column = inner.generateAny(0);
                filters.add("%s %s %s"
                        .formatted(
                                column,
                                inner.generateComparisonOperator(),
                                createGenerator(outerColumns).generate(column.domain(), 0)));
            }
        }
        String clauses = " FROM " + from.sql() + SqlText.createClause("WHERE", " AND ", filters);
        String not = choices.pick("", "NOT ");
        if (form == 0) {
            return new Term("(%sEXISTS (SELECT %s%s))".formatted(not, choices.pick("1", "*"), clauses), Domain.BOOLEAN);
        } else if (form == 1) {
            Term value = createGenerator(outerColumns).generateAny(choices.nextInt(2));
            return new Term(
                    "(%s %sIN (SELECT %s%s))"
                            .formatted(value, not, inner.generate(value.domain(), choices.nextInt(2)), clauses),
                    Domain.BOOLEAN);
        }
        Term aggregate = generateAggregate(inner);
        return aggregate.withSql("(SELECT " + aggregate + clauses + ")");
    }

    private static Source formatSelect(Select select, boolean isOutermost) {
        List<String> items = new ArrayList<>();
        List<Term> columns = new ArrayList<>();
        for (Term output : select.outputs()) {
            columns.add(output.withSql("c" + columns.size()));
            items.add(output + " AS " + columns.getLast());
        }
        items.addAll(isOutermost ? select.roundedOutputs() : List.of());
        String sql =
                (select.isDistinct() ? "SELECT DISTINCT " : "SELECT ") + SqlText.joinList(items) + select.clauses();
        return new Source(sql, columns, select.rowCount());
    }

    private String formatOrder(List<Term> hiddenKeys, List<Integer> columnIndexes) {
        List<String> keys = Stream.concat(
                        hiddenKeys.stream().filter(Term::hasColumn).map(Term::sql),
                        columnIndexes.stream().map(index -> choices.pick("c" + index, "" + (index + 1))))
                .map(key -> key
                        + choices.pick("", " ASC", " DESC", " DESC")
                        + choices.pick("", "", " NULLS FIRST", " NULLS LAST"))
                .toList();
        return SqlText.createClause("ORDER BY", ", ", keys);
    }

    private String generateLimit() {
        String offset = " OFFSET " + choices.pick("0", "1", "5", "70");
        return choices.hasChance(8)
                ? offset
                : " LIMIT " + choices.pick("0", "1", "3", "10", "10", "100", "5000") + choices.pick("", "", offset);
    }

    private List<Integer> shuffleIndexes(Source query) {
        return choices.shuffle(
                IntStream.range(0, query.columns().size()).boxed().toList());
    }

    private ExpressionGenerator createGenerator(List<Term> scope) {
        return new ExpressionGenerator(choices, tables, scope);
    }
}
