package dev.zaffre.sql.function;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.function.FunctionDescriptor.Volatility;
import dev.zaffre.sql.logical.Scalars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Generates the table of functions in the reference from their descriptors. */
class FunctionReferenceTest {
    private static final Path REFERENCE = Path.of("docs/types.md");
    private static final String RECORD_VARIABLE = "ZAFFRE_RECORD_REFERENCE";
    private static final String TABLE_HEADER = "| function | arguments | result |\n| --- | --- | --- |\n";

    @Test
    void theReferenceHasTheLineOfEachDescriptor() throws IOException {
        String text = Files.readString(REFERENCE);
        int start = text.indexOf(TABLE_HEADER) + TABLE_HEADER.length();
        String expected = text.substring(0, start) + formatRows() + text.substring(text.indexOf("\n\n", start));
        if ("true".equals(System.getenv(RECORD_VARIABLE))) {
            Files.writeString(REFERENCE, expected);
        }

        assertThat(REFERENCE).as("run this test with %s=true", RECORD_VARIABLE).hasContent(expected);
    }

    @Test
    void eachFunctionTakesItsSignatureAndReadsTheClockOnlyIfItIsStable() {
        for (FunctionDescriptor descriptor : Functions.listDescriptors()) {
            for (String name : descriptor.names()) {
                FunctionBinder binder = new FunctionBinder(Session.createDefault());
                assertThat(binder.bindFunction(name, createArguments(descriptor)))
                        .isNotNull();
                if (name.equals("age")) {
                    var _ = binder.bindFunction(
                            name, createArguments(descriptor).subList(0, 1));
                }
                assertThat(binder.hasReadClock()).as(name).isEqualTo(descriptor.volatility() == Volatility.STABLE);
            }
        }
    }

    @Test
    void aNameHasOneDescriptor() {
        assertThat(Functions.listDescriptors().stream().flatMap(descriptor -> descriptor.names().stream()))
                .doesNotHaveDuplicates();
    }

    @Test
    void aWrongArgumentCountNamesTheSignature() {
        assertThatThrownBy(() -> new FunctionBinder(Session.createDefault()).bindFunction("round", List.of()))
                .hasMessage("The function round does not take 0 arguments; expected round(number [, integer])");
    }

    private static String formatRows() {
        List<String> rows = new ArrayList<>();
        String category = "";
        for (FunctionDescriptor descriptor : Functions.listDescriptors()) {
            if (!descriptor.category().equals(category)) {
                category = descriptor.category();
                rows.add("| **" + category + "** | | |");
            }
            String signature = descriptor.signature().text();
            rows.add("| %s%s |%s| %s |"
                    .formatted(
                            descriptor.names().stream()
                                    .map(name -> "`" + name + "`")
                                    .collect(joining(", ")),
                            formatMark(descriptor),
                            signature.isEmpty() ? " " : " `" + signature + "` ",
                            descriptor.description()));
        }
        return String.join("\n", rows);
    }

    private static String formatMark(FunctionDescriptor descriptor) {
        Expression call = new FunctionBinder(Session.createDefault())
                .bindFunction(descriptor.names().getFirst(), createArguments(descriptor));
        return switch (descriptor.volatility()) {
            case IMMUTABLE -> Scalars.canFail(call) ? "" : " †";
            case STABLE, VOLATILE -> " ‡";
        };
    }

    private static List<Expression> createArguments(FunctionDescriptor descriptor) {
        List<String> parameters = descriptor.signature().parameters();
        return IntStream.range(0, parameters.size())
                .mapToObj(index -> createArgument(index, parameters.get(index)))
                .toList();
    }

    private static Expression createArgument(int index, String parameter) {
        if (parameter.startsWith("'")) {
            return Scalars.toLiteral(parameter.substring(1, parameter.length() - 1));
        }
        if (Character.isDigit(parameter.charAt(0))) {
            return FunctionBinder.bindNumber(parameter);
        }
        return new ColumnReference(
                index,
                switch (parameter) {
                    case "any" -> Type.VARCHAR;
                    case "number" -> Type.DOUBLE;
                    case "time" -> Type.TIMESTAMP;
                    case "array" -> Type.VARCHAR.toArrayType();
                    default -> FunctionBinder.resolveType(new TypeName(parameter));
                });
    }
}
