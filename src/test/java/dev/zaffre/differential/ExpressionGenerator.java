package dev.zaffre.differential;

import java.util.List;

/** Generates expressions over the columns in scope. They never fail, and mean the same in PostgreSQL and DuckDB. */
final class ExpressionGenerator {
    /** The most digits of an INTEGER, and of an unscaled DECIMAL or a DOUBLE, that arithmetic may produce. */
    private static final int MAX_INTEGER_DIGITS = 9;

    private static final int MAX_TOTAL_DIGITS = 12;
    private static final int MAX_SCALE = 6;

    private final Choices choices;
    private final RandomTables tables;
    private final List<Term> scope;

    ExpressionGenerator(Choices choices, RandomTables tables, List<Term> scope) {
        this.choices = choices;
        this.tables = tables;
        this.scope = scope;
    }

    Term generateAny(int depth) {
        return generate(choices.pick(scope).domain(), depth);
    }

    Term generate(Domain domain, int depth) {
        if (depth == 0 || choices.hasChance(25)) {
            return generateLeaf(domain, true);
        }
        return choices.hasChance(20) ? generateConditional(domain, depth - 1) : generateCall(domain, depth - 1);
    }

    /** Returns a term that is safe for arithmetic. */
    Term generateOrdinary(Domain domain, int depth) {
        Term term = generate(domain, depth);
        return term.isExtreme() ? generateLeaf(domain, false) : term;
    }

    Term generateCondition(int depth) {
        return generateCall(Domain.BOOLEAN, depth);
    }

    String generateComparisonOperator() {
        return choices.pick("=", "=", "<>", "<", "<=", ">", ">=");
    }

    /** Returns a column if the scope has one, and otherwise a literal. */
    Term generateLeaf(Domain domain, boolean allowsExtreme) {
        List<Term> columns = scope.stream()
                .filter(column -> column.domain() == domain && (allowsExtreme || !column.isExtreme()))
                .toList();
        return columns.isEmpty() ? generateLiteral(domain, allowsExtreme) : choices.pick(columns);
    }

    private Term generateLiteral(Domain domain, boolean allowsExtreme) {
        RandomTables.PooledColumn column = choices.pick(tables.getColumns().stream()
                .filter(pooled -> pooled.term().domain() == domain
                        && (allowsExtreme || !pooled.term().isExtreme()))
                .toList());
        String literal =
                choices.hasChance(4) ? "CAST(NULL AS " + column.sqlType() + ")" : choices.pick(column.literals());
        return column.term().withSql(literal.startsWith("-") ? "(" + literal + ")" : literal);
    }

    private Term generateOperand(Domain domain, int depth) {
        return choices.hasChance(50) ? generateLiteral(domain, true) : generate(domain, depth);
    }

    private Term generateCall(Domain domain, int depth) {
        return switch (domain) {
            case BOOLEAN -> new Term("(" + generatePredicate(depth) + ")", domain);
            case INTEGER -> choices.hasChance(50) ? generateArithmetic(domain, depth) : generateInteger(depth);
            case DECIMAL -> choices.hasChance(50) ? generateArithmetic(domain, depth) : generateDecimal(depth);
            case DOUBLE -> generateArithmetic(domain, depth);
            case TEXT -> new Term(generateText(depth), domain);
            case DATE -> new Term(generateDate(depth), domain);
            case TIMESTAMP -> new Term(generateTimestamp(depth), domain);
            case REAL, BINARY -> generateLeaf(domain, true);
        };
    }

    private Term generateConditional(Domain domain, int depth) {
        Term first = generate(domain, depth);
        Term second = generateOperand(domain, depth);
        Term selector = generateAny(0);
        String sql = switch (choices.nextInt(6)) {
            case 0 -> "COALESCE(%s, %s)".formatted(first, second);
            case 1 -> "NULLIF(%s, %s)".formatted(first, second);
            case 2 -> "%s(%s, %s)".formatted(choices.pick("greatest", "least"), first, second);
            case 3 -> "CASE WHEN %s THEN %s ELSE %s END".formatted(generateCondition(depth), first, second);
            case 4 ->
                "CASE %s WHEN %s THEN %s ELSE %s END"
                        .formatted(selector, generateOperand(selector.domain(), 0), first, second);
            default ->
                "CASE WHEN %s THEN %s WHEN %s THEN %s END"
                        .formatted(generateCondition(depth), first, generateCondition(0), second);
        };
        return first.unify(second, sql);
    }

