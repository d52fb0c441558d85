package dev.forkline.runbook.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.json.JsonScan;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a reply's body holds. */
public sealed interface Payload {
  /** JSON, or text that was declared to be text, as a JSON string. */
  record Value(Json json) implements Payload {}

  /** Neither JSON nor declared text, such as XML. Only an expression may read it, as a string. */
  record Other(Json text) implements Payload {}

  /**
   * Nothing that is read from it can be trusted.
   *
   * @param isPage whether it may be HTML, and so may come from a proxy that never passed the call
   *     on
   */
  record Unreadable(String why, boolean isPage) implements Payload {
    public Unreadable(String why) {
      this(why, false);
    }
  }

  /** For a body that cannot be had whole, or as text. What there is of it may be empty. */
  static Payload damaged(Tool tool, MediaType type, byte[] body, String why) {
    return new Unreadable(
        why,
        !tool.endpoint().textReplies()
            && (type.isHtml()
                || HtmlPages.includeMislabelled(tool, type, new String(body, ISO_8859_1))));
  }

  /** The same for one that is known to go on. If too little of it shows, it may be a page. */
  static Payload begun(Tool tool, MediaType type, byte[] start, String why) {
    return !tool.endpoint().textReplies()
            && HtmlPages.mayBeginWith(type, new String(start, ISO_8859_1))
        ? new Unreadable(why, true)
        : damaged(tool, type, start, why);
  }

  /** For one of which nothing can be seen. Gateways send their pages under any type. */
  static Payload hidden(Tool tool, String why) {
    return new Unreadable(why, !tool.endpoint().textReplies());
  }

  /** For a 2xx that a firewall's header marks as its challenge, whatever the body. Or else null. */
  static @Nullable Payload ofChallenge(int status, Function<String, @Nullable String> headers) {
    String mark = status / 100 == 2 ? Challenges.markIn(headers) : null;
    return mark == null
        ? null
        : new Unreadable(
            "the reply is a firewall's challenge, as its header %s says. Let the workers through"
                .formatted(mark),
            true);
  }

  /** Reads a body from which any content coding has been taken off. */
  static Payload of(Tool tool, Dialect dialect, int status, MediaType type, byte[] body) {
    boolean asText = tool.endpoint().textReplies();
    try {
      byte[] utf8 = asText ? mended(type, body) : inUtf8(type, body);
      if (asText) {
        // A log may hold any bytes, and one stray byte must not hide the rest.
        return new Value(quoted(new String(utf8, UTF_8)));
      }
      if (status / 100 == 2 && type.isHtml() && firstOf(utf8) == 0) {
        return new Unreadable(
            "the reply is an empty HTML page, as a firewall sends it."
                + " If the tool itself answers so, give it replies: text",
            true);
      }
      if (utf8.length == 0) {
        return new Value(Json.NULL);
      }
      boolean plain = isPlain(type);
      boolean lines = dialect != Dialect.ORIGINAL && isLines(type);
      Json json = (plain || lines) && !opensStructure(utf8) ? null : parsed(utf8);
      if (json != null) {
        return new Value(isTextThatSpellsJson(type, utf8) ? quoted(decode(utf8, UTF_8)) : json);
      }
      String text = decode(utf8, UTF_8);
      // With an error's status, a page does not pass for an answer. A read may want any plain text.
      if (status / 100 == 2
          && (!plain || tool.effect() == ToolEffect.WRITE)
          && HtmlPages.include(tool, dialect, type, text)) {
        return new Unreadable(
            "the reply is not JSON but an HTML page, perhaps for signing in."
                + " If the tool is meant to read pages, give it replies: text",
            true);
      }
      return plain ? new Value(quoted(text)) : undeclared(type, utf8, text);
    } catch (IllegalArgumentException e) {
      return damaged(tool, type, body, "the reply cannot be decoded: " + e.getMessage());
    }
  }

  /** Reads a program's standard output, which declares no type. */
  static Payload ofCommand(Tool tool, byte[] output) {
    try {
      return ofOutput(tool, output);
    } catch (IllegalArgumentException e) {
      return new Unreadable("the output cannot be decoded: " + e.getMessage());
    }
  }

  private static Payload ofOutput(Tool tool, byte[] output) {
    if (tool.endpoint().textReplies()) {
      return new Value(quoted(new String(output, UTF_8)));
    }
    Json json = output.length == 0 ? Json.NULL : parsed(output);
    if (json != null) {
      return new Value(json);
    }
    if (!Utf8.isWellFormed(output)) {
      return new Unreadable("the output is not valid UTF-8");
    }
    String text = new String(output, UTF_8);
    // A log's line may begin with a bracket too, as in [INFO] or [12:00:01].
    boolean meantAsJson =
        Pattern.compile(
                    "\\uFEFF?\\s*+(\\{|\\[\\s*+([{\\[\\]\"]|(-?[0-9.]++|true|false|null)\\s*+,))")
                .matcher(text)
                .lookingAt()
            || isCutJson(output);
    return meantAsJson
        ? new Unreadable(
            "the output is broken JSON. If it is meant as text, give the tool replies: text")
        : new Value(text.isBlank() ? Json.NULL : quoted(text));
  }

  /** Whether the body is one JSON object or list, and is not declared to be the first of many. */
  static boolean isOneStructure(MediaType type, byte[] body) {
    return !isLines(type) && opensStructure(body) && parsed(body) != null;
  }

