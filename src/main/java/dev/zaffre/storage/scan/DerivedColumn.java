package dev.zaffre.storage.scan;

import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.OperatorContext;
import java.util.List;
import java.util.function.Function;

/**
 * A column of a scan that is computed from others, and may then be stored and cached. A scan's derived columns follow its stored ones.
 *
 * @param inputIndexes earlier columns of the scan that belong to the table or whose mappers have an identity
 */
public record DerivedColumn(List<Integer> inputIndexes, Function<OperatorContext, ColumnMapper> mapperFactory) {}
