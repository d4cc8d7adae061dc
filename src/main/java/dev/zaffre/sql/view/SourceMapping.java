package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Relations.concatenate;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.ViewDefinition.Source;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The operands of a query block that stand for the sources of a view, and the view's expressions in the columns of the query.
 *
 * @param operands that of each source; absent for an outer join that the query lacks, and that repeats no row
 * @param inputs the column of the query at each position of the definition
 */
record SourceMapping(MaterializedView view, List<Optional<QueryBlock.Operand>> operands, List<ColumnReference> inputs) {
    /** Bounds the search where a query and a view join one table many times. It keeps the mappings with the most matched conditions. */
    private static final int MAX_MAPPING_COUNT = 64;

    /** Returns the ways to give each source of {@code view} its own scan of the same table in {@code block}. */
    static List<SourceMapping> listMappings(
            MaterializedView view, QueryBlock block, QueryBlock.Operand fact, ColumnRegistry columns) {
        List<SourceMapping> mappings = List.of(new SourceMapping(view, List.of(), List.of()));
        for (Source source : view.definition().sources()) {
            List<SourceMapping> extended = new ArrayList<>();
            for (SourceMapping mapping : mappings) {
                for (QueryBlock.Operand operand : mapping.operands.isEmpty() ? List.of(fact) : block.operands()) {
                    Optional.ofNullable(mapping.findColumns(source, operand))
                            .ifPresent(found -> extended.add(mapping.add(Optional.of(operand), found)));
                }
                if (source.isOuter()) {
                    extended.add(mapping.add(
                            Optional.empty(),
                            source.columns().stream()
                                    .map(column -> columns.create(column.type()))
                                    .toList()));
                }
            }
            if (extended.size() > MAX_MAPPING_COUNT) {
                IdentityHashMap<SourceMapping, Long> counts = new IdentityHashMap<>();
                extended.forEach(mapping -> counts.put(mapping, mapping.countMatchedConditions(block)));
                extended.sort(Comparator.comparing(counts::get, Comparator.reverseOrder()));
            }
            mappings = extended.subList(0, Math.min(extended.size(), MAX_MAPPING_COUNT));
        }
        return mappings;
    }

    ViewDefinition getDefinition() {
        return view.definition();
    }

    Expression instantiate(Expression value) {
        return ViewRelations.instantiate(value, inputs);
    }

    List<Expression> instantiateAll(List<Expression> values) {
        return ViewRelations.instantiateAll(values, inputs);
    }

    /** Returns whether the view stands for {@code operand}. */
    boolean contains(QueryBlock.Operand operand) {
        return operands.contains(Optional.of(operand));
    }

    /** Returns the ids of all columns of the operands. */
    BitSet findCoveredIds() {
        BitSet ids = new BitSet();
        operands.stream().flatMap(Optional::stream).forEach(operand -> ids.or(Relations.findOutputs(operand.rows())));
        return ids;
    }

    /** Returns a scan of the source at {@code sourceIndex} with the columns of the query. */
    Scan getScan(int sourceIndex) {
        return operands.get(sourceIndex).map(QueryBlock.Operand::findScan).orElseGet(() -> {
            List<Source> sources = getDefinition().sources();
            int position = sources.subList(0, sourceIndex).stream()
                    .mapToInt(source -> source.columns().size())
                    .sum();
            TableSchema table = view.tables().get(sourceIndex);
            Map<ColumnReference, TableColumn> scanColumns = new LinkedHashMap<>();
            for (Column column : sources.get(sourceIndex).columns()) {
                scanColumns.put(inputs.get(position++), ViewRelations.getColumn(table, column));
            }
            return new Scan(table, scanColumns, List.of());
        });
    }

    /** Returns how many conditions of the view on the sources so far the query implies. */
    private long countMatchedConditions(QueryBlock block) {
        List<Expression> conditions = new ArrayList<>(getDefinition().filters());
        getDefinition().sources().forEach(source -> conditions.addAll(source.conditions()));
        List<Expression> conjuncts = new ArrayList<>(block.conjuncts());
        block.operands().forEach(operand -> conjuncts.addAll(operand.conditions()));
        EqualColumns equalColumns = new EqualColumns(conjuncts);
        List<Expression> premises = equalColumns.normalizeAll(conjuncts);
        return conditions.stream()
                .filter(condition -> Expressions.findColumns(condition).length() <= inputs.size()
                        && Implications.isImplied(equalColumns.normalize(instantiate(condition)), premises))
                .count();
    }

    private SourceMapping add(Optional<QueryBlock.Operand> operand, List<ColumnReference> columns) {
        return new SourceMapping(view, concatenate(operands, List.of(operand)), concatenate(inputs, columns));
    }

    /** Returns the columns of {@code operand} that the next {@code source} reads; absent if it cannot stand for that source. */
    private @Nullable List<ColumnReference> findColumns(Source source, QueryBlock.Operand operand) {
        Scan scan = operand.findScan();
        TableSchema table = view.tables().get(operands.size());
        if (scan == null
                || !scan.table().name().equals(table.name())
                || !scan.table().version().equals(table.version())
                || (operand.kind() == JoinKind.LEFT && !source.isOuter())
                || contains(operand)) {
            return null;
        }
        List<ColumnReference> found = source.columns().stream()
                .flatMap(column -> scan.columns().entrySet().stream()
                        .filter(entry -> ViewRelations.isSameColumn(entry.getValue(), column))
                        .map(Map.Entry::getKey)
                        .limit(1))
                .toList();
        return found.size() == source.columns().size() ? found : null;
    }
}
