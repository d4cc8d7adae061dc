package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static java.util.Objects.requireNonNullElseGet;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The order that rows have in PostgreSQL without ORDER BY, as far as it does not depend on a table's files: that of the elements of a
 * set-returning function, of VALUES, and of the operands of UNION ALL. Only a consumer whose result shows the order pays for a sort.
 *
 * @param relation the rows, with added columns for {@code keys}
 */
record NaturalOrder(Relation relation, List<OrderKey> keys) {
    static NaturalOrder find(ColumnRegistry columns, Relation relation) {
        return switch (relation) {
            case Values values when values.rows().size() > 1 -> numberRows(columns, values);
            case Relation.Generated rows -> {
                ColumnReference position = requireNonNullElseGet(rows.position(), () -> columns.create(Type.BIGINT));
                yield new NaturalOrder(
                        new Relation.Generated(rows.generator(), rows.columns(), position, rows.groupIndexes()),
                        OrderKey.listAscending(List.of(position)));
            }
            case Union union -> numberInputs(columns, union);
            case Relation.Unnest unnest -> {
                NaturalOrder input = findInInput(columns, unnest);
                List<ColumnReference> added =
                        concatenate(unnest.rowKeys(), List.of(unnest.columns().getFirst()));
                yield new NaturalOrder(
                        input.relation,
                        concatenate(concatenate(unnest.inputOrder(), input.keys), OrderKey.listAscending(added)));
            }
            case Relation.Sort sort -> {
                NaturalOrder input = findInInput(columns, sort);
                yield new NaturalOrder(input.relation, concatenate(sort.order(), input.keys));
            }
            case Join join -> {
                NaturalOrder left = find(columns, join.left());
                NaturalOrder right = join.kind().emitsRightColumns()
                        ? find(columns, join.right())
                        : new NaturalOrder(join.right(), List.of());
                yield new NaturalOrder(
                        join.withInputs(left.relation, right.relation), concatenate(left.keys, right.keys));
            }
            case Relation.Filter _, Relation.Extend _, Relation.RandomColumn _, Relation.Barrier _, Relation.Window _ ->
                findInInput(columns, relation);
            default -> new NaturalOrder(relation, List.of());
        };
    }

    private static NaturalOrder findInInput(ColumnRegistry columns, Relation relation) {
        NaturalOrder input = find(columns, Relations.listInputs(relation).getFirst());
        return new NaturalOrder(Relations.mapInputs(relation, _ -> input.relation), input.keys);
    }

    private static NaturalOrder numberRows(ColumnRegistry columns, Values values) {
        List<ColumnReference> rowIndex = List.of(columns.create(Type.BIGINT));
        List<List<Literal>> rows = IntStream.range(0, values.rows().size())
                .mapToObj(index -> concatenate(values.rows().get(index), List.of(toLiteral(index))))
                .toList();
        return new NaturalOrder(
                new Values(concatenate(values.columns(), rowIndex), rows), OrderKey.listAscending(rowIndex));
    }

    /** The keys are the index of the input, and then those of the inputs. The inputs share key columns, so that the rows stay narrow. */
    private static NaturalOrder numberInputs(ColumnRegistry columns, Union union) {
        List<NaturalOrder> orders =
                union.inputs().stream().map(input -> find(columns, input)).toList();
        List<OrderKey> keys = new ArrayList<>(OrderKey.listAscending(List.of(columns.create(Type.BIGINT))));
        List<Map<OrderKey, Expression>> valuesByInput = new ArrayList<>();
        for (NaturalOrder order : orders) {
            Map<OrderKey, Expression> values = new HashMap<>(Map.of(keys.getFirst(), toLiteral(valuesByInput.size())));
            int keyIndex = 1;
            for (OrderKey key : order.keys) {
                while (keyIndex < keys.size() && !hasSameOrdering(keys.get(keyIndex), key)) {
                    keyIndex++;
                }
                if (keyIndex == keys.size()) {
                    keys.add(new OrderKey(columns.create(key.column().type()), key.descending(), key.nullsFirst()));
                }
                values.put(keys.get(keyIndex++), key.column());
            }
            valuesByInput.add(values);
        }
        List<Relation> inputs = new ArrayList<>();
        List<List<ColumnReference>> inputColumns = new ArrayList<>();
        for (int index = 0; index < orders.size(); index++) {
            Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
            for (OrderKey key : keys) {
                Type type = key.column().type();
                assignments.put(
                        columns.create(type), valuesByInput.get(index).getOrDefault(key, new Literal(type, null)));
            }
            inputs.add(new Relation.Extend(orders.get(index).relation, assignments));
            inputColumns.add(concatenate(union.inputColumns().get(index), assignments.keySet()));
        }
        List<ColumnReference> outputs =
                concatenate(union.columns(), keys.stream().map(OrderKey::column).toList());
        return new NaturalOrder(new Union(inputs, outputs, inputColumns), keys);
    }

    private static boolean hasSameOrdering(OrderKey first, OrderKey second) {
        return first.column().type().equals(second.column().type())
                && first.descending() == second.descending()
                && first.nullsFirst() == second.nullsFirst();
    }
}
