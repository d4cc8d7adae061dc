package dev.zaffre.sql.ast;

/**
 * One statement of a SQL text.
 *
 * @param text the statement's own part of the text, without the semicolon
 * @param commentedText the same with the comments before and after it
 * @param parameterCount the highest parameter number in it
 */
public record ParsedStatement(String text, String commentedText, Statement syntax, int parameterCount) {}
