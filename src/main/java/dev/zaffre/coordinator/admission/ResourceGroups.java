package dev.zaffre.coordinator.admission;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.LineFiles;
import dev.zaffre.coordinator.access.AccessSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The parsed {@code access.resource_groups_file}. Thread-safe. */
final class ResourceGroups {
    private static final String USER_PATTERN = "(?:[\\w.@-]+\\*?|\\*)";
    private static final Pattern LINE =
            Pattern.compile("(?<name>[\\w.-]{1,64})\\s+(?<users>%1$s(?:,%1$s)*+)(?<properties>(?:\\s+\\w+=[^\\s=]+)*)"
                    .formatted(USER_PATTERN));
    private static final Splitter.MapSplitter PROPERTY_SPLITTER =
            Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().withKeyValueSeparator('=');

    /** {@code pattern} is a user's name, or a prefix of names followed by an asterisk. */
    private record Rule(String pattern, ResourceGroup group) {
        boolean matchesUser(String user) {
            return pattern.endsWith("*")
                    ? user.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : user.equals(pattern);
        }
    }

    private final List<Rule> rules = new ArrayList<>();

    ResourceGroups(Configuration configuration) {
        configuration
                .get(AccessSettings.RESOURCE_GROUPS_FILE)
                .ifPresent(file -> LineFiles.parseLines(AccessSettings.RESOURCE_GROUPS_FILE, file, this::addGroup));
    }

    /** Returns the first group that lists {@code user}, or else one without limits. */
    ResourceGroup getGroup(String user) {
        for (Rule rule : rules) {
            if (rule.matchesUser(user)) {
                return rule.group();
            }
        }
        return ResourceGroup.DEFAULT;
    }

    private void addGroup(String line) {
        Matcher fields = LINE.matcher(line);
        checkArgument(
                fields.matches(), "expected 'GROUP USERS [KEY=VALUE]...', such as 'analysts ann,team-* priority=2'");
        String name = fields.group("name");
        checkArgument(
                rules.stream().noneMatch(rule -> rule.group().name().equals(name)),
                "an earlier line defines the group %s",
                name);
        ResourceGroup group =
                ResourceGroup.create(name, new Configuration(PROPERTY_SPLITTER.split(fields.group("properties"))));
        Splitter.on(',').split(fields.group("users")).forEach(pattern -> rules.add(new Rule(pattern, group)));
    }
}
