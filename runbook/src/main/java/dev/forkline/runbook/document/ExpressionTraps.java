package dev.forkline.runbook.document;

import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.Lexemes;
import dev.forkline.runbook.expression.Placeholders;
import dev.forkline.runbook.expression.Vocabulary;
import java.util.Set;

/** Finds the strings of a valid expression that cannot mean what they seem to. */
final class ExpressionTraps {
  private static final Set<String> LONE_BACKSPACE = Set.of("'\\b'", "\"\\b\"");

  private ExpressionTraps() {}

  /** The expression, flawed if it has one. */
  static Expression checked(Expression expression, boolean bare, Field field) {
    String source = expression.source();
    for (Lexemes.Literal string : Lexemes.of(source).strings()) {
      if (holdsPlaceholder(string.written(), bare, source)) {
        return expression.flawed(
            field.flaw(
                "a ${{ }} inside an expression's string is not filled in.",
                "Remove the quotes and the ${{ }}, and join text with +. For those characters themselves, write '${{' + '...'."));
      }
      if (losesBackslash(string, source)) {
        return expression.flawed(
            field.flaw(
                "in an expression's string, \\b is a backspace and \\? a bare question mark.",
                "Write a regular expression as a raw string, such as r'\\bOOM\\b', and a backspace as \\x08."));
      }
    }
    return expression;
  }

  /** In a text, a placeholder that holds only a string is the way to write one for another tool. */
  private static boolean holdsPlaceholder(String string, boolean bare, String source) {
    int open = string.indexOf(Placeholders.OPEN);
    return open >= 0
        && string.indexOf("}}", open) >= 0
        && (bare || (!string.equals(source) && Placeholders.readVariableIn(string)));
  }

  /** A pattern may also be on its way to a tool, so only a backspace by itself is believed. */
  private static boolean losesBackslash(Lexemes.Literal string, String source) {
    boolean backspace = string.escapes('b') || string.written().contains("\b");
    if (!backspace && !string.escapes('?')) {
      return false;
    }
    Vocabulary names = Vocabulary.of(source);
    boolean asksForBackspace =
        LONE_BACKSPACE.contains(string.written()) && names.callsAny("replace", "contains", "split");
    return names.callsAny("matches", "extract", "extractAll") || (backspace && !asksForBackspace);
  }
}
