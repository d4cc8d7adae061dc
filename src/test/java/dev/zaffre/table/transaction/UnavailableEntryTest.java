package dev.zaffre.table.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.write.AccessChange;
import dev.zaffre.table.catalog.AccessEntries;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.Definitions;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.RoleEntry;
import dev.zaffre.table.catalog.TableSet;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A change must not take the placeholder of a blob, which may return, for a view without sources or for an empty list of grants. */
class UnavailableEntryTest {
    private static final String MISSING_BLOB = "@" + "0".repeat(32);
    private static final PlainView VIEW = new PlainView("ann", "SELECT 1", List.of(), new ViewBinding(Map.of()));
    private static final Securable SOURCE = Securable.ofRelation("source");
    private static final CatalogState BASE = CatalogState.EMPTY
            .withEntry(EntryKind.VIEW, "source", VIEW)
            .withEntry(EntryKind.ROLE, "analysts", new RoleEntry(false, List.of(), 1));
    private static final CatalogState WITHOUT_VIEWS =
            BASE.applyValues(Map.of("view/lost", MISSING_BLOB, "view/other", MISSING_BLOB));
    private static final CatalogState WITHOUT_GRANTS = BASE.applyValues(Map.of("grants/relation/source", MISSING_BLOB));

    static Stream<Named<Operation>> listChangesOfSources() {
        return Stream.of(
                named("rename", (tables, update) -> new Definitions(update).renameRelation(tables, "source", "next")),
                named("column rename", (_, update) -> new Definitions(update).requireRenamableColumns("source")),
                named("drop", (_, update) -> new Definitions(update).dropRelations(List.of("source"), true)),
                named("table drop", (_, update) -> update.dropTable("orders")),
                named("replacement", (_, update) -> new Definitions(update).createView("lost", VIEW, List.of(), true)));
    }

    static Stream<Named<Operation>> listChangesOfGrants() {
        return Stream.of(
                named("rename", (tables, update) -> new Definitions(update).renameRelation(tables, "source", "next")),
                named("column rename", (_, update) -> AccessEntries.moveColumnGrants(update, SOURCE, "a", "b")),
                named("private load", (_, update) -> AccessEntries.makePrivate(update, SOURCE)),
                named("revocation", createGrantChange(true, false)),
                named("grant", createGrantChange(false, false)),
                named(
                        "role removal",
                        AccessUpdater.createOperation(new AccessChange.RoleRemoval(Set.of("analysts")), null)));
    }

    @ParameterizedTest
    @MethodSource("listChangesOfSources")
    void anUnavailableViewMayReadAnyRelation(Operation change) {
        assertIsRefused(WITHOUT_VIEWS, change);
    }

    @ParameterizedTest
    @MethodSource("listChangesOfGrants")
    void unavailableGrantsAreNotRewritten(Operation change) {
        assertIsRefused(WITHOUT_GRANTS, change);
    }

    @Test
    void unavailableViewsCanBeDroppedOneByOne() {
        CatalogState state = dropRelation(dropRelation(WITHOUT_VIEWS, "lost"), "other");

        assertThat(dropRelation(state, "source").getEntries(EntryKind.VIEW)).isEmpty();
    }

    @Test
    void anObjectWithUnavailableGrantsCanBeDropped() {
        assertThat(dropRelation(WITHOUT_GRANTS, "source").getUnavailableKeys()).isEmpty();
    }

    @Test
    void aCascadingRevocationDiscardsUnavailableGrants() throws IOException {
        CatalogUpdate update = new CatalogUpdate(WITHOUT_GRANTS);

        createGrantChange(true, true)
                .applyTo(TableSet.EMPTY.advanceTo(WITHOUT_GRANTS, _ -> new byte[0], false), update);

        assertThat(update.applyTo(WITHOUT_GRANTS).getUnavailableKeys()).isEmpty();
    }

    @Test
    void aTemporaryRelationHasNoReadersInOtherSchemas() {
        String key = new RelationName(RelationName.TEMPORARY_SCHEMA_PREFIX + "1", "v").getKey();

        CatalogState state = dropRelation(WITHOUT_VIEWS.withEntry(EntryKind.VIEW, key, VIEW), key);

        assertThat(state.findEntry(EntryKind.VIEW, key)).isNull();
    }

    private static Operation createGrantChange(boolean isRevoke, boolean cascades) {
        return AccessUpdater.createOperation(
                new AccessChange.GrantChange(
                        List.of(new AccessChange.ObjectGrants(SOURCE, "ann", List.of())), isRevoke, cascades, Set.of()),
                null);
    }

    private static CatalogState dropRelation(CatalogState state, String key) {
        CatalogUpdate update = new CatalogUpdate(state);
        new Definitions(update).dropRelations(List.of(key), false);
        return update.applyTo(state);
    }

    private static void assertIsRefused(CatalogState state, Operation change) {
        assertThatThrownBy(() -> change.applyTo(
                        TableSet.EMPTY.advanceTo(state, _ -> new byte[0], false), new CatalogUpdate(state)))
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DATA_CORRUPT));
    }
}
