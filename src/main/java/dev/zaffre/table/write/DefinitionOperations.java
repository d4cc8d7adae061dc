package dev.zaffre.table.write;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.RelationName;
import dev.zaffre.sql.write.AccessChange;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.transaction.AccessUpdater;
import dev.zaffre.table.transaction.CatalogState;
import dev.zaffre.table.transaction.Definitions;
import dev.zaffre.table.transaction.EntryKind;
import dev.zaffre.table.transaction.Operation;
import dev.zaffre.table.transaction.SchemaEntry;
import dev.zaffre.table.transaction.TableEntry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Creates the operations of the statements that store no file. */
final class DefinitionOperations {
    private DefinitionOperations() {}

    /** {@code planned} is the state in which {@code plan} has resolved its names and checked its privileges. */
    static Operation createOperation(WritePlan plan, CatalogState planned, String userName) {
        return switch (plan) {
            case WritePlan.SchemaCreation creation ->
                (_, update) -> new Definitions(update)
                        .createSchema(creation.schemaName(), new SchemaEntry(userName, null), creation.ifNotExists());
            case WritePlan.SchemaRemoval removal ->
                (tables, update) -> {
                    for (String name : removal.schemaNames()) {
                        if (!Objects.equals(
                                planned.findEntry(EntryKind.SCHEMA, name),
                                tables.getState().findEntry(EntryKind.SCHEMA, name))) {
                            throw createConflict("Schema " + name);
                        }
                        new Definitions(update).dropSchema(name, removal.isCascade());
                    }
                };
            case WritePlan.PlainViewCreation creation -> {
                List<String> sourceKeys = creation.view().keysByName().values().stream()
                        .filter(key -> findIdentity(planned, key).isPresent())
                        .toList();
                yield requireSameRelations(
                        planned,
                        Iterables.concat(sourceKeys, creation.orReplace() ? List.of(creation.viewName()) : List.of()),
                        (_, update) -> new Definitions(update)
                                .createView(creation.viewName(), creation.view(), sourceKeys, creation.orReplace()));
            }
            case WritePlan.RelationRemoval removal ->
                requireSameRelations(planned, removal.keys(), (_, update) -> {
                    new Definitions(update).dropRelations(removal.keys(), removal.isCascade());
                    removal.absentKeys().forEach(update::fenceTable);
                });
            case WritePlan.Renaming renaming ->
                requireSameRelations(
                        planned,
                        List.of(renaming.oldKey()),
                        (tables, update) ->
                                new Definitions(update).renameRelation(tables, renaming.oldKey(), renaming.newKey()));
            case AccessChange access -> (tables, update) -> AccessUpdater.applyChange(access, tables, update);
            case WritePlan.NoChange _ -> (_, _) -> {};
            default -> throw new IllegalArgumentException(plan.getClass().getSimpleName() + " stores files");
        };
    }

    private static Operation requireSameRelations(CatalogState planned, Iterable<String> keys, Operation operation) {
        Map<String, Optional<Object>> identitiesByKey = Maps.toMap(keys, key -> findIdentity(planned, key));
        return (tables, update) -> {
            identitiesByKey.forEach((key, identity) -> {
                if (!identity.equals(findIdentity(tables.getState(), key))) {
                    throw createConflict("Table or view " + RelationName.formatKey(key));
                }
            });
            operation.applyTo(tables, update);
        };
    }

    private static Optional<Object> findIdentity(CatalogState state, String key) {
        return Optional.ofNullable(state.findEntry(EntryKind.TABLE, key))
                .<Object>map(TableEntry::id)
                .or(() -> Optional.ofNullable(state.findEntry(EntryKind.VIEW, key))
                        .map(view -> List.of(view.owner(), view.queryText())));
    }

    private static ZaffreException createConflict(String subject) {
        return new ZaffreException(
                ErrorCode.WRITE_CONFLICT, subject + " was dropped or replaced during the write, which had no effect");
    }
}
