package dev.forkline.runbook.json;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * JSON can spell half a surrogate pair, but UTF-8 cannot, so Java would encode each as the same
 * question mark.
 */
public final class HalfPairs {
  private HalfPairs() {}

  public static boolean occurIn(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && Character.isBmpCodePoint(text.codePointAt(i++))) {
        return true;
      }
    }
    return false;
  }

  /** JSON text as UTF-8, with an escape for each. */
  public static byte[] escapedIn(String json) {
    if (!occurIn(json)) {
      return json.getBytes(UTF_8);
    }
    var text = new StringBuilder(json.length());
    boolean inEscape = false;
    for (var points = json.codePoints().iterator(); points.hasNext(); ) {
      int point = points.nextInt();
      if (Character.getType(point) == Character.SURROGATE && !inEscape) {
        text.append("\\u").append(Integer.toHexString(point));
      } else {
        text.appendCodePoint(point);
      }
      inEscape = point == '\\' && !inEscape;
    }
    return text.toString().getBytes(UTF_8);
  }
}