  /** Whether JSON that is cut off would be read as a string. Under any other type it is refused. */
  static boolean isPlainTextOfCutJson(Tool tool, MediaType type, byte[] body) {
    return isPlain(type) && !tool.endpoint().textReplies() && isCutJson(body);
  }

  private static boolean isCutJson(byte[] utf8) {
    return opensStructure(utf8) && JsonScan.shapeOf(utf8) == JsonScan.Shape.CUT_OFF;
  }

  /** Of a body that parses. A file that holds the version 1.10 does not hold the number 1.1. */
  private static boolean isTextThatSpellsJson(MediaType type, byte[] utf8) {
    boolean bare = !opensStructure(utf8) && firstOf(utf8) != '"';
    return bare && !type.name().isEmpty() && !type.isJson() && !isLines(type);
  }

  private static boolean isPlain(MediaType type) {
    return type.name().equals("text/plain");
  }

  private static boolean isLines(MediaType type) {
    String name = type.name();
    return name.contains("ndjson") || name.contains("jsonl") || name.contains("json-seq");
  }

  private static Payload undeclared(MediaType type, byte[] utf8, String text) {
    if (opensStructure(utf8)) {
      JsonScan.Shape shape = JsonScan.shapeOf(utf8);
      if (shape == JsonScan.Shape.CUT_OFF) {
        return new Unreadable("the reply is not JSON: it is cut off");
      }
      if (shape == JsonScan.Shape.OTHER && type.isJson()) {
        return new Unreadable("the reply is not JSON, though its Content-Type says so");
      }
    }
    return new Other(quoted(text));
  }

  /** The body in UTF-8 for an error to quote, or as it came if it cannot be decoded. */
  static byte[] quotable(MediaType type, byte[] body) {
    try {
      return inUtf8(type, body);
    } catch (IllegalArgumentException undecodable) {
      return body;
    }
  }

  /** A byte order mark overrides the declared charset, and is dropped. */
  private static byte[] inUtf8(MediaType header, byte[] body) {
    MediaType type = header.orAsXmlDeclares(body);
    Charset marked = markedCharset(body);
    if (marked != null) {
      return recoded(Arrays.copyOfRange(body, marked.equals(UTF_8) ? 3 : 2, body.length), marked);
    }
    return body.length == 0 || isMislabelled(type, body) ? body : recoded(body, type.charset());
  }

  /** The same, but a byte that has no meaning becomes U+FFFD. */
  private static byte[] mended(MediaType type, byte[] body) {
    try {
      return inUtf8(type, body);
    } catch (IllegalArgumentException strayByte) {
      Charset marked = markedCharset(body);
      Charset declared = requireNonNullElse(type.orAsXmlDeclares(body).knownCharset(), UTF_8);
      // In a text with no zero, what looks like the mark of UTF-16 is itself stray.
      String text =
          marked != null && Bytes.contains(body, (byte) 0)
              ? new String(body, marked).substring(1)
              : new String(body, declared);
      return text.getBytes(UTF_8);
    }
  }

  private static @Nullable Charset markedCharset(byte[] body) {
    if (body.length > 0 && body[0] < 0) {
      String start = new String(body, 0, Math.min(body.length, 3), ISO_8859_1);
      for (Charset charset : List.of(UTF_8, UTF_16BE, UTF_16LE)) {
        if (start.startsWith(new String("\uFEFF".getBytes(charset), ISO_8859_1))) {
          return charset;
        }
      }
    }
    return null;
  }

  /** JSON has no charset but UTF-8, though frameworks add their default. Some make up a name. */
  private static boolean isMislabelled(MediaType type, byte[] body) {
    Charset declared = type.knownCharset();
    return !UTF_8.equals(declared)
        && isUtf8Text(body)
        && (declared == null || type.isJson() || isLines(type) || isOneStructure(type, body));
  }

  /** UTF-16 and UTF-32 can be valid UTF-8 too, but have zeros. */
  static boolean isUtf8Text(byte[] bytes) {
    return Utf8.isWellFormed(bytes) && !Bytes.contains(bytes, (byte) 0);
  }

  private static byte[] recoded(byte[] bytes, Charset from) {
    return from.equals(UTF_8) ? bytes : decode(bytes, from).getBytes(UTF_8);
  }

  private static String decode(byte[] bytes, Charset charset) {
    try {
      return charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("its bytes are not valid " + charset.name(), e);
    }
  }

  private static boolean opensStructure(byte[] utf8) {
    byte first = firstOf(utf8);
    return first == '{' || first == '[';
  }

  /** Its first byte that is not blank, or 0. */
  private static byte firstOf(byte[] utf8) {
    for (byte each : utf8) {
      if (each < 0 || each > ' ') {
        return each;
      }
    }
    return 0;
  }

  private static @Nullable Json parsed(byte[] utf8) {
    try {
      return Json.parse(utf8);
    } catch (IllegalArgumentException notJson) {
      return null;
    }
  }

  private static Json quoted(String text) {
    // In JSON, each takes six bytes.
    int allowed = Math.max(1_000_000, text.length() / 5);
    if (text.length() > allowed
        && text.chars().filter(it -> it < ' ' && "\t\n\r".indexOf(it) < 0).count() > allowed) {
      throw new IllegalArgumentException("it has more than " + allowed + " control characters");
    }
    return Json.of(TextNode.valueOf(text));
  }
}
