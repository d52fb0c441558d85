package dev.forkline.runbook.file;

import dev.forkline.runbook.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;

/**
 * The values in one file.
 *
 * @param stop why the rest of the file could not be read, if it could not
 */
record Parsed(String file, List<Tree> trees, @Nullable Problem stop) {
  private static final Pattern LOOKS_LIKE_JSON = Pattern.compile("[\\s\\[]*+\\{\\s*+\"");

  /**
   * Reads JSON or YAML. JSON has a parser of its own because YAML's refuses its tabs, and because
   * {@code 1.10} is not ambiguous there.
   *
   * @param jsonExpected says of text that is not JSON whether it was meant to be, or may be YAML's
   *     flow style
   */
  private static Parsed from(
      SourceFile file, Predicate<String> jsonExpected, boolean allFreeText, int maxBytes) {
    String text;
    try {
      text = decode(file.bytes());
    } catch (UnreadableException e) {
      return new Parsed(file.name(), List.of(), e.in(file.name()));
    }
    String start = text.stripLeading();
    if (start.startsWith("{") || start.startsWith("[") || start.startsWith("/")) {
      Parsed json = parse(file.name(), text, maxBytes, JsonSyntax::read);
      if (json.stop() == null || jsonExpected.test(start)) {
        return json;
      }
    }
    return parse(file.name(), text, maxBytes, (yaml, to) -> YamlSyntax.read(yaml, to, allFreeText));
  }

  static Parsed from(SourceFile file) {
    return from(file, _ -> isNamedJson(file), false, Limits.MAX_FILE_BYTES);
  }

  /** Any value in an input may be free text. */
  static Parsed fromInput(SourceFile file) {
    return from(file, _ -> isNamedJson(file), true, Limits.MAX_FILE_BYTES);
  }

  private static boolean isNamedJson(SourceFile file) {
    return file.name().toLowerCase(Locale.ROOT).endsWith(".json");
  }

  /** A body has no name to tell by. If its first key is in double quotes, it is held to JSON. */
  static Parsed fromBody(SourceFile body) {
    return from(
        body, text -> LOOKS_LIKE_JSON.matcher(text).lookingAt(), false, Limits.MAX_DOCUMENT_BYTES);
  }

  /** A body that must be JSON, and may be as large as a file. */
  static Parsed fromJson(SourceFile body) {
    try {
      return parse(body.name(), decode(body.bytes()), Limits.MAX_FILE_BYTES, JsonSyntax::read);
    } catch (UnreadableException e) {
      return new Parsed(body.name(), List.of(), e.in(body.name()));
    }
  }

  private static Parsed parse(
      String file, String text, int maxBytes, BiConsumer<String, TreeBuilder> syntax) {
    var builder = new TreeBuilder(maxBytes);
    try {
      syntax.accept(text, builder);
      return new Parsed(file, builder.trees(), null);
    } catch (UnreadableException e) {
      return new Parsed(file, builder.trees(), e.in(file));
    }
  }

  private static String decode(byte[] bytes) {
    if (bytes.length > Limits.MAX_FILE_BYTES) {
      throw new UnreadableException(
          1,
          "the file is larger than the limit of " + Limits.MAX_FILE_BYTES + " bytes.",
          "Split it.");
    }
    try (var reader = new YamlUnicodeReader(new ByteArrayInputStream(bytes))) {
      return reader.readAllAsString();
    } catch (IOException e) {
      throw new UnreadableException(
          1,
          "the file's encoding is not UTF-8, nor UTF-16 with a byte order mark.",
          "Save it as UTF-8.");
    }
  }
}
