package dev.zaffre.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.Configuration;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.logical.PlanningVersion;
import dev.zaffre.sql.logical.Scalars;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A worker of the previous release must receive only the functions that it has. */
class VersionedFunctionTest {
    @Test
    void jsonKeysWaitForTheirClusterVersion() {
        assertWaitsForVersion(
                "JSON_KEY",
                functions -> functions.bindOperator(
                        "=", new ColumnReference(0, Type.JSONB), new ColumnReference(1, Type.JSONB)));
    }

    @Test
    void longestMatchesWaitForTheirClusterVersion() {
        assertWaitsForVersion(
                "(?l)",
                functions -> functions.bindFunction(
                        "substring", List.of(new ColumnReference(0, Type.VARCHAR), Scalars.toLiteral("a|ab"))));
    }

    @Test
    void aCachedPlanEndsWithItsClusterVersion() {
        RetailCatalog catalog = new RetailCatalog();
        catalog.clusterVersion = ClusterVersions.SECOND;
        QueryPlanner planner = new QueryPlanner(catalog, Configuration.DEFAULTS);
        String sql = "SELECT substring(region FROM 'a|ab') FROM store";
        var _ = planner.plan(sql);
        assertThat(planner.plan(sql)).isSameAs(planner.plan(sql));

        catalog.clusterVersion = ClusterVersions.THIRD;

        assertThat(planner.plan(sql).toString()).contains("(?l)");
    }

    private static void assertWaitsForVersion(String marker, Function<FunctionBinder, Expression> binding) {
        assertThat(bindAtVersion(ClusterVersions.SECOND, binding)).doesNotContain(marker);
        assertThat(bindAtVersion(ClusterVersions.THIRD, binding)).contains(marker);
    }

    private static String bindAtVersion(int clusterVersion, Function<FunctionBinder, Expression> binding) {
        return PlanningVersion.runPlanning(
                        version -> version <= clusterVersion,
                        () -> binding.apply(new FunctionBinder(Session.createDefault())))
                .toString();
    }
}
