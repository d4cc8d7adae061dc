package dev.zaffre.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.io.Resources;
import dev.zaffre.bench.data.DayRange;
import dev.zaffre.bench.data.Sales;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A query for which no view was designed.
 *
 * @param template a name in {@link #ORDINARY_TEMPLATES} or {@link #HEAVY_TEMPLATES}
 * @param firstDay days from {@link Sales#FIRST_DATE} to the first date of the range
 * @param parameters the text of each {@code {name}} in the template, except for the dates
 */
public record AdHocQuery(String template, int firstDay, int dayCount, Map<String, String> parameters)
        implements RetailQuery {
    public static final ImmutableMap<String, String> ORDINARY_TEMPLATES = readTemplates("ad-hoc.sql");
    /** These sort, shuffle or join all sales of their dates. */
    public static final ImmutableMap<String, String> HEAVY_TEMPLATES = readTemplates("heavy.sql");

    @Override
    public String getName() {
        return template;
    }

    @Override
    public DayRange getDays() {
        return new DayRange(firstDay, firstDay + dayCount);
    }

    @Override
    public boolean isOrdered() {
        return true;
    }

    @Override
    public String toSql() {
        LocalDate startDate = Sales.FIRST_DATE.plusDays(firstDay);
        String sql = getTemplateText(template)
                .replace("{start}", startDate.toString())
                .replace("{end}", startDate.plusDays(dayCount - 1L).toString());
        for (Map.Entry<String, String> parameter : parameters.entrySet()) {
            sql = sql.replace("{" + parameter.getKey() + "}", parameter.getValue());
        }
        return sql;
    }

    public boolean hasParameter(String parameterName) {
        return parameters.containsKey(parameterName);
    }

    static String getTemplateText(String template) {
        return requireNonNull(ORDINARY_TEMPLATES.getOrDefault(template, HEAVY_TEMPLATES.get(template)), template);
    }

    public String getText(String parameterName) {
        return requireNonNull(parameters.get(parameterName), parameterName);
    }

    public long getNumber(String parameterName) {
        return Long.parseLong(getText(parameterName));
    }

    /** Each statement of the resource follows a comment with its name. */
    private static ImmutableMap<String, String> readTemplates(String resourceName) {
        try {
            return Pattern.compile("-- (\\w+)\n([^;]+);")
                    .matcher(Resources.toString(Resources.getResource(AdHocQuery.class, resourceName), UTF_8))
                    .results()
                    .collect(ImmutableMap.toImmutableMap(match -> match.group(1), match -> match.group(2)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
