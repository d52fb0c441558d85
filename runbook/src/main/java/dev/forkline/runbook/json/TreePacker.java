package dev.forkline.runbook.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.primitives.Ints;
import dev.forkline.runbook.json.PackedTree.Kind;
import dev.forkline.runbook.json.PackedTree.Part;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Makes a {@link PackedTree}, so that a value's nodes are never all on the heap at once. */
public final class TreePacker implements TreeMaker {
  /** A longer text stays a node, since it would be copied each time that it is read. */
  private static final int MAX_PACKED_CHARS = 255;

  /** So many keys stay nodes too, and each is kept only once. */
  private static final int MAX_SHARED_KEYS = 64;

  private static final int NODE_BYTES = 64;

  private final PackedTree tree = new PackedTree();
  private final Map<String, Integer> sharedKeys = new HashMap<>();
  private final IdentityHashMap<JsonNode, Integer> constants = new IdentityHashMap<>(2);
  private int usedCells;

  private TreePacker() {}

  /** The read-only tree that {@code making} gives, which must have finished it. */
  public static JsonNode make(Function<TreeMaker, JsonNode> making) {
    var packer = new TreePacker();
    JsonNode root = making.apply(packer);
    packer.trim();
    return root;
  }

  /** A read-only list of what {@code filling} adds. */
  public static JsonNode list(Consumer<ArrayNode> filling) {
    return make(
        maker -> {
          ArrayNode list = maker.newList();
          filling.accept(list);
          return maker.finish(list);
        });
  }

  /** An equal value that keeps no much larger tree on the heap, as a part of a packed one would. */
  public static JsonNode detached(JsonNode value) {
    Part part = Part.of(value);
    return part != null
            && part.tree().heapBytes > NODE_BYTES * MAX_SHARED_KEYS
            && TreeSize.isWithin(value, Ints.saturatedCast(part.tree().heapBytes / 2))
        ? make(maker -> maker.finish(value))
        : value;
  }

  @Override
  public ArrayNode newList() {
    return new OpenList(new Handles());
  }

  @Override
  public JsonNode finish(JsonNode container) {
    return tree.node(pack(container));
  }

  private void trim() {
    tree.cells = Arrays.copyOf(tree.cells, usedCells);
    tree.chars.trimToSize();
    tree.nodes.trimToSize();
    tree.heapBytes += (long) Integer.BYTES * usedCells + tree.chars.length();
  }

  private int pack(JsonNode value) {
    Part part = value.isContainerNode() ? Part.of(value) : null;
    if (part != null && part.tree().equals(tree)) {
      return part.handle();
    }
    return switch (value) {
      case TimeNode time -> keep(time);
      case Masks.Text masked -> text(Kind.MASKED_TEXT, masked);
      case TextNode text -> text(Kind.TEXT, text);
      case IntNode number -> integer(number.intValue());
      case LongNode number -> bits(Kind.LONG, number.longValue());
      case DoubleNode number -> bits(Kind.DOUBLE, Double.doubleToRawLongBits(number.doubleValue()));
      case ObjectNode object -> object(object);
      case OpenList list -> list.handles.store();
      case ArrayNode list -> {
        var handles = new Handles();
        list.forEach(handles::add);
        yield handles.store();
      }
      default -> value.isNumber() ? keep(value) : constants.computeIfAbsent(value, this::keep);
    };
  }

  private int keep(JsonNode value) {
    tree.heapBytes += NODE_BYTES + (value.isTextual() ? value.textValue().length() : 0);
    tree.nodes.add(value);
    return Kind.NODE.at(tree.nodes.size() - 1);
  }

  private int text(Kind kind, TextNode node) {
    String text = node.textValue();
    if (text.length() > MAX_PACKED_CHARS) {
      return keep(node);
    }
    int at = tree.chars.length();
    tree.chars.append((char) text.length()).append(text);
    return kind.at(at);
  }

  private int integer(int number) {
    int handle = Kind.SMALL_INT.at(number);
    return PackedTree.placeOf(handle) == number ? handle : bits(Kind.INT, number);
  }

  private int bits(Kind kind, long bits) {
    int at = reserve(2);
    tree.cells[at] = (int) (bits >> Integer.SIZE);
    tree.cells[at + 1] = (int) bits;
    return kind.at(at);
  }

  private int object(ObjectNode object) {
    int size = object.size();
    boolean sorts = size > PackedMembers.FEW;
    Set<String> masked = Masks.keysOf(object);
    var keys = new String[size];
    var cells = new int[(sorts ? 3 : 2) * size];
    int number = 0;
    for (var member : object.properties()) {
      String key = member.getKey();
      cells[2 * number] =
          masked.contains(key) ? text(Kind.MASKED_TEXT, new Masks.Text(key)) : key(key);
      cells[2 * number + 1] = pack(member.getValue());
      keys[number++] = key;
    }
    if (sorts) {
      Integer[] sorted = IntStream.range(0, size).boxed().toArray(Integer[]::new);
      Arrays.sort(sorted, Comparator.comparing(member -> keys[member]));
      for (int i = 0; i < size; i++) {
        cells[2 * size + i] = sorted[i];
      }
    }
    Kind kind = object instanceof Masks.Keyed ? Kind.MASKED_OBJECT : Kind.OBJECT;
    return container(kind, size, cells, cells.length);
  }

  private int key(String key) {
    Integer known = sharedKeys.get(key);
    if (known != null) {
      return known;
    }
    return sharedKeys.size() < MAX_SHARED_KEYS
        ? sharedKeys.computeIfAbsent(key, _ -> keep(new TextNode(key)))
        : text(Kind.TEXT, new TextNode(key));
  }

  private int container(Kind kind, int size, int[] cells, int count) {
    int at = reserve(1 + count);
    tree.cells[at] = size;
    System.arraycopy(cells, 0, tree.cells, at + 1, count);
    return kind.at(at);
  }

  private int reserve(int count) {
    tree.cells = Ints.ensureCapacity(tree.cells, usedCells + count, usedCells / 2);
    usedCells += count;
    return usedCells - count;
  }

  /** Packs each item as it is added. */
  private final class Handles extends AbstractList<JsonNode> {
    private int[] handles = new int[4];
    private int size;

    @Override
    public boolean add(JsonNode item) {
      handles = Ints.ensureCapacity(handles, size + 1, size / 2);
      handles[size++] = pack(item);
      return true;
    }

    @Override
    public JsonNode get(int index) {
      return tree.node(handles[index]);
    }

    @Override
    public int size() {
      return size;
    }

    int store() {
      return container(Kind.LIST, size, handles, size);
    }
  }

  @SuppressWarnings("unchecked") // ArrayNode narrows a generic method, and its subclass is blamed.
  private static final class OpenList extends ArrayNode {
    private static final long serialVersionUID = 1;
    private final transient Handles handles;

    OpenList(Handles handles) {
      super(JsonNodeFactory.instance, handles);
      this.handles = handles;
    }
  }
}
