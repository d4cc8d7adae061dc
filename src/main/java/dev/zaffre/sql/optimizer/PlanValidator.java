package dev.zaffre.sql.optimizer;

import static com.google.common.base.Preconditions.checkState;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relations;
import java.util.BitSet;
import java.util.List;

/** Checks the invariants of a logical plan after a rewrite, so that a broken plan names the rule that broke it. */
final class PlanValidator {
    private final String ruleName;

    /** The columns that a node reads although its inputs do not offer them. A correlated subquery has some. */
    private final BitSet unresolvedIds = new BitSet();

    private PlanValidator(String ruleName) {
        this.ruleName = ruleName;
    }

    /** Throws an IllegalStateException unless {@code rewritten} is well-formed, and can stand in for {@code original}. */
    static void validateRewrite(String ruleName, Relation original, Relation rewritten) {
        BitSet lostIds = Relations.subtract(Relations.findOutputs(original), Relations.findOutputs(rewritten));
        checkState(lostIds.isEmpty(), "The plan of rule %s lacks the output columns %s", ruleName, lostIds);
        BitSet unresolvedIds = new PlanValidator(ruleName).validate(rewritten);
        if (!unresolvedIds.isEmpty()) {
            unresolvedIds.andNot(new PlanValidator(ruleName).validate(original));
        }
        checkState(
                unresolvedIds.isEmpty(),
                "The plan of rule %s reads the columns %s, which no input offers",
                ruleName,
                unresolvedIds);
    }

    private BitSet validate(Relation node) {
        List<Relation> inputs = Relations.listInputs(node);
        BitSet readIds = Relations.findIds(Relations.listExpressions(node));
        (node instanceof Scan ? List.of(node) : inputs).forEach(input -> readIds.andNot(Relations.findOutputs(input)));
        unresolvedIds.or(readIds);
        switch (node) {
            case Scan scan -> validatePredicates(scan.filters());
            case Filter filter -> validatePredicates(filter.conjuncts());
            case Join join -> validateJoin(join);
            case Union union -> validateUnion(union);
            default -> {}
        }
        for (Relation input : inputs) {
            validate(input);
        }
        return unresolvedIds;
    }

    private void validatePredicates(List<Expression> predicates) {
        for (Expression predicate : predicates) {
            checkState(
                    predicate.type().equals(Type.BOOLEAN),
                    "The plan of rule %s has a condition of type %s, expected BOOLEAN",
                    ruleName,
                    predicate.type());
        }
    }

    private void validateJoin(Join join) {
        validatePredicates(join.conditions());
        checkState(
                (join.mark() != null) == (join.kind() == JoinKind.MARK || join.kind() == JoinKind.NULL_AWARE_MARK),
                "The plan of rule %s has a %s join with mark=%s",
                ruleName,
                join.kind(),
                join.mark());
    }

    private void validateUnion(Union union) {
        checkState(
                union.inputColumns().size() == union.inputs().size()
                        && union.inputColumns().stream()
                                .allMatch(sources ->
                                        sources.size() == union.columns().size()),
                "The plan of rule %s has a union of %s inputs with columns=%s and inputColumns=%s",
                ruleName,
                union.inputs().size(),
                union.columns(),
                union.inputColumns());
    }
}
