package dev.zaffre.sql;

import dev.zaffre.plan.PlanPrinter;
import dev.zaffre.testing.SqlLogicScript;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the plans for the {@link RetailCatalog} with those in {@code src/test/resources/sqllogictest/plans}. */
class PlanScriptTest implements SqlLogicScript.Engine {
    static List<Path> listScripts() throws IOException {
        return SqlLogicScript.listScripts("plans");
    }

    @ParameterizedTest
    @MethodSource("listScripts")
    void plansEqualTheRecordedOnes(Path path) throws IOException, SQLException {
        SqlLogicScript.runScript(path, this);
    }

    @Override
    public void runStatement(String sql) {
        Plans.plan(sql);
    }

    @Override
    public List<String> runQuery(String sql) {
        return PlanPrinter.print(Plans.plan(sql.replaceFirst("^EXPLAIN", "")))
                .lines()
                .toList();
    }
}
