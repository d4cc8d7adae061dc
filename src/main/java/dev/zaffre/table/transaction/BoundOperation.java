package dev.zaffre.table.transaction;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.TableSet;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An {@code operation} whose statement resolved its names and checked its privileges in the state of {@code getPlanned}. It fails with
 * WRITE_CONFLICT unless each relation, schema and role that it reads or writes is still the same object, or still absent. So a
 * replay reaches no object that the statement has not seen, and IF NOT EXISTS keeps its decision.
 */
public record BoundOperation(Operation operation, Supplier<CatalogState> getPlanned) implements Operation {
    public BoundOperation(Operation operation, CatalogState planned) {
        this(operation, () -> planned);
    }

    @Override
    public void applyTo(TableSet tables, CatalogUpdate update) throws IOException {
        try {
            operation.applyTo(tables, update);
        } catch (ZaffreException e) {
            // A refusal that is due to another object is a conflict.
            requireSameObjects(tables.getState(), update);
            throw e;
        }
        requireSameObjects(tables.getState(), update);
    }

    @Override
    public @Nullable Operation mergeWith(Operation next) {
        Operation merged = next instanceof BoundOperation bound ? operation.mergeWith(bound.operation) : null;
        return merged == null ? null : new BoundOperation(merged, getPlanned);
    }

    @Override
    public boolean isAppend() {
        return operation.isAppend();
    }

    @Override
    public long countAppendedRows() {
        return operation.countAppendedRows();
    }

    @Override
    public long estimateHeapBytes() {
        return operation.estimateHeapBytes();
    }

    private void requireSameObjects(CatalogState latest, CatalogUpdate update) {
        CatalogState planned = getPlanned.get();
        // Tables and views share their names.
        RelationIdentities.read(planned, listNames(List.of(EntryKind.TABLE, EntryKind.VIEW), planned, latest, update))
                .requireSame(latest, update);
        requireSameEntries(EntryKind.SCHEMA, "Schema", planned, latest, update, schema -> schema);
        // The entry of a user has only its memberships.
        requireSameEntries(
                EntryKind.ROLE,
                "Role",
                planned,
                latest,
                update,
                role -> role.isUser() ? null : Optional.ofNullable(role.id()));
    }

    private static <T extends Record> void requireSameEntries(
            EntryKind<T> kind,
            String subject,
            CatalogState planned,
            CatalogState latest,
            CatalogUpdate update,
            Function<T, @Nullable Object> getIdentity) {
        for (String name : listNames(List.of(kind), planned, latest, update)) {
            if (!Optional.ofNullable(planned.findEntry(kind, name))
                    .map(getIdentity)
                    .equals(Optional.ofNullable(latest.findEntry(kind, name)).map(getIdentity))) {
                throw new ZaffreException(
                        ErrorCode.WRITE_CONFLICT,
                        subject + " " + name
                                + " was created, dropped or replaced during the write, which had no effect");
            }
        }
    }

    /** Returns the names of the dependencies of {@code update}, with each spelling that they have in either state. */
    private static Set<String> listNames(
            List<EntryKind<?>> kinds, CatalogState planned, CatalogState latest, CatalogUpdate update) {
        Set<String> names = new HashSet<>();
        kinds.forEach(kind -> names.addAll(update.listDependencies(kind)));
        for (String name : List.copyOf(names)) {
            for (EntryKind<?> kind : kinds) {
                List.of(planned, latest).forEach(state -> names.addAll(state.findNames(kind, name)));
            }
        }
        return names;
    }
}
