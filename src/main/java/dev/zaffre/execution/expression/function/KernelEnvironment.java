package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Type;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;

/** What a kernel gets from its evaluator: memory, and the evaluation of expressions on the elements of arrays. */
public interface KernelEnvironment {
    MemoryContext memory();

    Literal castLiteral(Literal value, Type type);

    Kernel createElementMapKernel(Call call);
}
