package dev.zaffre.sql.optimizer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relations;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Decides which lookup joins of a plan must see one version of each row, although the store changes. Every join must, unless it is proven
 * that no node above it combines rows, or that the plan uses its key only to join; journal/one-lookup-row-per-group.md.
 */
final class LookupVersions {
    /** One evaluation of a lookup join. */
    private static final class Lookup {
        private final Scan table;
        private final BitSet identifyingIds;

        /** The lookups that produce its probe rows. */
        private final Set<Lookup> earlierLookups;

        private Lookup(Scan table, BitSet identifyingIds, Set<Lookup> earlierLookups) {
            this.table = table;
            this.identifyingIds = identifyingIds;
            this.earlierLookups = earlierLookups;
        }

        /** Returns this lookup for a consumer that gets none of its rows. */
        private Lookup withoutRows() {
            return new Lookup(table, new BitSet(), earlierLookups);
        }

        private ColumnReference getKey() {
            return requireNonNull(table.findLookupKey());
        }

        /** Returns whether this join and {@code other} may look the same key up, side by side or in sequence. */
        private boolean sharesKeysWith(Lookup other) {
            return !equals(other)
                    && table.table().equals(other.table.table())
                    && identifyingIds.intersects(other.identifyingIds);
        }
    }

    private final Set<ColumnReference> pinnedKeys = new HashSet<>();
    private final Set<ColumnReference> sharedKeys = new HashSet<>();
    private final IdentityHashMap<Snapshot, Set<Lookup>> lookupsBySnapshot = new IdentityHashMap<>();

    LookupVersions(Relation root, Estimator estimator) {
        List<Relation> nodes = LookupSnapshots.listNodes(root).toList();
        if (nodes.stream().anyMatch(JoinOrderer::isLookup) && nodes.stream().anyMatch(LookupVersions::combinesRows)) {
            var _ = analyzeNode(root, new ColumnLineage(nodes, estimator));
        }
    }

    /** Returns whether the join with the lookup table {@code scan} must give all rows of a key the same version. */
    boolean isPinned(Scan scan) {
        return pinnedKeys.contains(scan.findLookupKey());
    }

    /** Returns whether that version must also be the one of other joins, or of another evaluation of this one. */
    boolean isShared(Scan scan) {
        return sharedKeys.contains(scan.findLookupKey());
    }

    boolean hasPinnedLookups() {
        return !pinnedKeys.isEmpty();
    }

    /** Returns the lookups on which the rows of {@code node} depend. */
    private Set<Lookup> analyzeNode(Relation node, ColumnLineage lineage) {
        if (node instanceof Snapshot snapshot) {
            if (!lookupsBySnapshot.containsKey(snapshot)) {
                lookupsBySnapshot.put(snapshot, analyzeNode(snapshot.rows(), lineage));
            }
            return requireNonNull(lookupsBySnapshot.get(snapshot));
        }
        Set<Lookup> lookups = Sets.newIdentityHashSet();
        if (node instanceof Join join && isUncorrelatedTest(join)) {
            lookups.addAll(analyzeNode(join.left(), lineage));
            analyzeNode(join.right(), lineage).forEach(lookup -> lookups.add(lookup.withoutRows()));
            return lookups;
        }
        Relations.listInputs(node).forEach(input -> lookups.addAll(analyzeNode(input, lineage)));
        if (node instanceof Join join && JoinKey.findLookupKey(join.right(), join.conditions()) != null) {
            Scan table = (Scan) join.right();
            BitSet identifyingIds = lineage.findIdentifyingIds(requireNonNull(table.findLookupKey()));
            lookups.add(new Lookup(table, identifyingIds, Set.copyOf(lookups)));
        } else if (combinesRows(node)) {
            pinLookups(lookups.stream()
                    .filter(lookup -> lineage.distinguishesValues(node, lookup.identifyingIds))
                    .toList());
        }
        return lookups;
    }

    /** Returns whether {@code join} only asks whether its right side has a row, which has one answer for all left rows. */
    private static boolean isUncorrelatedTest(Join join) {
        return !join.kind().emitsRightColumns() && join.conditions().isEmpty();
    }

    /** One node combines the rows of {@code lookups}, and can tell their keys apart. */
    private void pinLookups(List<Lookup> lookups) {
        for (Lookup lookup : lookups) {
            pinnedKeys.add(lookup.getKey());
            if (lookups.stream().anyMatch(lookup::sharesKeysWith)) {
                sharedKeys.add(lookup.getKey());
                // The probe rows of a shared join are evaluated twice: for their keys, and for the join.
                lookup.earlierLookups.forEach(earlier -> sharedKeys.add(earlier.getKey()));
            }
        }
    }

    /** Returns false only if each output row of {@code node} comes from at most one row of each input. */
    private static boolean combinesRows(Relation node) {
        return switch (node) {
            case Relation.Aggregate _, Relation.Window _ -> true;
            // A recursion cannot read a lookup table.
            case Scan _,
                    Snapshot _,
                    Join _,
                    Relation.Values _,
                    Relation.Generated _,
                    Relation.Recursion _,
                    Relation.RecursiveReference _,
                    Relation.Barrier _,
                    Relation.RuntimeFilter _,
                    Relation.Filter _,
                    Relation.Extend _,
                    Relation.RandomColumn _,
                    Relation.Unnest _,
                    Relation.Expand _,
                    Relation.Sort _,
                    Relation.Union _ -> false;
        };
    }
}
