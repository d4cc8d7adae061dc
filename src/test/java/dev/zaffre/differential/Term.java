package dev.zaffre.differential;

/**
 * A generated expression whose value both engines compute identically.
 *
 * @param digitCount a bound on the digits before the decimal point, which keeps arithmetic from overflowing in either
 *     engine; {@link #EXTREME} if the value may be at the limits of its type
 * @param scale the digits after the decimal point
 */
record Term(String sql, Domain domain, int digitCount, int scale) {
    static final int EXTREME = 100;

    Term(String sql, Domain domain) {
        this(sql, domain, 0, 0);
    }

    boolean isExtreme() {
        return digitCount >= EXTREME;
    }

    /** Returns whether the term is not a constant. Every column is qualified by an alias such as t3. */
    boolean hasColumn() {
        return sql.matches(".*\\bt\\d+\\..*");
    }

    Term withSql(String newSql) {
        return new Term(newSql, domain, digitCount, scale);
    }

    /**
     * Returns this number, cast to a type that both engines treat alike in further operations. The types of sums differ,
     * and DuckDB drops decimal places when it unifies a DECIMAL of 38 digits with one of a larger scale.
     */
    Term withPortableType() {
        if (domain == Domain.DOUBLE) {
            return this;
        } else if (isExtreme()) {
            return new Term("CAST(" + sql + " AS DECIMAL(38,6))", Domain.DECIMAL, EXTREME, 6);
        }
        return withSql(
                "CAST(%s AS %s)".formatted(sql, domain == Domain.INTEGER ? "BIGINT" : "DECIMAL(24," + scale + ")"));
    }

    /** Returns a term that has the value of this term or of {@code other}. */
    Term unify(Term other, String newSql) {
        return new Term(newSql, domain, Math.max(digitCount, other.digitCount), Math.max(scale, other.scale));
    }

    @Override
    public String toString() {
        return sql;
    }
}
