package dev.zaffre.execution.expression;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.function.ComparisonKernel;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.util.List;

/** Translates an expression into a tree of evaluators. */
final class EvaluatorFactory {
    private final MemoryContext memory;

    EvaluatorFactory(MemoryContext memory) {
        this.memory = memory;
    }

    Evaluator createEvaluator(Expression expression) {
        return switch (expression) {
            case ColumnReference column -> batch -> batch.getColumn(column.index());
            case Literal literal -> new ConstantEvaluator(literal, memory);
            case Call call -> createCall(call);
        };
    }

    SubsetEvaluator createSubsetEvaluator(Expression expression) {
        return new SubsetEvaluator(new RowSubset(List.of(expression), memory), createEvaluator(expression));
    }

    private Evaluator createCall(Call call) {
        List<Expression> arguments = call.arguments();
        ScratchVector scratch = new ScratchVector(call.type(), memory);
        LongRange range = LongRange.fromComparison(call);
        if (range != null) {
            return new KernelEvaluator(range, List.of(createEvaluator(range.operand())), scratch);
        }
        List<Evaluator> operands = arguments.stream().map(this::createEvaluator).toList();
        Type firstType = arguments.getFirst().type();
        Type lastType = arguments.getLast().type();
        return switch (call.function()) {
            case AND, OR ->
                new LogicEvaluator(
                        call.function(),
                        arguments.stream().map(this::createSubsetEvaluator).toList(),
                        memory);
            case NOT -> new KernelEvaluator(new LongRange(arguments.getFirst(), 0, 0, false), operands, scratch);
            case IS_NULL, IS_NOT_NULL ->
                new NullTestEvaluator(operands.getFirst(), call.function() == ScalarFunction.IS_NOT_NULL, scratch);
            case IS_NOT_DISTINCT_FROM ->
                new NotDistinctEvaluator(
                        operands.getFirst(),
                        operands.getLast(),
                        new ComparisonKernel(ScalarFunction.EQUAL, firstType, lastType),
                        scratch);
            case EQUAL, NOT_EQUAL, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
                new KernelEvaluator(new ComparisonKernel(call.function(), firstType, lastType), operands, scratch);
            default ->
                throw new ZaffreException(ErrorCode.UNSUPPORTED, "Function " + call.function() + " is not supported");
        };
    }
}