    private String generatePredicate(int depth) {
        Term left = generateAny(depth);
        Domain domain = left.domain();
        boolean isExact = domain == Domain.INTEGER || domain == Domain.DECIMAL;
        Domain otherDomain =
                isExact && choices.hasChance(25) ? choices.pick(List.of(Domain.INTEGER, Domain.DECIMAL)) : domain;
        String not = choices.pick("", "", "NOT ");
        return switch (choices.nextInt(depth == 0 ? 9 : 15)) {
            case 0 -> "%s IS %sNULL".formatted(left, not);
            case 1 ->
                "%s %sBETWEEN %s AND %s".formatted(left, not, generateOperand(domain, 0), generateOperand(domain, 0));
            case 2 ->
                "%s %sIN (%s)"
                        .formatted(
                                left,
                                not,
                                SqlText.joinList(choices.repeat(
                                        1, choices.pick(List.of(3, 30)), () -> generateLiteral(otherDomain, true))));
            case 3 -> "%s IS %sDISTINCT FROM %s".formatted(left, not, generateOperand(domain, depth));
            case 4 ->
                "%s %sLIKE '%s'"
                        .formatted(
                                generate(Domain.TEXT, depth),
                                not,
                                String.join(
                                        "",
                                        choices.repeat(
                                                1, 4, () -> choices.pick("%", "%", "%", "_", "a", "b", "é", "😀"))));
            case 5, 6, 7, 8 ->
                "%s %s %s".formatted(left, generateComparisonOperator(), generateOperand(otherDomain, depth));
            case 9 -> "NOT " + generate(Domain.BOOLEAN, depth);
            case 10 -> "%s IS %s%s".formatted(generate(Domain.BOOLEAN, depth), not, choices.pick("TRUE", "FALSE"));
            default ->
                "%s %s %s"
                        .formatted(
                                generateCondition(depth - 1),
                                choices.pick("AND", "OR", "OR"),
                                generateCondition(depth - 1));
        };
    }

    private Term generateArithmetic(Domain domain, int depth) {
        Term left = generateOrdinary(domain, depth);
        Domain rightDomain = choices.hasChance(30) ? Domain.INTEGER : domain;
        Term right = choices.hasChance(40) ? generateLiteral(rightDomain, false) : generateOrdinary(rightDomain, depth);
        String operator = choices.pick("+", "-", "*");
        String sql = "(%s %s %s)".formatted(left, operator, right);
        Term result = operator.equals("*")
                ? new Term(sql, domain, left.digitCount() + right.digitCount(), left.scale() + right.scale())
                : new Term(
                        sql,
                        domain,
                        Math.max(left.digitCount(), right.digitCount()) + 1,
                        Math.max(left.scale(), right.scale()));
        boolean fits = result.digitCount() <= MAX_INTEGER_DIGITS
                && result.scale() <= MAX_SCALE
                && result.digitCount() + result.scale() <= MAX_TOTAL_DIGITS;
        if (!fits) {
            return left.withSql(choices.pick("abs(%s)", "(- %s)").formatted(left));
        }
        return domain == Domain.DECIMAL && operator.equals("*") ? result.withPortableType() : result;
    }

    private Term generateInteger(int depth) {
        Term dividend = generateOrdinary(Domain.INTEGER, depth);
        Term decimal = generateOrdinary(Domain.DECIMAL, depth);
        Domain timeDomain = choices.pick(List.of(Domain.DATE, Domain.TIMESTAMP));
        return switch (choices.nextInt(8)) {
            case 0, 1 ->
                dividend.withSql("(%s %s NULLIF(%s, 0))"
                        .formatted(dividend, choices.pick("/", "%"), generate(Domain.INTEGER, 0)));
            case 2 -> new Term("length(%s)".formatted(generate(Domain.TEXT, depth)), Domain.INTEGER, 4, 0);
            case 3 ->
                new Term(
                        "position(%s IN %s)".formatted(generateOperand(Domain.TEXT, 0), generate(Domain.TEXT, depth)),
                        Domain.INTEGER,
                        4,
                        0);
            case 4 -> new Term("CAST(%s AS BIGINT)".formatted(decimal), Domain.INTEGER, decimal.digitCount() + 1, 0);
            case 5 ->
                new Term(
                        "(%s - %s)".formatted(generate(Domain.DATE, depth), generate(Domain.DATE, 0)),
                        Domain.INTEGER,
                        7,
                        0);
            default ->
                // Without the cast, DuckDB would divide it as an integer, and PostgreSQL as a decimal.
                new Term(
                        "CAST(EXTRACT(%s FROM %s) AS BIGINT)"
                                .formatted(
                                        choices.pick("year", "quarter", "month", "week", "day", "dow", "doy"),
                                        generate(timeDomain, depth)),
                        Domain.INTEGER,
                        5,
                        0);
        };
    }

