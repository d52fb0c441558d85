package dev.forkline.runbook;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.google.common.hash.Hashing;
import dev.forkline.runbook.json.CompressedText;
import dev.forkline.runbook.json.HalfPairs;
import dev.forkline.runbook.json.JsonText;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.Scratch;
import dev.forkline.runbook.json.Usage;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Immutable JSON text, as UTF-8 bytes on one line. Two are equal when their bytes are.
 *
 * <p>Outputs travel from a tool to the log and on to a client in this form, without becoming a
 * tree. Jackson writes one raw into JSON, and as binary into Smile or CBOR. The only spaces between
 * its tokens are the marks of {@link dev.forkline.runbook.json.Masks}, which {@link #parse} drops.
 *
 * <p>A worker hands an output on {@linkplain #compressed compressed}, and it is kept, logged and
 * stored so. That changes only what its methods cost. See journal/opaque-outputs.md.
 */
@JsonSerialize(using = JsonCodec.Writer.class)
@JsonDeserialize(using = JsonCodec.Parser.class)
public final class Json {
  public static final Json NULL = new Json("null".getBytes(UTF_8));

  private static final int DIGEST_BYTES = 16;
  private static final int MAX_UNPACKED_BYTES = 32 << 10;

  /** Names a text that is in a store. */
  public record StandIn(long id, int size) {}

  private static final Scratch EXPANDED = new Scratch();

  /** The text, or its {@link CompressedText}. */
  private final byte[] held;

  /** The text's size if it is compressed, and otherwise 0. */
  private final int expandedSize;

  private final @Nullable StandIn standIn;

  // Both are computed on first use. A race only computes the same value twice.
  private int hash;
  private @Nullable String digest;

  private Json(byte[] text) {
    this(text, 0, null);
  }

  private Json(byte[] held, int expandedSize, @Nullable StandIn standIn) {
    this.held = held;
    this.expandedSize = expandedSize;
    this.standIn = standIn;
  }

  /** A value that has a size, but no text. Only a store's records, and answers, hold these. */
  public static Json of(StandIn standIn) {
    return new Json(new byte[0], 0, standIn);
  }

  /** Null if it has its text. */
  public @Nullable StandIn standIn() {
    return standIn;
  }

  /**
   * Checks that the text is one JSON value, and keeps it, less any byte order mark and the space
   * between tokens. The caller must not change the array afterwards.
   *
   * @throws IllegalArgumentException if it is not JSON, or is nested too deeply
   */
  public static Json parse(byte[] text) {
    return new Json(JsonText.checked(text));
  }

  public static Json parse(String text) {
    return parse(HalfPairs.escapedIn(text));
  }

  /**
   * The canonical text of a value: keys are sorted, so equal trees give equal results. It sets no
   * limit, since a value that is as deep as it may be must still fit into a list or a report.
   */
  public static Json of(JsonNode tree) {
    return new Json(JsonText.canonical(tree, Integer.MAX_VALUE, Integer.MAX_VALUE));
  }

  /**
   * As {@link #of(JsonNode)}, but stops as soon as the text is too large.
   *
   * @throws IllegalArgumentException if it passes {@code maxBytes}, or is nested too deeply
   */
  public static Json of(JsonNode tree, int maxBytes) {
    return new Json(JsonText.canonical(tree, maxBytes, Limits.MAX_JSON_DEPTH));
  }

  /** As {@link #of(JsonNode)}, but the keys keep their order. */
  public static Json inOrder(JsonNode tree) {
    return new Json(JsonText.inOrder(tree, Integer.MAX_VALUE, Integer.MAX_VALUE));
  }

  /** As {@link #of(JsonNode, int)}, but the keys keep their order. */
  public static Json inOrder(JsonNode tree, int maxBytes) {
    return new Json(JsonText.inOrder(tree, maxBytes, Limits.MAX_JSON_DEPTH));
  }

  /** The list of the items, joined without parsing them. */
  public static Json array(List<Json> items) {
    long size = items.stream().mapToLong(Json::size).sum() + Math.max(1, items.size()) + 1;
    byte[] joined = new byte[Math.toIntExact(size)];
    int at = 0;
    for (Json item : items) {
      joined[at++] = ',';
      item.copyTo(joined, at);
      at += item.size();
    }
    joined[0] = '[';
    joined[joined.length - 1] = ']';
    return new Json(joined);
  }

  /** Text that was a {@code Json}'s own bytes before it was stored or sent. It is not checked. */
  public static Json trusted(byte[] text) {
    return new Json(text);
  }

  /** The {@link #blocks} and the size of one that was stored or sent. They are not checked. */
  public static Json trusted(byte[] blocks, int size) {
    return new Json(blocks, size, null);
  }

  /** An equal value that takes less room, if there is one. */
  public Json compressed() {
    byte[] blocks = expandedSize > 0 ? null : CompressedText.of(held);
    return blocks == null ? this : new Json(blocks, held.length, null);
  }

  /** Its {@link CompressedText}, which must not be changed. Null unless it is compressed. */
  public byte @Nullable [] blocks() {
    return expandedSize > 0 ? held : null;
  }

  /** The used parts, as {@link LazyView#of(Usage, byte[])} gives them. */
  public JsonNode view(Usage usage) {
    if (expandedSize == 0) {
      return LazyView.of(usage, bytes());
    }
    byte[] lent = EXPANDED.atLeast(expandedSize + 1);
    copyTo(lent, 0);
    lent[expandedSize] = '\n'; // A reader stops at the value's end, which a number does not show.
    JsonNode tree = LazyView.smallTree(usage, lent);
    return tree != null ? tree : LazyView.of(usage, expandedSize, this::bytes);
  }

  /** A tree that must not be changed. A large one is packed, so its heap is near its size. */
  public JsonNode view() {
    return isPackedInView() ? Usage.whole().readCompact(bytes()) : tree();
  }

  public boolean isPackedInView() {
    return size() > MAX_UNPACKED_BYTES;
  }

  /** A new tree, which the caller owns. It can take forty times the heap of the text. */
  public JsonNode tree() {
    return Usage.whole().read(bytes());
  }

  /** Whether both are one JSON value, whatever their keys' order. Here 1 and 1.0 are the same. */
  public boolean sameValue(Json other) {
    return equals(other) || sameValue(view(), other.view());
  }

  public static boolean sameValue(JsonNode one, JsonNode other) {
    return one.equals(Json::compareScalars, other);
  }

  private static int compareScalars(JsonNode a, JsonNode b) {
    if (a.isNumber() && b.isNumber()) {
      return a.decimalValue().compareTo(b.decimalValue());
    }
    return a.equals(b) ? 0 : 1;
  }

  /** The text, which the caller must not change. A compressed one is expanded at each call. */
  public byte[] bytes() {
    if (standIn != null) {
      throw new IllegalStateException(standIn + " has not been loaded");
    }
    if (expandedSize == 0) {
      return held;
    }
    byte[] text = new byte[expandedSize];
    copyTo(text, 0);
    return text;
  }

  /** Writes its text into an array. */
  public void copyTo(byte[] into, int offset) {
    if (expandedSize > 0) {
      CompressedText.expand(held, expandedSize, into, offset);
    } else {
      System.arraycopy(bytes(), 0, into, offset, held.length);
    }
  }

  /** That of its text. */
  public int size() {
    return standIn != null ? standIn.size() : expandedSize > 0 ? expandedSize : held.length;
  }

  /** The first 128 bits of the text's SHA-256, in hex. */
  public String digest() {
    String known = digest;
    if (known == null) {
      byte[] sum = Hashing.sha256().hashBytes(bytes()).asBytes();
      known = HexFormat.of().formatHex(sum, 0, DIGEST_BYTES);
      digest = known;
    }
    return known;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Json json
            && size() == json.size()
            && Objects.equals(standIn, json.standIn)
            && hasTextOf(json));
  }

  private boolean hasTextOf(Json other) {
    boolean same = expandedSize == other.expandedSize && Arrays.equals(held, other.held);
    // Two releases may compress one text differently.
    return same
        || ((expandedSize > 0 || other.expandedSize > 0) && Arrays.equals(bytes(), other.bytes()));
  }

  @Override
  public int hashCode() {
    int known = hash;
    if (known == 0) {
      known = Arrays.hashCode(standIn == null ? bytes() : held);
      hash = known;
    }
    return known;
  }

  @Override
  public String toString() {
    return standIn == null ? new String(bytes(), UTF_8) : standIn.toString();
  }
}
