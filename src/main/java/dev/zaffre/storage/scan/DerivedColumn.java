package dev.zaffre.storage.scan;

import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.OperatorContext;
import java.util.function.Function;

/**
 * A column of a scan that is computed from another, and may then be stored and cached. A scan's derived columns follow its stored ones.
 *
 * @param inputIndex an earlier column of the scan that belongs to the table or whose mapper has an identity
 */
public record DerivedColumn(int inputIndex, Function<OperatorContext, ColumnMapper> mapperFactory) {}