    private Term generateDecimal(int depth) {
        Term operand = generateOrdinary(Domain.DECIMAL, depth);
        Term wide = generateLeaf(Domain.DECIMAL, true);
        int scale = choices.nextInt(4);
        String sql = switch (choices.nextInt(5)) {
            case 0 -> "round(%s, %d)".formatted(operand, scale);
            case 1 -> "%s(%s)".formatted(choices.pick("floor", "ceil", "round", "trunc"), operand);
            case 2 -> "(%s %s %s)".formatted(wide, choices.pick("+", "-"), operand);
            default -> "CAST(%s AS DECIMAL(%s,%d))".formatted(operand, choices.pick("18", "19", "24"), scale);
        };
        return sql.startsWith("(")
                ? new Term(sql, Domain.DECIMAL, Term.EXTREME, MAX_SCALE)
                : new Term(sql, Domain.DECIMAL, operand.digitCount() + 1, Math.max(scale, operand.scale()));
    }

    private String generateText(int depth) {
        Term text = generate(Domain.TEXT, depth);
        Term other = generateOperand(Domain.TEXT, 0);
        return switch (choices.nextInt(10)) {
            case 0 -> "(%s || %s)".formatted(text, other);
            case 1 -> "concat(%s, %s)".formatted(text, other);
            case 2 -> "%s(%s)".formatted(choices.pick("upper", "lower", "trim", "ltrim", "rtrim", "reverse"), text);
            case 3 ->
                choices.pick("substring(%s FROM %d FOR %d)", "substr(%s, %d, %d)")
                        .formatted(text, choices.nextLong(1, 6), choices.nextInt(9));
            case 4 -> "%s(%s, %d)".formatted(choices.pick("left", "right"), text, choices.nextLong(-3, 9));
            case 5 ->
                "replace(%s, '%s', '%s')".formatted(text, choices.pick("a", "ab", "é", " "), choices.pick("", "日"));
            case 6 -> "%s(%s, %d, 'é-')".formatted(choices.pick("lpad", "rpad"), text, choices.nextInt(9));
            case 7 -> "split_part(%s, '%s', %d)".formatted(text, choices.pick("a", " ", "日本"), choices.nextLong(1, 3));
            case 8 -> "CAST(CAST(%s AS DECIMAL(20,2)) AS VARCHAR)".formatted(generateOrdinary(Domain.DECIMAL, depth));
            default ->
                choices.pick("CAST(%s AS VARCHAR)", "(%s)::text")
                        .formatted(generateLeaf(
                                choices.pick(List.of(Domain.INTEGER, Domain.BOOLEAN, Domain.DATE, Domain.TIMESTAMP)),
                                true));
        };
    }

    private String generateDate(int depth) {
        return choices.hasChance(50)
                ? "(%s %s %d)"
                        .formatted(generateOrdinary(Domain.DATE, depth), choices.pick("+", "-"), choices.nextInt(400))
                : "CAST(%s AS DATE)".formatted(generateOrdinary(Domain.TIMESTAMP, depth));
    }

    private String generateTimestamp(int depth) {
        Term timestamp = generateOrdinary(Domain.TIMESTAMP, depth);
        return switch (choices.nextInt(4)) {
            case 0 -> "CAST(%s AS TIMESTAMP)".formatted(generateOrdinary(Domain.DATE, depth));
            case 1 ->
                "date_trunc('%s', %s)"
                        .formatted(
                                choices.pick("year", "quarter", "month", "week", "day", "hour", "minute", "second"),
                                timestamp);
            default ->
                choices.pick("(%s %s INTERVAL '%d' %s)", "(%s %s INTERVAL '%d %s')")
                        .formatted(
                                timestamp,
                                choices.pick("+", "-"),
                                choices.nextInt(40),
                                choices.pick("year", "month", "day", "hour", "minute", "second"));
        };
    }
}
