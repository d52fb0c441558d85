package dev.forkline.runbook.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * JSON values in three arrays, at 4 to 12 bytes each beside their characters, where Jackson's nodes
 * take up to 200. A read-only node is made each time that a value is read. {@link TreePacker} fills
 * it, and any thread may read it after that.
 *
 * <p>A value is named by a handle: an int with its {@link Kind}, and a place in one of the arrays.
 */
final class PackedTree {
  enum Kind {
    /** In {@link #nodes}. */
    NODE,
    /** The place is the number itself. */
    SMALL_INT,
    /** Like the next two, in two cells. */
    INT,
    LONG,
    DOUBLE,
    /** In {@link #chars}, after a character that is its length. */
    TEXT,
    MASKED_TEXT,
    /** A cell for its size, and one for each item's handle. */
    LIST,
    /** In the cells, as {@link PackedMembers} reads them. */
    OBJECT,
    MASKED_OBJECT;

    @SuppressWarnings("EnumOrdinal") // A handle never leaves the process.
    int at(int place) {
      return place << KIND_BITS | ordinal();
    }
  }

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final Kind[] KINDS = Kind.values();
  private static final int KIND_BITS = 4;

  int[] cells = new int[8];
  final StringBuilder chars = new StringBuilder();
  final ArrayList<JsonNode> nodes = new ArrayList<>();

  /** About what the three take. */
  long heapBytes;

  /** Where a list or an object is packed. */
  record Part(PackedTree tree, int handle) {
    /** Null for any other node. */
    static @Nullable Part of(JsonNode node) {
      return switch (node) {
        case ListView list -> list.items.part();
        case ObjectView object -> object.members.part();
        case Masks.Keyed keyed when keyed.members() instanceof PackedMembers members ->
            members.part();
        default -> null;
      };
    }
  }

  static int placeOf(int handle) {
    return handle >> KIND_BITS;
  }

  JsonNode inCell(int cell) {
    return node(cells[cell]);
  }

  JsonNode node(int handle) {
    int at = placeOf(handle);
    return switch (KINDS[handle & ((1 << KIND_BITS) - 1)]) {
      case NODE -> nodes.get(at);
      case SMALL_INT -> NODES.numberNode(at);
      case INT -> NODES.numberNode((int) bits(at));
      case LONG -> NODES.numberNode(bits(at));
      case DOUBLE -> NODES.numberNode(Double.longBitsToDouble(bits(at)));
      case TEXT -> NODES.textNode(text(at));
      case MASKED_TEXT -> new Masks.Text(text(at));
      case LIST -> new ListView(new Items(handle));
      case OBJECT -> new ObjectView(new PackedMembers(this, handle));
      case MASKED_OBJECT -> {
        var members = new PackedMembers(this, handle);
        yield new Masks.Keyed(members, Sets.filter(members.keySet(), members::isMasked));
      }
    };
  }

  private long bits(int at) {
    return (long) cells[at] << Integer.SIZE | Integer.toUnsignedLong(cells[at + 1]);
  }

  private String text(int at) {
    return chars.substring(at + 1, at + 1 + chars.charAt(at));
  }

  private final class Items extends AbstractList<JsonNode> implements RandomAccess {
    private final int handle;

    Items(int handle) {
      this.handle = handle;
    }

    Part part() {
      return new Part(PackedTree.this, handle);
    }

    @Override
    public int size() {
      return cells[placeOf(handle)];
    }

    @Override
    public JsonNode get(int index) {
      return inCell(placeOf(handle) + 1 + Objects.checkIndex(index, size()));
    }
  }

  @SuppressWarnings("unchecked") // ArrayNode narrows a generic method, and its subclass is blamed.
  private static final class ListView extends ArrayNode {
    private static final long serialVersionUID = 1;
    private final transient Items items;

    ListView(Items items) {
      super(NODES, items);
      this.items = items;
    }
  }

  @SuppressWarnings("unchecked") // So does ObjectNode.
  private static final class ObjectView extends ObjectNode {
    private static final long serialVersionUID = 1;
    private final transient PackedMembers members;

    ObjectView(PackedMembers members) {
      super(NODES, members);
      this.members = members;
    }
  }
}
