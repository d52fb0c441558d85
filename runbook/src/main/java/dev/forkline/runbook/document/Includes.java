package dev.forkline.runbook.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.Usage;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A stored runbook carries the sources of those that it includes, as they were when it was applied.
 * So its source alone says what it means, wherever it is kept or sent.
 */
public final class Includes {
  /** Holds them by name. An export writes it, for copies that are out of date. */
  public static final String FIELD = "included";

  private Includes() {}

  /** Each {@code include} of a definition, which need not be valid. */
  public static List<Field> namedIn(Field runbook) {
    return entriesOf(runbook)
        .flatMap(entry -> Stream.concat(Stream.of(entry), entriesOf(entry)))
        .map(entry -> entry.get("include"))
        .filter(name -> name.node().isTextual())
        .toList();
  }

  private static Stream<Field> entriesOf(Field holder) {
    return holder.node().path("steps").isArray()
        ? holder.get("steps").items().stream()
        : Stream.empty();
  }

  /** The source to store. */
  public static Json joined(Json written, SortedMap<String, Json> included) {
    if (included.isEmpty()) {
      return written;
    }
    var whole = (ObjectNode) written.tree();
    ObjectNode sources = whole.putObject(FIELD);
    included.forEach((name, source) -> sources.set(name, source.tree()));
    return Json.inOrder(whole);
  }

  /** A stored source as its author wrote it. */
  public static Json written(Json source) {
    return hasAny(source) ? Json.inOrder(((ObjectNode) source.tree()).without(FIELD)) : source;
  }

  /** The stored sources that a stored source includes directly. */
  public static Map<String, Json> of(Json source) {
    var sources = new TreeMap<String, Json>();
    if (hasAny(source)) {
      source.tree().path(FIELD).forEachEntry((name, each) -> sources.put(name, Json.inOrder(each)));
    }
    return sources;
  }

  private static boolean hasAny(Json source) {
    return Usage.kind().under(FIELD).read(source.bytes()).has(FIELD);
  }

  /** The names of all that a stored source includes, at any depth. */
  public static Stream<String> namesWithin(JsonNode source) {
    return source
        .path(FIELD)
        .propertyStream()
        .flatMap(each -> Stream.concat(Stream.of(each.getKey()), namesWithin(each.getValue())));
  }

  /** 1 if it includes none. */
  public static int depthOf(JsonNode source) {
    return 1 + source.path(FIELD).valueStream().mapToInt(Includes::depthOf).max().orElse(0);
  }
}
