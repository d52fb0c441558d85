package dev.forkline.runbook.call;

import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.Set;
import java.util.regex.Pattern;

/** Tells a gateway's page, as for signing in, from a tool's answer. */
final class HtmlPages {
  /** An XML declaration, comments or the bytes of a byte order mark may come first. */
  private static final String PREAMBLE =
      "(?:\\s|\\xEF\\xBB\\xBF|[\\xFE\\xFF]|<\\?xml[^>]*+>|<!--(?:[^-]|-(?!->))*+-->)*+";

  private static final Pattern NO_WHOLE_TAG =
      Pattern.compile("(?s)" + PREAMBLE + "(?:<!--.*+|<[^>]*+)?");

  private static final Pattern TAG_FIRST = Pattern.compile("\\s*+<");

  /** Webhooks answer a bare "ok" as text/html, or "ok&lt;br&gt;" or "owner &lt;none&gt;". */
  private static final Pattern TAG_INSIDE =
      Pattern.compile(
          "(?i)<!(doctype|--)|</[a-z][a-z0-9]*+>|<(html|head|body|meta|script|form|input|div|p|hr|img|h[1-6])[\\s/>]|<br\\s*+/?>\\s*+[^\\s<]|<[a-z]++\\s++[a-z-]++=");

  /** A page that only forwards has no root. */
  private static final Pattern SURE = opening("!doctype\\s+html|html|(?:head|script|meta)[\\s>]");

  private static final Pattern LIKELY = opening("(?:title|body|form)[\\s>]");
  private static final Pattern POSSIBLE =
      opening(
          "(?:a|article|b|base|br|button|center|div|font|frameset|h[1-6]|header|hr|iframe|img|input|label|link|main|nav|noscript|p|pre|section|span|strong|style|table|ul)[\\s/>]");
  private static final Pattern ROOT_INSIDE =
      Pattern.compile("(?i)<(?:!doctype\\s++html|html|body|form)[\\s>]");

  private static final Set<String> VAGUE_TYPES =
      Set.of("", "text/plain", "application/octet-stream");
  private static final int LONGEST_MARGIN_CHARS = 32 << 10;

  private HtmlPages() {}

  static boolean include(Tool tool, Dialect dialect, MediaType type, String text) {
    return type.isHtml()
        ? TAG_FIRST.matcher(narrowed(text)).lookingAt()
            || (dialect != Dialect.ORIGINAL && TAG_INSIDE.matcher(text).find())
        : includeMislabelled(tool, type, text);
  }

  /**
   * Gateways send their pages under any type. A write needs less of a sign, since a page that
   * passes for its reply loses it unseen. XML needs more, since its names may be those of HTML.
   */
  static boolean includeMislabelled(Tool tool, MediaType type, String body) {
    String text = narrowed(body);
    boolean write = tool.effect() == ToolEffect.WRITE;
    boolean otherFormat =
        type.name().contains("xml")
            || type.name().contains("yaml")
            || text.startsWith("<?xml")
            || text.startsWith("{");
    boolean surelyXml =
        type.name().contains("xml") && !type.name().contains("html") && text.startsWith("<?xml");
    return SURE.matcher(text).lookingAt()
        || (((write && !surelyXml) || !otherFormat) && LIKELY.matcher(text).lookingAt())
        || (write
            && !otherFormat
            && (POSSIBLE.matcher(text).lookingAt() || ROOT_INSIDE.matcher(text).find()));
  }

  /** Whether neither its type nor this start of a body shows that it is no page. */
  static boolean mayBeginWith(MediaType type, String start) {
    return VAGUE_TYPES.contains(type.name())
        && !(start.length() >= LONGEST_MARGIN_CHARS && start.isBlank())
        && NO_WHOLE_TAG.matcher(narrowed(start)).matches();
  }

  /** Undeclared UTF-16 and UTF-32 have zeros beside each letter. */
  private static String narrowed(String text) {
    return text.replace("\0", "");
  }

  private static Pattern opening(String tags) {
    return Pattern.compile("(?i)" + PREAMBLE + "<(?:" + tags + ")");
  }
}
