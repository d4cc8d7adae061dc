package dev.zaffre.coordinator.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The parsed {@code access.users_file}. No error message quotes a line, because any field may be a misplaced token. */
final class UsersFile {
    private static final Pattern LINE =
            Pattern.compile("(?<name>[\\w.@-]{1,64})\\s+(?<role>admin|user)\\s+(?<token>\\S+)");
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final Pattern TOKEN = Pattern.compile("[!-~]{16,1024}");

    /** The keys are digests, so the time of a lookup does not depend on how much of a token is right. */
    private final Map<String, User> usersByDigest = new HashMap<>();

    private final Path file;

    UsersFile(Path file) {
        this.file = file;
        List<String> lines;
        try {
            lines = Files.readString(file).replace(BYTE_ORDER_MARK, "").lines().toList();
        } catch (IOException e) {
            throw createError("cannot be read: " + e);
        }
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).strip();
            if (!line.isEmpty() && !line.startsWith("#")) {
                addUser(line, index + 1);
            }
        }
        if (usersByDigest.isEmpty()) {
            throw createError("lists no user");
        }
    }

    Optional<User> findUser(String token) {
        return Optional.ofNullable(usersByDigest.get(computeDigest(token)));
    }

    private void addUser(String line, int lineNumber) {
        Matcher fields = LINE.matcher(line);
        if (!fields.matches()) {
            throw createError("line " + lineNumber
                    + ": expected 'NAME admin|user TOKEN', with a name of up to 64 letters, digits and _.@-");
        }
        if (!TOKEN.matcher(fields.group("token")).matches()) {
            throw createError("line " + lineNumber + ": expected a token of 16 to 1024 printable ASCII characters");
        }
        User user = new User(fields.group("name"), fields.group("role").equals("admin"));
        if (usersByDigest.putIfAbsent(computeDigest(fields.group("token")), user) != null) {
            throw createError("line " + lineNumber + ": an earlier line has the same token");
        }
    }

    private ZaffreException createError(String problem) {
        return new ZaffreException(
                ErrorCode.INVALID_CONFIGURATION, AccessSettings.USERS_FILE.key() + " " + file + " " + problem);
    }

    private static String computeDigest(String token) {
        return Hashing.sha256().hashString(token, UTF_8).toString();
    }
}
