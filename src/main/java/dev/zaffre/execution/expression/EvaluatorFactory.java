package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.expression.function.ComparisonKernel;
import dev.zaffre.execution.expression.function.Kernel;
import dev.zaffre.execution.expression.function.Kernels;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Translates an expression into a tree of evaluators.
 *
 * @param memoizes false below a {@link DictionaryMemoEvaluator}, which already evaluates each code once
 * @param application the enclosing APPLY
 */
record EvaluatorFactory(
        MemoryContext memory, boolean memoizes, @Nullable ApplyEvaluator application) {
    EvaluatorFactory(MemoryContext memory, boolean memoizes) {
        this(memory, memoizes, null);
    }

    EvaluatorFactory(MemoryContext memory) {
        this(memory, true);
    }

    Evaluator createEvaluator(Expression expression) {
        return switch (expression) {
            case ColumnReference column -> batch -> batch.getColumn(column.index());
            case Literal literal -> new ConstantEvaluator(literal, memory);
            case Untyped _ -> throw new IllegalArgumentException(expression + " has not been given a type");
            case Expression.Lambda _ -> throw new IllegalArgumentException("A lambda is only an argument of APPLY");
            case Call call -> memoizes && readsOneStringColumn(call) ? createMemo(call, null) : createCall(call);
        };
    }

    /** Like {@link #createEvaluator}, but strings with few values get a dictionary in {@code dictionaryMemory}. */
    Evaluator createOutputEvaluator(Expression expression, MemoryContext dictionaryMemory) {
        if (expression.type().getLayout() != Layout.STRING) {
            return createEvaluator(expression);
        }
        if (LabelEvaluator.canEvaluate(expression)) {
            return LabelEvaluator.create(expression, this, dictionaryMemory);
        }
        return expression instanceof Call call && readsOneStringColumn(call)
                ? createMemo(call, new ResultDictionary(memory, dictionaryMemory))
                : createEvaluator(expression);
    }

    SubsetEvaluator createSubsetEvaluator(Expression expression) {
        return new SubsetEvaluator(new RowSubset(List.of(expression), memory), createEvaluator(expression));
    }

    private static boolean readsOneStringColumn(Call call) {
        return readsOnlyStrings(call) && Expressions.findColumns(call).cardinality() == 1;
    }

    private static boolean readsOnlyStrings(Expression expression) {
        return switch (expression) {
            case ColumnReference column -> column.type().getLayout() == Layout.STRING;
            case Literal _, Untyped _, Expression.Lambda _ -> true;
            case Call call -> call.arguments().stream().allMatch(EvaluatorFactory::readsOnlyStrings);
        };
    }

    private Evaluator createMemo(Call call, @Nullable ResultDictionary resultDictionary) {
        return new DictionaryMemoEvaluator(
                Expressions.findColumns(call).nextSetBit(0), new ResultMemo(call, memory), resultDictionary);
    }

    private Evaluator createCall(Call call) {
        List<Expression> arguments = call.arguments();
        Expression first = arguments.getFirst();
        ScratchVector scratch = new ScratchVector(call.type(), memory);
        return switch (call.function()) {
            case AND, OR ->
                BitwiseLogicEvaluator.canEvaluate(call)
                        ? new BitwiseLogicEvaluator(
                                arguments.stream().map(this::createEvaluator).toList(),
                                call.function() == ScalarFunction.AND ? 1 : 0,
                                scratch)
                        : new LogicEvaluator(call.function(), createSubsetEvaluators(arguments), scratch);
            case NOT -> createRangeTest(new LongRange(first, 0, 0, false), scratch);
            case IS_NULL -> new NullTestEvaluator(createEvaluator(first), false, scratch);
            case IS_NOT_NULL -> new NullTestEvaluator(createEvaluator(first), true, scratch);
            case IS_NOT_DISTINCT_FROM ->
                new NotDistinctEvaluator(
                        createKernelArgument(first),
                        createKernelArgument(arguments.getLast()),
                        new ComparisonKernel(
                                ScalarFunction.EQUAL,
                                first.type(),
                                arguments.getLast().type()),
                        scratch);
            case IN -> createInList(call, scratch);
            case CASE ->
                BlendingCaseEvaluator.canEvaluate(call)
                        ? new BlendingCaseEvaluator(
                                arguments.stream().map(this::createEvaluator).toList(),
                                scratch,
                                new ScratchVector(Type.BOOLEAN, memory))
                        : new CaseEvaluator(createSubsetEvaluators(arguments), scratch);
            case COALESCE -> new CoalesceEvaluator(createSubsetEvaluators(arguments), scratch);
            case GREATEST, LEAST ->
                new ExtremumEvaluator(
                        call, arguments.stream().map(this::createEvaluator).toList(), memory);
            case CAST -> first.type().equals(call.type()) ? createEvaluator(first) : createKernelCall(call, scratch);
            case TRY_CAST ->
                new TryCastEvaluator(
                        createEvaluator(first),
                        new EvaluatorFactory(memory, false)
                                .createEvaluator(new Call(
                                        ScalarFunction.CAST,
                                        List.of(new ColumnReference(0, first.type())),
                                        call.type())),
                        scratch);
            case CATCH_ERROR ->
                new CatchErrorEvaluator(
                        new EvaluatorFactory(memory, false, application).createSubsetEvaluator(first), scratch);
            case RETHROW_ERROR ->
                new KernelEvaluator(CatchErrorEvaluator::rethrowError, List.of(createEvaluator(first)), scratch);
            case UNIFORM_HASH ->
                new UniformHashEvaluator(
                        arguments.stream().map(this::createEvaluator).toList(), scratch);
            case APPLY -> new ApplyEvaluator(call, this);
            case STEP_VALUE -> Objects.requireNonNull(application).createReader(call, scratch);
            case EXTRACT -> createExtraction(call, scratch);
            default -> createKernelCall(call, scratch);
        };
    }

    private List<SubsetEvaluator> createSubsetEvaluators(List<Expression> expressions) {
        return expressions.stream().map(this::createSubsetEvaluator).toList();
    }

    private Evaluator createKernelCall(Call call, ScratchVector scratch) {
        LongRange range = LongRange.fromComparison(call);
        if (range != null) {
            return createRangeTest(range, scratch);
        }
        if (call.function().isComparison()) {
            Expression left = call.arguments().getFirst();
            Expression right = call.arguments().getLast();
            if (left instanceof Call cast && NumericComparisonKernel.isExactCast(cast)) {
                return createNumericComparison(call.function(), cast, right, scratch);
            }
            if (right instanceof Call cast && NumericComparisonKernel.isExactCast(cast)) {
                return createNumericComparison(call.function().swapOperands(), cast, left, scratch);
            }
        }
        List<Evaluator> arguments =
                call.arguments().stream().map(this::createKernelArgument).toList();
        return new KernelEvaluator(Kernels.createKernel(call, new EvaluatorEnvironment(memory)), arguments, scratch);
    }

    private Evaluator createNumericComparison(
            ScalarFunction function, Call cast, Expression bound, ScratchVector scratch) {
        return new KernelEvaluator(
                new NumericComparisonKernel(function, cast, memory),
                List.of(createKernelArgument(cast.arguments().getFirst()), createEvaluator(bound)),
                scratch);
    }

    private Evaluator createExtraction(Call call, ScratchVector scratch) {
        Expression time = call.arguments().getLast();
        Evaluator finiteTime = new FiniteTimeEvaluator(createEvaluator(time), new ScratchVector(time.type(), memory));
        return new KernelEvaluator(
                Kernels.createKernel(call, new EvaluatorEnvironment(memory)),
                List.of(createEvaluator(call.arguments().getFirst()), finiteTime),
                scratch);
    }

    private Evaluator createKernelArgument(Expression argument) {
        Evaluator evaluator = createEvaluator(argument);
        return argument.type().getLayout() == Layout.INT128 && argument.type().isExactNumeric()
                ? new NarrowingEvaluator(evaluator, new ScratchVector(Type.BIGINT, memory))
                : evaluator;
    }

    private Evaluator createRangeTest(LongRange range, ScratchVector scratch) {
        return new KernelEvaluator(range, List.of(createEvaluator(range.operand())), scratch);
    }

    /** A list with NULL is the list without it OR NULL. */
    private Evaluator createInList(Call call, ScratchVector scratch) {
        Expression operand = call.arguments().getFirst();
        List<Expression> literals = call.arguments().subList(1, call.arguments().size());
        List<Object> values = literals.stream()
                .map(literal -> ((Literal) literal).getValue())
                .filter(Objects::nonNull)
                .toList();
        Kernel kernel = new InListKernel(operand.type(), values, memory);
        Evaluator membership = new KernelEvaluator(kernel, List.of(createEvaluator(operand)), scratch);
        if (values.size() == literals.size()) {
            return membership;
        }
        List<SubsetEvaluator> alternatives = List.of(
                new SubsetEvaluator(new RowSubset(List.of(operand), memory), membership),
                createSubsetEvaluator(new Literal(Type.BOOLEAN, null)));
        return new LogicEvaluator(ScalarFunction.OR, alternatives, new ScratchVector(Type.BOOLEAN, memory));
    }
}
