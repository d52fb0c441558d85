package dev.forkline.runbook.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Collections2;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A small object's members, in their order and read-only. It takes a quarter of the heap that a
 * {@code LinkedHashMap} does, and keeps none of its views.
 */
final class FewMembers extends AbstractMap<String, JsonNode> {
  /** A key is found by going through them all. */
  static final int MAX = 8;

  private final Object[] keysAndValues;

  FewMembers(JsonNode object) {
    keysAndValues = new Object[2 * object.size()];
    int at = 0;
    for (var member : object.properties()) {
      keysAndValues[at++] = member.getKey();
      keysAndValues[at++] = member.getValue();
    }
  }

  @Override
  public int size() {
    return keysAndValues.length / 2;
  }

  @Override
  public @Nullable JsonNode get(@Nullable Object key) {
    for (int at = 0; at < keysAndValues.length; at += 2) {
      if (keysAndValues[at].equals(key)) {
        return (JsonNode) keysAndValues[at + 1];
      }
    }
    return null;
  }

  @Override
  public Set<String> keySet() {
    return new View<>(at -> (String) keysAndValues[at]);
  }

  @Override
  public Collection<JsonNode> values() {
    return Collections2.transform(entrySet(), Entry::getValue);
  }

  @Override
  public Set<Entry<String, JsonNode>> entrySet() {
    return new View<>(
        at -> Map.entry((String) keysAndValues[at], (JsonNode) keysAndValues[at + 1]));
  }

  private final class View<T> extends AbstractSet<T> {
    private final IntFunction<T> memberAt;

    View(IntFunction<T> memberAt) {
      this.memberAt = memberAt;
    }

    @Override
    public int size() {
      return FewMembers.this.size();
    }

    @Override
    public Iterator<T> iterator() {
      return new Iterator<>() {
        private int next;

        @Override
        public boolean hasNext() {
          return next < size();
        }

        @Override
        public T next() {
          if (!hasNext()) {
            throw new NoSuchElementException();
          }
          return memberAt.apply(2 * next++);
        }
      };
    }
  }
}
