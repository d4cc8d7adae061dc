package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.common.ArrayText;
import dev.zaffre.memory.Buffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** MAP_VALUE. Of equal keys, the first counts. */
final class MapValueKernel implements Kernel {
    private final Map<@Nullable String, @Nullable String> valuesByKey = new HashMap<>();

    MapValueKernel(String entries) {
        List<@Nullable String> elements = ArrayText.listElements(entries);
        for (int index = 0; index < elements.size(); index += 2) {
            valuesByKey.putIfAbsent(elements.get(index), elements.get(index + 1));
        }
    }

    @Override
    public void apply(Invocation invocation) {
        Buffer nulls = getResultNulls(invocation);
        for (int row = 0; row < invocation.rowCount(); row++) {
            String value = invocation.isNull(row) ? null : valuesByKey.get(Utf8.decode(invocation.getArgument(0), row));
            nulls.setByte(row, (byte) (value == null ? 1 : 0));
            invocation.setString(row, Objects.requireNonNullElse(value, "").getBytes(UTF_8));
        }
    }

    @Override
    public Buffer getResultNulls(Invocation invocation) {
        return invocation.scratch().prepareNulls(invocation.rowCount());
    }
}
