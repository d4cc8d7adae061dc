package dev.zaffre.sql.parser;

import java.util.List;

/** The target of a cast as it was written, such as {@code numeric} with the parameters 10 and 2. */
public record TypeName(String name, List<Integer> parameters) {}
