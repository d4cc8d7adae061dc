package dev.zaffre.sql.ast;

/**
 * One statement of a SQL text.
 *
 * @param text the statement's own part of the text, without the semicolon
 * @param parameterCount the highest parameter number in it
 */
public record ParsedStatement(String text, Statement syntax, int parameterCount) {}
