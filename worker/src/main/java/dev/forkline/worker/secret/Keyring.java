package dev.forkline.worker.secret;

import static dev.forkline.runbook.json.Masks.MIN_SECRET_CHARS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Masks;
import dev.forkline.runbook.tool.Endpoint;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hands one call its secrets, and then takes them out of whatever the tool says back. */
public final class Keyring {

  private static final int USUAL_SECRET_BYTES = 16 << 10;
  private static final String STAND_IN = "x".repeat(3 * USUAL_SECRET_BYTES);

  /** A skim copies the reply. */
  private static final int MAX_SKIMMED_BYTES = 1 << 20;

  /** Far more than an error quotes. Masking all of a large text would copy it many times. */
  private static final int ERROR_CHARS = 64 << 10;

  /** So that a secret that holds another goes whole. */
  private static final Comparator<SecretEcho> LONGEST_FIRST =
      Comparator.<SecretEcho>comparingInt(it -> -it.text().length())
          .thenComparing(SecretEcho::text);

  private final Function<String, @Nullable String> source;

  private final Set<SecretEcho> spellings = new TreeSet<>(LONGEST_FIRST);
  private final Set<SecretEcho> onlyInErrors = new TreeSet<>(LONGEST_FIRST);
  private final Set<String> shortOnes = new HashSet<>();
  private boolean standIns;

  Keyring(Function<String, @Nullable String> source) {
    this.source = source;
  }

  /** While this is set, each secret that the worker has is given as a stand-in. */
  public void giveStandIns(boolean standIns) {
    this.standIns = standIns;
  }

  /** The value, or null if this worker has none. */
  public @Nullable String get(String name) {
    String value = source.apply(name);
    if (value != null && standIns) {
      // As long as any secret of its kind can be, once it is escaped for a URL.
      return value.getBytes(UTF_8).length <= USUAL_SECRET_BYTES
          ? STAND_IN
          : "x".repeat(3 * Secrets.MAX_BYTES);
    }
    if (value != null) {
      remember(value);
    }
    return value;
  }

  /**
   * @throws IOException if this worker has none
   */
  public String require(String name) throws IOException {
    String value = get(name);
    if (value == null) {
      throw new IOException("the worker has no secret \"" + name + "\"");
    }
    return value;
  }

  /** For an error, so of a long text it gives only the start. */
  public String scrub(String text) {
    var echoes = new TreeSet<>(LONGEST_FIRST);
    echoes.addAll(spellings);
    echoes.addAll(onlyInErrors);
    long unsafe = longestEchoChars();
    int end = (int) Math.min(text.length(), ERROR_CHARS + unsafe);
    // Undeclared UTF-16 has a zero beside each letter.
    String masked = mask(text.substring(0, end).replace("\0", ""), echoes, 1);
    // A secret that the cut has halved is not found, so all that could be of one goes too.
    return end == text.length()
        ? masked
        : masked.substring(0, (int) Math.max(0, masked.length() - unsafe));
  }

  private long longestEchoChars() {
    return Stream.concat(spellings.stream(), onlyInErrors.stream())
            .mapToLong(it -> it.text().length())
            .max()
            .orElse(0)
        * Escapes.MAX_CHARS_FOR_ONE;
  }

  /** For a reply. What is masked in it is marked, so that no expression takes it for the truth. */
  public Json scrub(Json reply) {
    return mayEcho(reply) ? scrubEachValue(reply) : reply;
  }

  Json scrubEachValue(Json reply) {
    return Json.trusted(Masks.apply(reply.bytes(), this::maskValue));
  }

  private boolean mayEcho(Json reply) {
    if (spellings.isEmpty()) {
      return false;
    }
    if (reply.size() > MAX_SKIMMED_BYTES) {
      return true;
    }
    String raw = new String(reply.bytes(), ISO_8859_1);
    return Escapes.mayHideLetters(raw)
        || spellings.stream().anyMatch(it -> raw.contains(it.anchor()));
  }

  /** For a body that an error will quote. JSON can spell a string in many ways. */
  public byte[] scrub(byte[] body) {
    // A character has at most three bytes, so this start is still long enough to be cut safely.
    long enough = 4 * (ERROR_CHARS + longestEchoChars());
    if (body.length > enough) {
      return scrub(new String(body, 0, (int) enough, UTF_8)).getBytes(UTF_8);
    }
    if (spellings.isEmpty()) {
      return body;
    }
    try {
      return scrub(Json.parse(body)).bytes();
    } catch (IllegalArgumentException notJson) {
      return maskValue(new String(body, UTF_8)).getBytes(UTF_8);
    }
  }

  private String maskValue(String text) {
    String whole = text.strip();
    return !shortOnes.isEmpty()
            && !whole.isEmpty()
            && whole.length() < MIN_SECRET_CHARS
            && spellings.stream().anyMatch(it -> it.text().equals(whole))
        ? Masks.TEXT
        : mask(text, spellings, MIN_SECRET_CHARS);
  }

  private static String mask(String text, Set<SecretEcho> echoes, int minChars) {
    String masked = text;
    for (SecretEcho spelling : echoes) {
      if (spelling.text().length() >= minChars) {
        masked = Escapes.replace(/* text= */ masked, spelling.text(), Masks.TEXT);
      }
    }
    return masked;
  }

  public void remember(String value) {
    spellings.addAll(SecretEcho.allOf(value));
    if (value.length() < MIN_SECRET_CHARS) {
      shortOnes.add(value);
    }
  }

  /** For one that may be a common word, which would spoil every output that holds it. */
  public void rememberForErrors(String value) {
    onlyInErrors.addAll(SecretEcho.allOf(value));
  }

  /**
   * A short secret cannot be looked for inside a text, but what carried it can: a header such as
   * {@code Bearer 1234}, a parameter such as {@code pin=1234}, or the path.
   */
  public void rememberCarriers(Endpoint endpoint, ToolRequest sent) {
    if (shortOnes.isEmpty()) {
      return;
    }
    List<String> parts = new ArrayList<>(List.of(sent.target().split("[?&]")));
    if (endpoint.body() instanceof Endpoint.Body.AsForm) {
      parts.addAll(List.of(new String(sent.body(), UTF_8).split("&")));
    }
    parts.removeIf(part -> !holdsShortOne(part));
    endpoint
        .headers()
        .forEach(
            (name, template) -> {
              String value = sent.headers().get(name);
              if (value != null && !template.usage(Variable.SECRETS).parts().isEmpty()) {
                parts.add(value);
              }
            });
    parts.stream()
        .filter(part -> part.length() >= MIN_SECRET_CHARS)
        .map(SecretEcho::of)
        .forEach(spellings::add);
  }

  private boolean holdsShortOne(String part) {
    return Stream.of(part.split("[/=]"))
        .anyMatch(value -> shortOnes.contains(URLDecoder.decode(value, UTF_8)));
  }
}
