package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterators;
import dev.forkline.runbook.json.Masks;
import dev.forkline.runbook.json.PackedMembers;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object as CEL sees it. It is sorted, so that a loop does not depend on the order in which
 * a tool wrote it. If it is passed on whole, it has its own order again.
 */
final class SortedMembers extends AbstractMap<Object, Object> {
  final JsonNode object;
  private @Nullable List<Entry<String, JsonNode>> sorted;

  SortedMembers(JsonNode object) {
    this.object = object;
  }

  @Override
  public int size() {
    return object.size();
  }

  boolean hasOnlyTextKeys() {
    return Masks.keysOf(object).isEmpty();
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return key instanceof Masked(String text)
        ? Masks.keysOf(object).contains(text)
        : key instanceof String name && object.has(name) && !Masks.keysOf(object).contains(name);
  }

  @Override
  public @Nullable Object get(@Nullable Object key) {
    return containsKey(key)
        ? Values.toCel(object.get(key instanceof Masked(String text) ? text : (String) key))
        : null;
  }

  @Override
  public Set<Entry<Object, Object>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return object.size();
      }

      @Override
      public Iterator<Entry<Object, Object>> iterator() {
        return Iterators.transform(sorted().iterator(), SortedMembers.this::toCel);
      }
    };
  }

  private List<Entry<String, JsonNode>> sorted() {
    var packed = PackedMembers.sortedIn(object);
    if (packed != null) {
      return packed; // To keep them would undo the packing.
    }
    if (sorted == null) {
      sorted = new ArrayList<>(object.properties());
      sorted.sort(Entry.comparingByKey());
    }
    return sorted;
  }

  private Entry<Object, Object> toCel(Entry<String, JsonNode> member) {
    String key = member.getKey();
    return Map.entry(
        Masks.keysOf(object).contains(key) ? new Masked(key) : key,
        Values.toCel(member.getValue()));
  }
}
