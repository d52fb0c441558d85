package dev.forkline.worker.secret;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.runbook.Json;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Hands one call its secrets, and then takes them out of whatever the tool says back. */
public final class Keyring {
  private static final String MASK = "[secret]";

  /** A shorter text turns up in replies by chance, and masking it would falsify them. */
  private static final int MIN_CHARS_IN_OUTPUTS = 6;

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private final Function<String, @Nullable String> source;

  // Longest first, so that a secret that holds another goes whole.
  private final Set<String> spellings =
      new TreeSet<>(
          Comparator.comparing(String::length).reversed().thenComparing(Comparator.naturalOrder()));

  Keyring(Function<String, @Nullable String> source) {
    this.source = source;
  }

  /** The value, or null if this worker has none. */
  public @Nullable String get(String name) {
    String value = source.apply(name);
    if (value != null) {
      remember(value);
    }
    return value;
  }

  /** For an error. */
  public String scrub(String text) {
    return mask(text, 1);
  }

  /** For a reply's body, which is left as it is unless it holds a secret. */
  public byte[] scrub(byte[] body) {
    if (spellings.isEmpty()) {
      return body;
    }
    String text = new String(body, UTF_8);
    String masked = mask(text, MIN_CHARS_IN_OUTPUTS);
    byte[] asText = masked.equals(text) ? body : masked.getBytes(UTF_8);
    if (masked.equals(text) && text.indexOf('\\') < 0) {
      return body;
    }
    try {
      // JSON can spell a string in many ways, so look at the values.
      JsonNode tree = Json.parse(body).tree();
      JsonNode clean = scrub(tree);
      return clean.equals(tree) ? body : Json.of(clean).bytes();
    } catch (IllegalArgumentException notJson) {
      return asText;
    }
  }

  private JsonNode scrub(JsonNode node) {
    if (node.isObject()) {
      var object = NODES.objectNode();
      node.forEachEntry((key, value) -> object.set(mask(key, MIN_CHARS_IN_OUTPUTS), scrub(value)));
      return object;
    }
    if (node.isArray()) {
      return NODES.arrayNode().addAll(node.valueStream().map(this::scrub).toList());
    }
    String masked = mask(node.asText(), MIN_CHARS_IN_OUTPUTS);
    return masked.equals(node.asText()) ? node : NODES.textNode(masked);
  }

  private String mask(String text, int minChars) {
    String masked = text;
    for (String spelling : spellings) {
      if (spelling.length() >= minChars) {
        masked = masked.replace(spelling, MASK);
      }
    }
    return masked;
  }

  /** A tool may echo a secret as it got it: in a URL, in JSON inside JSON, or in Basic auth. */
  private void remember(String value) {
    String inUrl = URLEncoder.encode(value, UTF_8);
    String quoted = NODES.textNode(value).toString();
    spellings.add(value);
    spellings.add(inUrl);
    spellings.add(inUrl.replace("+", "%20").replace("%7E", "~").replace("*", "%2A"));
    spellings.add(quoted.substring(1, quoted.length() - 1));
    // Base 64 spells a text in one of three ways, according to what comes before it.
    byte[] bytes = value.getBytes(UTF_8);
    for (int skip = 0; skip < 3 && bytes.length - skip >= MIN_CHARS_IN_OUTPUTS; skip++) {
      int end = bytes.length - (bytes.length - skip) % 3;
      spellings.add(Base64.getEncoder().encodeToString(Arrays.copyOfRange(bytes, skip, end)));
    }
  }
}
