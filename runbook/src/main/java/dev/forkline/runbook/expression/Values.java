package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.UnsignedLong;
import dev.cel.common.values.CelByteString;
import dev.cel.common.values.NullValue;
import dev.forkline.runbook.json.Masks;
import dev.forkline.runbook.json.TimeNode;
import dev.forkline.runbook.json.TreeMaker;
import dev.forkline.runbook.json.TreePacker;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.AbstractList;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.RandomAccess;

/** Converts between JSON and CEL's values, losing no integer's digits. */
public final class Values {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final int MAX_UNPACKED_VALUES = 64;

  private static final class Items extends AbstractList<Object> implements RandomAccess {
    private final JsonNode array;

    Items(JsonNode array) {
      this.array = array;
    }

    @Override
    public Object get(int index) {
      return toCel(array.get(Objects.checkIndex(index, array.size())));
    }

    @Override
    public int size() {
      return array.size();
    }
  }

  private Values() {}

  /** A list or an object becomes a view, since a copy would take several times its heap. */
  public static Object toCel(JsonNode node) {
    return switch (node.getNodeType()) {
      case OBJECT -> new SortedMembers(node);
      case ARRAY -> new Items(node);
      case STRING ->
          switch (node) {
            case TimeNode time -> time.instant();
            case Masks.Text masked -> new Masked(masked.textValue());
            default -> node.textValue();
          };
      case NUMBER -> number(node);
      case BOOLEAN -> node.booleanValue();
      case NULL, MISSING, BINARY, POJO -> NullValue.NULL_VALUE;
    };
  }

  /** Whether this member of an object is an input that was {@link NotGiven}. */
  static boolean isNotGiven(Object container, Object key) {
    return container instanceof SortedMembers sorted
        && key instanceof String name
        && sorted.object.get(name) instanceof NotGiven;
  }

  private static Object number(JsonNode node) {
    if (!node.isIntegralNumber()) {
      return node.doubleValue();
    }
    if (node.canConvertToLong()) {
      return node.longValue();
    }
    BigInteger big = node.bigIntegerValue();
    if (big.signum() > 0 && big.bitLength() <= Long.SIZE) {
      return UnsignedLong.valueOf(big);
    }
    return new Numbers.Huge(big);
  }

  /** An empty optional becomes a missing node. */
  static JsonNode toJson(Object value) {
    return toJson(value, Dialect.ORIGINAL);
  }

  public static JsonNode toJson(Object value, Dialect dialect) {
    return valuesLeft(value, MAX_UNPACKED_VALUES) >= 0
        ? toJson(value, dialect, TreeMaker.PLAIN)
        : TreePacker.detached(TreePacker.make(maker -> toJson(value, dialect, maker)));
  }

  /** What is left of {@code most} after those in the value. It stops once that is negative. */
  private static int valuesLeft(Object value, int most) {
    Collection<?> parts =
        switch (value) {
          case Collection<?> items -> items;
          case Map<?, ?> map -> map.values();
          case Optional<?> optional -> optional.stream().toList();
          default -> List.of();
        };
    int left = most - parts.size();
    if (left >= 0 && !parts.isEmpty()) {
      for (var part = parts.iterator(); left >= 0 && part.hasNext(); ) {
        left = valuesLeft(part.next(), left);
      }
    }
    return left;
  }

  private static JsonNode toJson(Object value, Dialect dialect, TreeMaker maker) {
    return switch (value) {
      case String text -> NODES.textNode(text);
      case Boolean truth -> NODES.booleanNode(truth);
      case Long integer -> NODES.numberNode(integer.longValue());
      case UnsignedLong integer -> NODES.numberNode(integer.bigIntegerValue());
      case Numbers.Huge(var integer) -> NODES.numberNode(integer);
      case Double fraction when Double.isFinite(fraction) ->
          NODES.numberNode(fraction.doubleValue());
      case Double fraction ->
          throw new ExpressionException(
              "JSON has no number "
                  + Numbers.text(fraction)
                  + "; pass it as text with string(), or test for it with math.isFinite()");
      case Masked(String text) -> new Masks.Text(text);
      case NullValue _ -> NODES.nullNode();
      case Instant instant -> new TimeNode(instant);
      case Duration duration -> NODES.textNode(seconds(duration) + "s");
      case CelByteString bytes ->
          NODES.textNode(Base64.getEncoder().encodeToString(bytes.toByteArray()));
      case Optional<?> optional ->
          optional.isPresent() ? toJson(optional.get(), dialect, maker) : NODES.missingNode();
      case Collection<?> items -> {
        ArrayNode array = maker.newList();
        items.forEach(item -> array.add(toJson(item, dialect, maker)));
        yield maker.finish(array);
      }
      case SortedMembers sorted when dialect != Dialect.ORIGINAL ->
          maker instanceof TreePacker ? sorted.object : TreePacker.detached(sorted.object);
      case Map<?, ?> map -> maker.finish(object(map, dialect, maker));
      default -> throw new ExpressionException("its value has no JSON form");
    };
  }

  private static JsonNode object(Map<?, ?> map, Dialect dialect, TreeMaker maker) {
    ObjectNode object = NODES.objectNode();
    var masked = new HashSet<String>();
    map.forEach(
        (key, value) -> {
          if (key instanceof Masked(String text)) {
            masked.add(text);
          }
          if (!((key instanceof Masked(String text) ? text : key) instanceof String name)) {
            throw new ExpressionException("a JSON object's keys must be strings");
          }
          JsonNode member = toJson(value, dialect, maker);
          if (!member.isMissingNode()) {
            object.set(name, member);
          }
        });
    return masked.isEmpty() ? object : new Masks.Keyed(object, masked);
  }

  private static String seconds(Duration duration) {
    return BigDecimal.valueOf(duration.toSeconds())
        .add(BigDecimal.valueOf(duration.toNanosPart(), 9))
        .stripTrailingZeros()
        .toPlainString();
  }
}
