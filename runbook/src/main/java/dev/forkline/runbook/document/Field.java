package dev.forkline.runbook.document;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Durations;
import dev.forkline.runbook.Wording;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A place in a document that is being checked.
 *
 * <p>A reader that meets a mistake records it and returns a stand-in, so that one pass finds them
 * all.
 */
public record Field(JsonNode node, JsonPointer at, String label, List<Mistake> mistakes) {
  public static Field root(JsonNode document, String label, List<Mistake> mistakes) {
    return new Field(document, JsonPointer.empty(), label, mistakes);
  }

  public Field get(String key) {
    return new Field(node.path(key), at.appendProperty(key), Wording.quote(key), mistakes);
  }

  /** The same place, for a second reading: its mistakes have been recorded already. */
  public Field checked() {
    return new Field(node, at, label, new ArrayList<>());
  }

  public boolean present() {
    return !node.isMissingNode();
  }

  public void reject(String cause, String fix) {
    mistakes.add(new Mistake(at, cause, fix));
  }

  /** Records a {@linkplain Mistake#isFlaw flaw}, and returns the error for whatever meets it. */
  public String flaw(String cause, String fix) {
    mistakes.add(new Mistake(at, cause, fix, true));
    return mistakes.getLast().explained();
  }

  public Field required(String key, String fix) {
    if (node.isObject() && !node.has(key)) {
      reject(Wording.quote(key) + " is missing.", fix);
    }
    return get(key);
  }

  /** Rejects those of the keys that are present, because they do not apply. */
  public void forbid(String reason, String... keys) {
    for (String key : keys) {
      if (node.has(key)) {
        get(key).reject(Wording.quote(key) + " " + reason + ".", "Remove it.");
      }
    }
  }

  /** Whether it is present and fits. Rejects it if it is present and does not. */
  public boolean expect(boolean fits, String wanted, String fix) {
    if (present() && !fits) {
      reject(label + " must be " + wanted + ", but is " + Wording.show(node) + ".", fix);
    }
    return present() && fits;
  }

  /** Expects an object with none but the given keys. */
  public boolean object(List<String> keys) {
    members()
        .forEach(
            (key, member) -> {
              if (!keys.contains(key)) {
                member.reject(
                    "unknown field " + member.label + ".",
                    Wording.fix(key, keys, "The fields here are " + String.join(", ", keys) + "."));
              }
            });
    return node.isObject();
  }

  public Map<String, Field> members() {
    var members = new LinkedHashMap<String, Field>();
    if (expect(node.isObject(), "an object", "Write it as key: value pairs.")) {
      node.properties().forEach(member -> members.put(member.getKey(), get(member.getKey())));
    }
    return members;
  }

  public List<Field> items() {
    if (!expect(node.isArray(), "a list", "Put it in [ ], or start each item with a dash.")) {
      return List.of();
    }
    return IntStream.range(0, node.size())
        .mapToObj(i -> new Field(node.get(i), at.appendIndex(i), "an item of " + label, mistakes))
        .toList();
  }

  public @Nullable String text() {
    return expect(node.isTextual(), "a string", node.isNull() ? "Fill it in." : "Put it in quotes.")
        ? node.textValue()
        : null;
  }

  public @Nullable String matching(Pattern form) {
    String text = text();
    if (text == null) {
      return null;
    }
    return expect(form.matcher(text).matches(), "a name", "Use the form " + form + ".")
        ? text
        : null;
  }

  public @Nullable String oneOf(List<String> choices) {
    String fix = Wording.fix(node.asText(), choices, "Choose one of those.");
    boolean fits = node.isTextual() && choices.contains(node.textValue());
    return expect(fits, "one of " + String.join(", ", choices), fix) ? node.textValue() : null;
  }

  public int integer(int min, int max, int otherwise) {
    boolean fits =
        node.canConvertToExactIntegral() // A program may well write 10 as 10.0.
            && node.canConvertToInt()
            && node.intValue() >= min
            && node.intValue() <= max;
    String fix = node.isTextual() ? "Write a number, without quotes." : "Change it.";
    return expect(fits, "a whole number from " + min + " to " + max, fix)
        ? node.intValue()
        : otherwise;
  }

  public long millis(long otherwise) {
    if (!expect(
        node.isTextual(), "a duration", "Write a number and one of ms, s, m, h, d, such as 30s.")) {
      return otherwise;
    }
    try {
      return Durations.parseMillis(node.textValue());
    } catch (IllegalArgumentException e) {
      reject(label + ": " + e.getMessage(), "");
      return 1;
    }
  }

  public long positiveMillis(long otherwise) {
    long millis = millis(otherwise);
    if (node.isTextual()) {
      expect(millis > 0, "longer than zero", "Lengthen it.");
    }
    return millis;
  }

  /** The items of a list, as names in sorted order. */
  public Set<String> setOf(Function<Field, @Nullable String> reader) {
    var names = new TreeSet<String>();
    items().forEach(item -> names.add(Objects.toString(reader.apply(item), "")));
    return Collections.unmodifiableSet(names);
  }
}
