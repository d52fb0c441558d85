package dev.forkline.runbook.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code Content-Type}, read as leniently as servers write it.
 *
 * @param name such as {@code text/plain}, in lower case; empty if there is none
 * @param parameters all that follows the name
 */
public record MediaType(String name, String parameters) {
  /** Also {@code application/problem+json} and {@code application/x-amz-json-1.1}. */
  private static final Pattern JSON = Pattern.compile(".*[/+-]json(-[0-9.]+)?");

  private static final Pattern CHARSET =
      Pattern.compile("(?i);\\s*charset\\s*=\\s*[\"']?([^\\s\"';,]+)");

  private static final Pattern XML_ENCODING =
      Pattern.compile("<\\?xml\\s[^>]*?encoding\\s*+=\\s*+[\"']([A-Za-z][\\w.-]*+)");

  private static final String XML_OPENING = "<?xml";
  private static final int XML_DECLARATION_BYTES = 256;

  public static MediaType of(@Nullable String header) {
    String text = header == null ? "" : header;
    int end = text.contains(";") ? text.indexOf(';') : text.length();
    return new MediaType(
        text.substring(0, end).strip().toLowerCase(Locale.ROOT), text.substring(end));
  }

  /** With the charset that an XML document names in its first line, unless this names one. */
  MediaType orAsXmlDeclares(byte[] body) {
    if (body.length < 2
        || (body[0] != '<' && body[1] != '<')
        || CHARSET.matcher(parameters).find()) {
      return this;
    }
    int length = Math.min(body.length, XML_DECLARATION_BYTES);
    var named = XML_ENCODING.matcher(new String(body, 0, length, ISO_8859_1));
    Charset declared = named.lookingAt() ? Charset.forName(named.group(1), null) : null;
    // Some libraries declare the UTF-16 of their strings, and send UTF-8.
    return Stream.of(declared, UTF_16LE, UTF_16BE)
        .filter(it -> it != null && new String(body, 0, length, it).startsWith(XML_OPENING))
        .findFirst()
        .map(it -> new MediaType(name, parameters + ";charset=" + it.name()))
        .orElse(this);
  }

  boolean isHtml() {
    return name.contains("html");
  }

  boolean isJson() {
    return JSON.matcher(name).matches();
  }

  /**
   * UTF-8 unless another is declared.
   *
   * @throws IllegalArgumentException if Java does not know it
   */
  Charset charset() {
    Charset known = knownCharset();
    if (known == null) {
      throw new IllegalArgumentException("the charset " + charsetName() + " is unknown");
    }
    return known;
  }

  /** The same, but null if Java does not know it. */
  public @Nullable Charset knownCharset() {
    return parameters.isEmpty() ? UTF_8 : Charset.forName(charsetName(), null);
  }

  private String charsetName() {
    var declared = CHARSET.matcher(parameters);
    return declared.find() ? declared.group(1) : UTF_8.name();
  }
}
