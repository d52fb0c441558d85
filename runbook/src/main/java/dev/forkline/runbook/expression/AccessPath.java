package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.runbook.json.Masks;
import dev.forkline.runbook.json.Usage;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A variable followed by constant keys and indexes, such as {@code steps.q.result[0].metric}.
 *
 * <p>These are the only way in which an expression reaches a value. So they give its dependencies
 * and its {@link Usage} exactly, and each is followed on the JSON tree, with only its end
 * converted.
 *
 * @param ofEach if it leads to a list of rounds that is only looped over, what is read of each
 */
public record AccessPath(
    Variable variable, List<Hop> hops, Purpose purpose, @Nullable List<AccessPath> ofEach) {
  public AccessPath(Variable variable, List<Hop> hops, Purpose purpose) {
    this(variable, hops, purpose, null);
  }

  /**
   * One selection. If it is optional ({@code .?key}), a miss here or later is no error, unless the
   * value is of a kind that could never have that part. An index below 0 counts from the end.
   */
  public record Hop(String key, boolean isIndex, boolean optional) {
    /** A view's keys are these very strings, so a look-up compares no text. */
    public Hop {
      key = key.intern();
    }

    @Nullable JsonNode from(JsonNode node) {
      if (isIndex) {
        int index = Integer.parseInt(key);
        return node.get(index < 0 ? node.size() + index : index);
      }
      return Masks.keysOf(node).contains(key) ? null : node.get(key);
    }

    boolean fits(JsonNode node) {
      return isIndex ? node.isArray() : node.isObject();
    }

    boolean mayBeMaskedIn(JsonNode node) {
      return Masks.keysOf(node).stream().anyMatch(masked -> Masks.mayHide(masked, key));
    }
  }

  /** What the expression wants to know about the end of the path. */
  public enum Purpose {
    VALUE,
    /** Its size. */
    SIZE,
    /** Whether it is null. */
    NULLNESS,
    /** Whether it is there. */
    PRESENCE
  }

  AccessPath then(Hop hop) {
    return new AccessPath(variable, Stream.concat(hops.stream(), Stream.of(hop)).toList(), purpose);
  }

  /** The same read of one of its members. */
  public AccessPath then(String key) {
    return then(new Hop(key, false, false));
  }

  AccessPath forPurpose(Purpose wanted) {
    return new AccessPath(variable, hops, wanted);
  }

  /** The path that goes on from this one's end. */
  public AccessPath then(List<Hop> more, Purpose wanted) {
    return new AccessPath(variable, Stream.concat(hops.stream(), more.stream()).toList(), wanted);
  }

  /** The first key, such as a step's id, or null if the variable is read as a whole. */
  public @Nullable String member() {
    return hops.isEmpty() ? null : hops.getFirst().key();
  }

  /** What this reads of its variable. */
  public Usage usage() {
    Usage usage =
        switch (purpose) {
          case VALUE -> Usage.whole();
          case SIZE -> Usage.size();
          case NULLNESS, PRESENCE -> Usage.kind();
        };
    for (Hop hop : hops.reversed()) {
      usage = usage.under(hop.key());
    }
    return usage;
  }

  public boolean isOptional() {
    for (int i = 0; i < hops.size(); i++) {
      if (hops.get(i).optional()) {
        return true;
      }
    }
    return false;
  }

  /** The value at the end, or a missing node where a miss is allowed. */
  JsonNode follow(Bindings bindings) {
    JsonNode member = hops.isEmpty() ? null : bindings.member(variable, hops.getFirst().key());
    JsonNode node = member == null ? bindings.get(variable) : member;
    boolean optional = member != null && hops.getFirst().optional();
    for (int i = member == null ? 0 : 1; i < hops.size(); i++) {
      optional |= hops.get(i).optional();
      JsonNode next = hops.get(i).from(node);
      boolean asks = optional || (purpose == Purpose.PRESENCE && i == hops.size() - 1);
      if (next instanceof NotGiven) {
        next = asks ? null : NullNode.getInstance();
      }
      if (next == null) {
        Hop hop = hops.get(i);
        boolean absent = node.isNull() || (hop.fits(node) && !hop.mayBeMaskedIn(node));
        if (absent && asks) {
          return MissingNode.getInstance();
        }
        throw miss(i, node);
      }
      node = next;
    }
    return node;
  }

  /** Says nothing of the node but its kind, since a view and a whole output agree on no more. */
  private ExpressionException miss(int failed, JsonNode node) {
    var path = new AccessPath(variable, hops.subList(0, failed), purpose);
    Hop hop = hops.get(failed);
    String wanted = hop.isIndex() ? "item " + hop.key() : "key \"" + hop.key() + "\"";
    if (hop.mayBeMaskedIn(node)) {
      return new ExpressionException(path + " has a key " + Masked.WHY);
    }
    String why = hop.fits(node) ? "" : " is " + Expression.kindOf(node) + ", so it";
    return new ExpressionException(path + why + " has no " + wanted);
  }

  @Override
  public String toString() {
    var path = new StringBuilder(variable.word());
    for (Hop hop : hops) {
      path.append(hop.isIndex() ? "[" + hop.key() + "]" : "." + hop.key());
    }
    return path.toString();
  }
}
