package dev.forkline.runbook.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An object in a {@link PackedTree}'s cells: its size, and then the handles of each key and its
 * value, in their order. One that has more than a few then lists their numbers, sorted by key.
 */
public final class PackedMembers extends AbstractMap<String, JsonNode> {
  /** Among so many, a key is found by going through them all. */
  static final int FEW = 16;

  private final PackedTree tree;
  private final int handle;

  PackedMembers(PackedTree tree, int handle) {
    this.tree = tree;
    this.handle = handle;
  }

  /** An object's members by their keys, or null if it is not packed. */
  public static @Nullable List<Entry<String, JsonNode>> sortedIn(JsonNode object) {
    PackedTree.Part part = PackedTree.Part.of(object);
    return part == null ? null : new PackedMembers(part.tree(), part.handle()).sorted();
  }

  private List<Entry<String, JsonNode>> sorted() {
    if (size() <= FEW) {
      var few = new ArrayList<>(entrySet());
      few.sort(Entry.comparingByKey());
      return few;
    }
    List<Integer> order = Ints.asList(tree.cells).subList(cellOf(size()), cellOf(size()) + size());
    return Lists.transform(order, this::entry);
  }

  private Entry<String, JsonNode> entry(int member) {
    return Map.entry(key(member).textValue(), value(member));
  }

  PackedTree.Part part() {
    return new PackedTree.Part(tree, handle);
  }

  @Override
  public int size() {
    return tree.cells[PackedTree.placeOf(handle)];
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return key instanceof String name && find(name) >= 0;
  }

  @Override
  public @Nullable JsonNode get(@Nullable Object key) {
    int member = key instanceof String name ? find(name) : -1;
    return member < 0 ? null : value(member);
  }

  boolean isMasked(String key) {
    int member = find(key);
    return member >= 0 && key(member) instanceof Masks.Text;
  }

  private int cellOf(int member) {
    return PackedTree.placeOf(handle) + 1 + 2 * member;
  }

  private JsonNode key(int member) {
    return tree.inCell(cellOf(member));
  }

  private JsonNode value(int member) {
    return tree.inCell(cellOf(member) + 1);
  }

  private int find(String name) {
    if (size() > FEW) {
      return bisect(name);
    }
    int member = size() - 1;
    while (member >= 0 && !key(member).textValue().equals(name)) {
      member--;
    }
    return member;
  }

  private int bisect(String name) {
    for (int low = 0, high = size() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int member = tree.cells[cellOf(size()) + middle];
      int order = key(member).textValue().compareTo(name);
      if (order == 0) {
        return member;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }

  @Override
  public Set<Entry<String, JsonNode>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return PackedMembers.this.size();
      }

      @Override
      public Iterator<Entry<String, JsonNode>> iterator() {
        return new Entries();
      }
    };
  }

  private final class Entries implements Iterator<Entry<String, JsonNode>> {
    private int next;

    @Override
    public boolean hasNext() {
      return next < size();
    }

    @Override
    public Entry<String, JsonNode> next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return entry(next++);
    }
  }
}
