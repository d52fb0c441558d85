package dev.forkline.runbook.key;

/**
 * What is known of a shared key without evaluating it: the text around its placeholders.
 *
 * @param exact whether it has none, so that its start is all of it
 */
public record KeyShape(String start, String end, boolean exact) {
  public static final KeyShape ANY = new KeyShape("", "", false);

  public static KeyShape ofKey(String key) {
    return new KeyShape(key.strip(), key.strip(), true);
  }

  static KeyShape ofTemplate(String template) {
    String text = template.strip();
    int first = text.indexOf("${{");
    return first < 0
        ? ofKey(text)
        : new KeyShape(text.substring(0, first), text.substring(text.lastIndexOf("}}") + 2), false);
  }

  boolean mayEqual(KeyShape other) {
    if (exact && other.exact) {
      return start.equals(other.start);
    }
    return (start.startsWith(other.start) || other.start.startsWith(start))
        && (end.endsWith(other.end) || other.end.endsWith(end));
  }
}
