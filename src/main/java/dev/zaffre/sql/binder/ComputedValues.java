package dev.zaffre.sql.binder;

import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.ColumnName;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.function.FunctionBinder;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The expressions of one query block that are already columns: group keys, aggregates and window functions. Two expressions
 * are the same if their syntax trees are equal but for positions and the spelling of names, types and synonyms.
 */
final class ComputedValues {
    private static final ClassValue<List<Method>> ACCESSORS = new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .filter(component -> component.getType() != Position.class)
                    .map(RecordComponent::getAccessor)
                    .toList();
        }
    };

    final Scope scope;
    private final IdentityHashMap<SqlExpression, Integer> idsByNode = new IdentityHashMap<>();
    private final Map<Object, Integer> idsByStructure = new HashMap<>();
    private final Map<Integer, Expression> valuesById = new HashMap<>();

    /** The select item that each reference to an output alias denotes. */
    private final IdentityHashMap<SqlExpression, SqlExpression> itemsByAlias = new IdentityHashMap<>(0);

    ComputedValues(Scope scope) {
        this.scope = scope;
    }

    void put(SqlExpression node, Expression value) {
        valuesById.put(getId(node), value);
    }

    @Nullable
    Expression find(SqlExpression node) {
        return valuesById.isEmpty() ? null : valuesById.get(getId(node));
    }

    /** Starts over for rows that have been grouped. From now on, only a column that has a value here can be read. */
    void startGrouping() {
        valuesById.clear();
        scope.setGroupKeys(field -> valuesById.get(intern(field)));
    }

    void addAlias(SqlExpression reference, SqlExpression item) {
        itemsByAlias.put(reference, item);
    }

    boolean isAlias(SqlExpression node) {
        return itemsByAlias.containsKey(node);
    }

    /** Returns the select item if {@code node} is its alias, and otherwise {@code node}. */
    SqlExpression resolveAlias(SqlExpression node) {
        return itemsByAlias.isEmpty() ? node : itemsByAlias.getOrDefault(node, node);
    }

    /** Makes {@code node} different from every other expression. */
    void separate(SqlExpression node) {
        idsByNode.put(node, intern(new Object()));
    }

    /** Returns a number that the same expressions share. */
    int getId(SqlExpression original) {
        SqlExpression node = resolveAlias(original);
        Integer id = idsByNode.get(node);
        if (id == null) {
            PlanningBudget.chargeNode(0);
            id = intern(
                    node instanceof ColumnName column && scope.findKeywordFunction(column) == null
                            ? scope.resolve(column).field()
                            : describeRecord(Syntax.expandSynonym(node), false));
            idsByNode.put(node, id);
        }
        return id;
    }

    private int intern(Object structure) {
        return idsByStructure.computeIfAbsent(structure, _ -> idsByStructure.size());
    }

    /** In a subquery, names are compared as they are written. */
    private @Nullable Object describe(@Nullable Object part, boolean isInSubquery) {
        return switch (part) {
            case SqlExpression node when !isInSubquery -> getId(node);
            case TypeReference type -> describeType(type);
            case List<?> elements ->
                elements.stream()
                        .map(element -> describe(element, isInSubquery))
                        .toList();
            case Record node -> describeRecord(node, isInSubquery || node instanceof Query);
            case null, default -> part;
        };
    }

    private List<@Nullable Object> describeRecord(Object node, boolean isInSubquery) {
        List<@Nullable Object> parts = new ArrayList<>();
        parts.add(
                node instanceof FunctionCall call && FunctionBinder.isVolatile(FunctionNames.getName(call))
                        ? call.position()
                        : node.getClass());
        for (Method accessor : ACCESSORS.get(node.getClass())) {
            try {
                parts.add(describe(accessor.invoke(node), isInSubquery));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("Cannot call " + accessor, e);
            }
        }
        return parts;
    }

    private Object describeType(TypeReference type) {
        if (type.intervalField() == null && !type.isArray() && !type.name().contains("char")) {
            try {
                return List.of(FunctionBinder.resolveType(ExpressionBinder.toTypeName(type)), type.modifiers());
            } catch (ZaffreException _) {
                // It is a type of the system catalog, or else binding the cast reports the error.
            }
        }
        return describeRecord(type, false);
    }
}
