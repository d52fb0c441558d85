package dev.forkline.runbook.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.expression.RoundLists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One list of steps as it is written out: a runbook's, or one round's. It says what the names mean
 * that its expressions use.
 */
public final class StepList {
  /** What an id stands for: the step at {@code first}, or a block that begins there. */
  public record Named(int first, @Nullable Block block) {}

  /** Null for the workflow's own runbook. */
  public final @Nullable Block owner;

  /** -1 unless it is a round. */
  public final int round;

  /** The runbook in whose text it stands. */
  public final Field runbook;

  public final Inputs inputs;
  public final int first;
  private final Map<String, Named> own = new LinkedHashMap<>();
  private @Nullable Set<String> repeats;

  private StepList(@Nullable Block owner, int round, Field runbook, Inputs inputs, int first) {
    this.owner = owner;
    this.round = round;
    this.runbook = runbook;
    this.inputs = inputs;
    this.first = first;
  }

  static StepList ofRunbook(Field runbook, @Nullable Block owner, int first) {
    return new StepList(owner, -1, runbook, new Inputs(runbook.get("inputs")), first);
  }

  static StepList ofRound(Block repeat, int round, int first) {
    return new StepList(repeat, round, repeat.outer.runbook, repeat.outer.inputs, first);
  }

  public boolean isRound() {
    return round >= 0;
  }

  /** Itself and those around it, innermost first. */
  public Stream<StepList> outwards() {
    return Stream.concat(Stream.of(this), owner == null ? Stream.empty() : owner.outer.outwards());
  }

  public String fullId(String id) {
    return owner == null ? id : owner.id + (isRound() ? "." + round : "") + "." + id;
  }

  /** The names of the included runbooks that it is in. */
  public List<String> includedRunbooks() {
    return owner == null
        ? List.of()
        : outwards()
            .filter(list -> list.owner != null && !list.isRound())
            .map(list -> list.runbook.node().path("name").asText())
            .toList();
  }

  /** Returns false if the id is taken. */
  boolean add(String id, Named named) {
    return own.putIfAbsent(id, named) == null;
  }

  /** A round also sees the steps around its {@code repeat}, unless it has one of the same id. */
  public @Nullable Named find(String id) {
    Named named = own.get(id);
    return named == null && isRound() ? requireNonNull(owner).outer.find(id) : named;
  }

  /** All that {@link #find} finds. */
  public Map<String, Named> visible() {
    if (!isRound()) {
      return own;
    }
    var all = new LinkedHashMap<>(requireNonNull(owner).outer.own);
    all.putAll(own);
    return all;
  }

  public RoundLists roundLists(boolean hasItem) {
    if (repeats == null) {
      repeats =
          round > 0
              ? requireNonNull(owner).lists.getFirst().roundLists(false).repeats()
              : Set.copyOf(
                  Maps.filterValues(visible(), it -> it.block() != null && it.block().repeats())
                      .keySet());
    }
    return new RoundLists(repeats, isRound() && !hasItem);
  }
}
