package dev.forkline.core.predictor;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Makes clues of objects' fields. It keeps the names that it has made, so that each is built and
 * hashed once. Thread-safe.
 */
public final class ClueNames {
  private static final int MAX_PER_OBJECT = 12;
  private static final int MAX_DEPTH = 2;

  /** Users choose the keys. Past so many, a name is made anew each time. */
  private static final int MAX_KEPT = 256;

  private final String name;
  private final AtomicInteger kept;
  private final Map<String, ClueNames> fields = new ConcurrentHashMap<>();

  public ClueNames(String name) {
    this(name, new AtomicInteger());
  }

  private ClueNames(String name, AtomicInteger kept) {
    this.name = name;
    this.kept = kept;
  }

  /** A clue for each of an object's first fields, and for those of the objects inside it. */
  public List<Clue> fieldsOf(JsonNode object) {
    var clues = new ArrayList<Clue>(Math.min(object.size(), MAX_PER_OBJECT));
    collect(object, 0, clues);
    return clues;
  }

  private void collect(JsonNode value, int depth, List<Clue> clues) {
    if (!value.isObject() || depth > MAX_DEPTH) {
      clues.add(Clue.of(name, value));
      return;
    }
    for (var field : value.properties()) {
      if (clues.size() < MAX_PER_OBJECT && field.getKey().length() <= Clue.MAX_CHARS) {
        field(field.getKey()).collect(field.getValue(), depth + 1, clues);
      }
    }
  }

  private ClueNames field(String key) {
    ClueNames field = fields.get(key);
    if (field == null) {
      field = new ClueNames(name + "." + key, kept);
      if (kept.get() < MAX_KEPT && fields.putIfAbsent(key, field) == null) {
        kept.incrementAndGet();
      }
    }
    return field;
  }
}
