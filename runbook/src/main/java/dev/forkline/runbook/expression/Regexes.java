package dev.forkline.runbook.expression;

import com.google.re2j.PatternSyntaxException;
import dev.forkline.runbook.Limits;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Looks a regular expression over before RE2/J does, which sets its compiler no bounds. */
public final class Regexes {
  /** A counted repetition, and whether it may repeat a group. */
  private static final Pattern REPETITION = Pattern.compile("([)E])?\\{(?:\\d*+,)?(\\d{1,9}+),?}");

  private static final Pattern IGNORES_CASE = Pattern.compile("\\(\\?[a-zA-Z-]*i");

  /** One character: by its number, after a backslash, or bare. */
  private static final Pattern CHARACTER =
      Pattern.compile("\\\\x\\{0*(\\p{XDigit}{1,6})}|\\\\?(.)", Pattern.DOTALL);

  /**
   * Old Cyrillic letter forms, which the JDK knows and RE2/J 1.8 does not. Its walk through the
   * cases of one never comes back to where it began.
   */
  private static final int FIRST_ENDLESS = 0x1C80;

  private static final int LAST_ENDLESS = 0x1C88;

  /** Far above any route's own limit, since {@link #instructions} may be far too high. */
  private static final long MAX_ESTIMATE = 1_000_000;

  private Regexes() {}

  /**
   * Compiles one that must match from the start of a text to its end, in Alertmanager's way.
   *
   * @throws ExpressionException if it is malformed or too large
   */
  public static com.google.re2j.Pattern anchored(String regex) {
    check(regex);
    if (instructions(regex) > MAX_ESTIMATE) {
      throw new ExpressionException("its regular expression has too many counted repetitions");
    }
    try {
      return com.google.re2j.Pattern.compile("^(?:" + regex + ")$");
    } catch (PatternSyntaxException e) {
      throw new ExpressionException("its regular expression is wrong: " + e.getDescription());
    }
  }

  /**
   * Throws an {@link ExpressionException} if compiling it could overflow the stack or never end.
   */
  public static void check(String regex) {
    if (regex.length() > Limits.MAX_REGEX_CHARS) {
      throw new ExpressionException(
          "its regular expression is too long: the limit is "
              + Limits.MAX_REGEX_CHARS
              + " characters");
    }
    if (IGNORES_CASE.matcher(regex).find() && mayNameEndlessLetter(regex)) {
      throw new ExpressionException(
          "a regular expression cannot ignore case if it covers U+1C80 to U+1C88");
    }
  }

  /** A dash anywhere after a bracket is taken for a range, which errs on the safe side. */
  private static boolean mayNameEndlessLetter(String regex) {
    int firstBracket = regex.indexOf('[');
    int beforeLast = 0;
    boolean afterDash = false;
    int last = 0;
    for (Matcher next = CHARACTER.matcher(regex); next.find(); ) {
      int code =
          next.group(1) == null
              ? next.group(2).codePointAt(0)
              : Integer.parseInt(next.group(1), 16);
      int low = afterDash ? beforeLast : code;
      if (low <= LAST_ENDLESS && code >= FIRST_ENDLESS) {
        return true;
      }
      afterDash = next.group().equals("-") && firstBracket >= 0 && firstBracket < next.start();
      beforeLast = last;
      last = code;
    }
    return false;
  }

  /**
   * At least the size of a regular expression's program. The library checks that size only once it
   * has built the program, and nested repetitions fill the heap before then.
   */
  public static long instructions(String regex) {
    double ofGroups = 1;
    double ofSingles = 1;
    for (Matcher repetition = REPETITION.matcher(regex); repetition.find(); ) {
      int count = Math.max(1, Integer.parseInt(repetition.group(2)));
      if (repetition.group(1) == null) {
        ofSingles = Math.max(ofSingles, count);
      } else {
        ofGroups *= count;
      }
    }
    return (long)
        Math.min(regex.length() * ofGroups * ofSingles, (double) Limits.MAX_EXPRESSION_COST);
  }
}
