package dev.forkline.runbook.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands where a view would, but keeps no large tree. It parses its text when an expression asks,
 * and uses that tree again until the collector takes it. It is never JSON's null, and equals only
 * itself. Any thread may use it.
 */
public final class LazyView {
  /** The largest tree that is kept, as {@link TreeSize} measures it. */
  private static final int KEPT_SIZE = 2048;

  private static final int QUICKLY_PARSED_BYTES = 256 << 10;

  /** For each byte: the text, and its characters at two bytes each while their array grows. */
  private static final int HEAP_PER_BYTE = 6;

  /** For each value: its cells, while their array grows. */
  private static final int HEAP_PER_VALUE = 24;

  /** An object's members are nodes in a map until it ends. */
  private static final int HEAP_PER_OPEN_MEMBER = 160;

  /** Parsing no more than this takes a megabyte or two at most. */
  private static final int UNWEIGHED_BYTES = 64 << 10;

  private final Usage usage;
  private final int textBytes;
  private final Predicate<JsonNode> mayKeep;
  private volatile Supplier<byte[]> text;
  private volatile @Nullable JsonNode small;
  private volatile WeakReference<@Nullable JsonNode> large = new WeakReference<>(null);

  private LazyView(Usage usage, int textBytes, Supplier<byte[]> text, Predicate<JsonNode> mayKeep) {
    this.mayKeep = mayKeep;
    this.usage = usage;
    this.textBytes = textBytes;
    this.text = text;
  }

  /** The used parts of a text: as a tree if that is small, and else lazily. */
  public static JsonNode of(Usage usage, byte[] text) {
    JsonNode tree = smallTree(usage, text);
    return tree != null ? tree : of(usage, text.length, () -> text);
  }

  /** Null unless the used parts of the array's first value are small. It keeps no part of that. */
  public static @Nullable JsonNode smallTree(Usage usage, byte[] text) {
    return usage.readWithin(text, KEPT_SIZE);
  }

  /** The used parts of a text that is not JSON's null, and is not even fetched until then. */
  public static JsonNode of(Usage usage, int textBytes, Supplier<byte[]> text) {
    return of(usage, textBytes, text, _ -> true);
  }

  /** The same, but even a small tree is kept only if {@code mayKeep} says so, on any thread. */
  public static JsonNode of(
      Usage usage, int textBytes, Supplier<byte[]> text, Predicate<JsonNode> mayKeep) {
    return new POJONode(new LazyView(usage, textBytes, text, mayKeep));
  }

  /** Null if the view is a tree. */
  public static @Nullable LazyView in(JsonNode view) {
    return view instanceof POJONode node && node.getPojo() instanceof LazyView lazy ? lazy : null;
  }

  /** Whether {@link #tree} is sure to take no more than a millisecond or two. */
  public boolean isQuick() {
    return small != null || textBytes <= QUICKLY_PARSED_BYTES;
  }

  public int textBytes() {
    return textBytes;
  }

  /** It is read-only, and the caller must not keep it. */
  public JsonNode tree() {
    return tree(_ -> {});
  }

  /** The same. Before each stage of a parse, {@code room} is told the heap that it needs in all. */
  public JsonNode tree(LongConsumer room) {
    JsonNode known = small;
    if (known == null) {
      room.accept((long) HEAP_PER_BYTE * textBytes);
      known = large.get();
    }
    if (known != null) {
      return known;
    }
    byte[] fetched = text();
    if (fetched.length > UNWEIGHED_BYTES) {
      room.accept(heapToParse(fetched));
    }
    JsonNode tree = usage.readCompact(fetched);
    if (TreeSize.isWithin(tree, KEPT_SIZE) && mayKeep.test(tree)) {
      small = tree;
    } else {
      large = new WeakReference<>(tree);
    }
    return tree;
  }

  private static long heapToParse(byte[] text) {
    long values = 1;
    int open = 0;
    int mostOpen = 0;
    var openOutside = new ArrayDeque<Integer>();
    for (int at = 0; at < text.length; at++) {
      switch (text[at]) {
        case '"' -> at = JsonText.endOfString(text, at);
        case ',', '[' -> values++;
        case ':' -> mostOpen = Math.max(mostOpen, ++open);
        case '{' -> {
          values++;
          openOutside.push(open);
        }
        case '}' -> open = openOutside.pop();
        default -> {}
      }
    }
    return (long) HEAP_PER_BYTE * text.length
        + HEAP_PER_VALUE * values
        + (long) HEAP_PER_OPEN_MEMBER * mostOpen;
  }

  public byte[] text() {
    return text.get();
  }

  /** Lets go of its text, which can be fetched from now on. */
  public void fetchFrom(Supplier<byte[]> source) {
    text = source;
  }
}
