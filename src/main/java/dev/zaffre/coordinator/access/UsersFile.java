package dev.zaffre.coordinator.access;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.zaffre.common.LineFiles;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The parsed {@code access.users_file}. No error message quotes a line, because any field may be a misplaced token. */
final class UsersFile {
    private static final Pattern LINE =
            Pattern.compile("(?<name>[\\w.@-]{1,64})\\s+(?<role>admin|user)\\s+(?<token>\\S+)");
    private static final Pattern TOKEN = Pattern.compile("[!-~]{16,1024}");

    /** The keys are digests, so the time of a lookup does not depend on how much of a token is right. */
    private final Map<String, User> usersByDigest = new HashMap<>();

    private final Map<String, Boolean> isAdministratorByName = new HashMap<>();

UsersFile(Path file) {
        LineFiles.parseLines(AccessSettings.USERS_FILE, file, this::addUser);
        if (usersByDigest.isEmpty()) {
            throw LineFiles.createError(AccessSettings.USERS_FILE, file, "lists no user");
        }
    }

    Optional<User> findUser(String token) {
        return Optional.ofNullable(usersByDigest.get(computeDigest(token)));
    }

    /** A name counts as an administrator if any of its tokens does. */
Map<String, Boolean> getAdministratorFlags() { return isAdministratorByName; }

private void addUser(String line) {
        Matcher fields = LINE.matcher(line);
        checkArgument(
                fields.matches(), "expected 'NAME admin|user TOKEN', with a name of up to 64 letters, digits and _.@-");
        checkArgument(
                TOKEN.matcher(fields.group("token")).matches(),
                "expected a token of 16 to 1024 printable ASCII characters");
        User user = new User(fields.group("name"), fields.group("role").equals("admin"));
        checkArgument(user.isAdministrator() || !user.name().equals(User.ANONYMOUS.name()), "the name anonymous is reserved for an admin");
isAdministratorByName.merge(user.name(), user.isAdministrator(), Boolean::logicalOr);
User earlierUser = usersByDigest.putIfAbsent(computeDigest(fields.group("token")), user);
        checkArgument(earlierUser == null, "an earlier line has the same token");
    }

    private static String computeDigest(String token) {
        return Hashing.sha256().hashString(token, UTF_8).toString();
    }
}
