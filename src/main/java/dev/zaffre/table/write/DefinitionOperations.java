package dev.zaffre.table.write;

import com.google.common.collect.Iterables;
import dev.zaffre.sql.write.AccessChange;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.Definitions;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.SchemaEntry;
import dev.zaffre.table.transaction.AccessUpdater;
import dev.zaffre.table.transaction.Operation;
import dev.zaffre.table.transaction.RelationIdentities;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Creates the operations of the statements that store no file. */
public final class DefinitionOperations {
    private DefinitionOperations() {}

    /** {@code planned} is the state in which {@code plan} has resolved its names and checked its privileges. */
    public static Operation createOperation(WritePlan plan, CatalogState planned, String userName) {
        long newId = ThreadLocalRandom.current().nextLong();
        return switch (plan) {
            case WritePlan.SchemaCreation creation ->
                (_, update) -> new Definitions(update)
                        .createSchema(
                                creation.schemaName(), new SchemaEntry(userName, null, newId), creation.ifNotExists());
            case WritePlan.SchemaRemoval removal ->
                (_, update) -> {
                    for (String name : removal.schemaNames()) {
                        update.requireUnchanged(EntryKind.SCHEMA, name);
                        new Definitions(update).dropSchema(name, removal.isCascade());
                    }
                };
            case WritePlan.PlainViewCreation creation -> {
                List<String> sourceKeys = creation.view().keysByName().values().stream()
                        .filter(key -> Definitions.findRelationKey(planned, key).isPresent())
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
            case AccessChange access -> AccessUpdater.createOperation(access, newId);
            case WritePlan.NoChange _ -> Operation.NONE;
            default -> throw new IllegalArgumentException(plan.getClass().getSimpleName() + " stores files");
        };
    }

    private static Operation requireSameRelations(CatalogState planned, Iterable<String> keys, Operation operation) {
        RelationIdentities identities = RelationIdentities.read(planned, keys);
        return (tables, update) -> {
            identities.requireSame(tables.getState(), update);
            operation.applyTo(tables, update);
        };
    }
}
