package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Type;
import dev.zaffre.execution.expression.function.Kernel;
import dev.zaffre.execution.expression.function.KernelEnvironment;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;

/** Evaluates the nested expressions of kernels with an {@link Evaluator}. */
record EvaluatorEnvironment(MemoryContext memory) implements KernelEnvironment {
    @Override
    public Literal castLiteral(Literal value, Type type) {
        return ConstantFolder.castLiteral(value, type);
    }

    @Override
    public Kernel createElementMapKernel(Call call) {
        return ElementMapKernel.create(call, memory);
    }
}
