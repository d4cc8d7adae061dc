package dev.zaffre.cli.shell;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;

/** Messages for I/O failures. Those of several JDK exceptions are only a path or a length. */
public final class FailureText {
    private FailureText() {}

    public static String describeFailure(IOException failure) {
        return switch (failure) {
            case NoSuchFileException e -> e.getMessage() + ": No such file or directory";
            case AccessDeniedException e -> e.getMessage() + ": Permission denied";
            case FileAlreadyExistsException e -> e.getMessage() + ": File exists";
            case FileSystemException e when e.getReason() == null -> e.toString();
            case CharacterCodingException _ -> "The input is not valid UTF-8";
            default -> String.valueOf(failure.getMessage());
        };
    }
}
