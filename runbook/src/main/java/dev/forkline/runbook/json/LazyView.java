package dev.forkline.runbook.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.lang.ref.WeakReference;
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

  /** Lists within lists come nearest to it. */
  private static final int MAX_HEAP_PER_BYTE = 20;

  private final Usage usage;
  private final int textBytes;
  private volatile Supplier<byte[]> text;
  private volatile @Nullable JsonNode small;
  private volatile WeakReference<@Nullable JsonNode> large = new WeakReference<>(null);

  private LazyView(Usage usage, int textBytes, Supplier<byte[]> text) {
    this.usage = usage;
    this.textBytes = textBytes;
    this.text = text;
  }

  /** The used parts of a text: as a tree if that is small, and else lazily. */
  public static JsonNode of(Usage usage, byte[] text) {
    JsonNode tree = usage.readWithin(text, KEPT_SIZE);
    return tree != null ? tree : of(usage, text.length, () -> text);
  }

  /** The used parts of a text that is not JSON's null, and is not even fetched until then. */
  public static JsonNode of(Usage usage, int textBytes, Supplier<byte[]> text) {
    return new POJONode(new LazyView(usage, textBytes, text));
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

  /** The most heap that {@link #tree} can take. */
  public long maxTreeBytes() {
    return small != null ? 0 : (long) textBytes * MAX_HEAP_PER_BYTE;
  }

  /** It is read-only, and the caller must not keep it. */
  public JsonNode tree() {
    JsonNode known = small != null ? small : large.get();
    if (known != null) {
      return known;
    }
    JsonNode tree = usage.readCompact(text());
    if (TreeSize.isWithin(tree, KEPT_SIZE)) {
      small = tree;
    } else {
      large = new WeakReference<>(tree);
    }
    return tree;
  }

  public byte[] text() {
    return text.get();
  }

  /** Lets go of its text, which can be fetched from now on. */
  public void fetchFrom(Supplier<byte[]> source) {
    text = source;
  }
}
