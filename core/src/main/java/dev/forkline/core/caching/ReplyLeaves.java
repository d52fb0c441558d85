package dev.forkline.core.caching;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

/**
 * A reply's values, by their places in it, for comparing it with others. All times count as equal,
 * since they differ whatever was asked. Past the first values, it keeps one sum for each column,
 * which is a place without its indexes, so that an id in every row hides no other column.
 */
final class ReplyLeaves {
  private static final JsonFactory JSON = new JsonFactory();
  private static final int MAX_LEAVES = 10_000;
  private static final int COLUMNS = 1_024;
  private static final Pattern NUMBER =
      Pattern.compile("-?\\d{1,20}(\\.\\d{1,20})?([eE][-+]?\\d{1,3})?");

  /** A date with a time of day, or the seconds to nanoseconds since 1970 of 2014 to 2065. */
  private static final Pattern TIME =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d[T ]\\d\\d:\\d\\d\\S{0,20}|(1[4-9]|2\\d)\\d{8}(\\d{3}){0,3}(\\.\\d+)?");

  /** What a value says of whether anything was found. */
  private enum Sort {
    ZERO,
    NUMBER,
    EMPTY_LIST,
    LIST,

    /** Null, false, or an empty text or object. */
    NOTHING,

    OTHER;

    boolean isNumeric() {
      return this == ZERO || this == NUMBER;
    }
  }

  private static final Set<String> NOTHINGS = Set.of("null", "false", "");

  private record Leaf(Sort sort, int hash, int hashWithoutEchoes) {
    Leaf plus(Leaf other) {
      Sort mixed = sort.isNumeric() && other.sort.isNumeric() ? Sort.NUMBER : Sort.OTHER;
      return new Leaf(sort == other.sort ? sort : mixed, hash + other.hash, 0);
    }
  }

  /** By a hash of the place, so that a deep reply with long names takes little room. */
  private final Map<Long, Leaf> leaves;

  private ReplyLeaves(Map<Long, Leaf> leaves) {
    this.leaves = leaves;
  }

  static ReplyLeaves of(Json reply, EchoedArgs echoes) {
    var leaves = new HashMap<Long, Leaf>();
    try (JsonParser parser = JSON.createParser(reply.bytes())) {
      parser.nextToken();
      read(parser, 0, 0, echoes, leaves);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new ReplyLeaves(leaves);
  }

  private static void read(
      JsonParser parser, long place, long column, EchoedArgs echoes, Map<Long, Leaf> leaves)
      throws IOException {
    boolean isSummed = leaves.size() >= MAX_LEAVES;
    Leaf leaf;
    if (parser.currentToken() == JsonToken.START_ARRAY) {
      int items = 0;
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        read(parser, mix(place, items++), mix(column, 0), echoes, leaves);
      }
      leaf = new Leaf(items == 0 ? Sort.EMPTY_LIST : Sort.LIST, items, items);
    } else if (parser.currentToken() == JsonToken.START_OBJECT) {
      leaf = new Leaf(Sort.NOTHING, 0, 0);
      while (parser.nextToken() != JsonToken.END_OBJECT) {
        int name = parser.currentName().hashCode();
        parser.nextToken();
        read(parser, mix(~place, name), mix(~column, name), echoes, leaves);
        leaf = null;
      }
    } else {
      String text = parser.getText();
      if (beginsAsANumber(text) && TIME.matcher(text).matches()) {
        leaf = isSummed ? null : new Leaf(Sort.OTHER, 0, 0);
      } else {
        int withoutEchoes = isSummed ? 0 : echoes.removeFrom(text).hashCode();
        leaf = new Leaf(sortOf(text), text.hashCode(), withoutEchoes);
      }
    }
    if (leaf != null && isSummed) {
      var placed = new Leaf(leaf.sort(), Long.hashCode(mix(place, leaf.hash())), 0);
      leaves.merge(-1L - Math.floorMod(column, COLUMNS), placed, Leaf::plus);
    } else if (leaf != null) {
      leaves.put(place, leaf);
    }
  }

  private static Sort sortOf(String text) {
    if (beginsAsANumber(text) && NUMBER.matcher(text).matches()) {
      return Double.parseDouble(text) == 0 ? Sort.ZERO : Sort.NUMBER;
    }
    return NOTHINGS.contains(text) ? Sort.NOTHING : Sort.OTHER;
  }

  /** It spares most texts the patterns, since a leader reads the whole reply. */
  private static boolean beginsAsANumber(String text) {
    return !text.isEmpty() && (text.charAt(0) == '-' || Character.isDigit(text.charAt(0)));
  }

  private static long mix(long one, int other) {
    return Long.rotateLeft((one + other + 1) * 0x9E3779B97F4A7C15L, 29);
  }

  /** The places at which the two differ. */
  Set<Long> differences(ReplyLeaves other) {
    var places = new HashSet<>(leaves.keySet());
    places.addAll(other.leaves.keySet());
    places.removeIf(place -> Objects.equals(leaves.get(place), other.leaves.get(place)));
    return places;
  }

  ReplyLeaves without(Set<Long> places) {
    var rest = new HashMap<>(leaves);
    rest.keySet().removeAll(places);
    return new ReplyLeaves(rest);
  }

  /** Whether it has a number other than zero there, as a measurement does. */
  boolean measuresAt(long place) {
    Leaf leaf = leaves.get(place);
    return leaf != null && leaf.sort() == Sort.NUMBER;
  }

  /** Whether it reads as "no hits": all its lists are empty, or it has none and only zeros. */
  boolean isBlank() {
    return !has(Sort.LIST) && (has(Sort.EMPTY_LIST) || (has(Sort.ZERO) && !has(Sort.NUMBER)));
  }

  private boolean has(Sort sort) {
    return leaves.values().stream().anyMatch(leaf -> leaf.sort() == sort);
  }

  /** Replies that may say "no hits" have one hash if they differ only in repeating their calls. */
  long hash() {
    boolean mayLackHits = has(Sort.NOTHING) || has(Sort.ZERO) || has(Sort.EMPTY_LIST);
    ToIntFunction<Leaf> hash = mayLackHits ? Leaf::hashWithoutEchoes : Leaf::hash;
    return leaves.entrySet().stream()
        .mapToLong(it -> mix(it.getKey(), hash.applyAsInt(it.getValue())))
        .sum();
  }
}
