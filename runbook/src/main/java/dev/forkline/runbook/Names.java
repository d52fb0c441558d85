package dev.forkline.runbook;

import java.util.regex.Pattern;

/** The forms that names and ids take. */
public final class Names {
  /** Tools, runbooks and namespaces. */
  public static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,62}");

  /** Whom a definition belongs to. It may be a repository's address, and has no space at an end. */
  public static final Pattern OWNER = Pattern.compile("(?! )(?:[^\\p{C}\\p{Z}]| ){1,200}+(?<! )");

  /** A group of people, as their sign-in provider names it. */
  public static final Pattern GROUP = Pattern.compile("[^\\p{Cc}\\p{Cs}]{1,256}");

  public static final Pattern STEP_ID = Pattern.compile("[A-Za-z_][A-Za-z0-9_]{0,62}");

  /** A step's id with those of its blocks and rounds, such as {@code dig.0.think}. */
  public static final Pattern FULL_STEP_ID =
      Pattern.compile(STEP_ID + "(?:\\.\\w{1,63}){0," + (Limits.MAX_INCLUDE_DEPTH + 2) + "}");

  public static final Pattern WORKFLOW_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,199}");

  /** Also the name of an environment variable or a file, so it holds no dot or slash. */
  public static final Pattern SECRET = Pattern.compile("[A-Za-z_][A-Za-z0-9_]{0,127}");

  /** What a URL's path may hold, once it is escaped. */
  public static final Pattern PATH_TEXT =
      Pattern.compile("(?:[\\w\\-.~!$&'()*+,;=:@/]|%\\p{XDigit}{2})*+");

  private Names() {}
}
