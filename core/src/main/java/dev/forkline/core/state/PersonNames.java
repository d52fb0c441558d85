package dev.forkline.core.state;

/** The names under which people act. No token can have one, so a name tells which it is. */
public final class PersonNames {
  private static final String PREFIX = "oidc:";

  private PersonNames() {}

  /** For the name that the person's issuer gives. */
  public static String of(String claimed) {
    return claimed.contains("@") ? claimed : PREFIX + claimed;
  }

  /**
   * Issuers vary the case of one person's name, while tokens that differ in it are two. Use this to
   * refuse, and never to allow.
   */
  static boolean mayBeTheSame(String by, String other) {
    return includes(by) ? by.equalsIgnoreCase(other) : by.equals(other);
  }

  public static boolean includes(String by) {
    return by.contains("@") || by.startsWith(PREFIX);
  }
}
