package dev.zaffre.coordinator.access;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.zaffre.common.LineFiles;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The parsed {@code access.users_file}. No error message quotes a line, because any field may be a misplaced token. */
final class UsersFile {
    private static final Pattern LINE =
            Pattern.compile("(?<name>[\\w.@-]{1,64})\\s+(?<role>admin|user)\\s+(?<token>\\S+)");
    private static final Pattern TOKEN = Pattern.compile("[!-~]{16,1024}");

    private static final String HASH_PREFIX = "sha256:";
    private static final Pattern HASH = Pattern.compile(HASH_PREFIX + "\\p{XDigit}{64}");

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

    /** Returns whether the token of {@code user} still has the same name and role. */
    boolean containsUser(User user) {
        return user.equals(usersByDigest.get(user.tokenDigest()));
    }

    /** A name counts as an administrator if any of its tokens does. */
    Map<String, Boolean> getAdministratorFlags() {
        return isAdministratorByName;
    }

    private void addUser(String line) {
        Matcher fields = LINE.matcher(line);
        checkArgument(
                fields.matches(), "expected 'NAME admin|user TOKEN', with a name of up to 64 letters, digits and _.@-");
        checkArgument(
                TOKEN.matcher(fields.group("token")).matches(),
                "expected a token of 16 to 1024 printable ASCII characters");
        String token = fields.group("token");
        boolean isHash = token.startsWith(HASH_PREFIX);
        checkArgument(!isHash || HASH.matcher(token).matches(), "expected 64 hexadecimal digits after %s", HASH_PREFIX);
        String digest = isHash ? token.substring(HASH_PREFIX.length()).toLowerCase(Locale.ROOT) : computeDigest(token);
        checkArgument(!digest.equals(computeDigest("")), "the hash is that of an empty token");
        User user = new User(fields.group("name"), fields.group("role").equals("admin"), digest);
        checkArgument(
                user.isAdministrator() || !user.name().equals(User.ANONYMOUS.name()),
                "the name anonymous is reserved for an admin");
        isAdministratorByName.merge(user.name(), user.isAdministrator(), Boolean::logicalOr);
        User earlierUser = usersByDigest.putIfAbsent(digest, user);
        checkArgument(earlierUser == null, "an earlier line has the same token");
    }

    private static String computeDigest(String token) {
        return Hashing.sha256().hashString(token, UTF_8).toString();
    }
}
