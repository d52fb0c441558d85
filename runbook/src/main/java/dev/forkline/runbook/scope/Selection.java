package dev.forkline.runbook.scope;

import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is left of a path, as it is followed into a {@link Formula}.
 *
 * @param detours how many more times it may go on through another path. Past that, or once its
 *     effort is spent, it takes a value whole, which only makes that harder to guess.
 */
public record Selection(
    List<AccessPath.Hop> hops,
    AccessPath.Purpose purpose,
    @Nullable List<AccessPath> ofEach,
    int detours,
    Effort effort) {
  private static final int MAX_DETOURS = 16;

  static final Selection WHOLE = new Selection(List.of(), AccessPath.Purpose.VALUE, new Effort());

  static final Selection KIND = new Selection(List.of(), AccessPath.Purpose.NULLNESS, new Effort());

  /** Bounds the formulas that the paths of one runbook make together. */
  static final class Effort {
    private int left = 100_000;

    boolean covers(int formulas) {
      left = Math.max(-1, left - formulas);
      return left >= 0;
    }
  }

  Selection(List<AccessPath.Hop> hops, AccessPath.Purpose purpose, Effort effort) {
    this(hops, purpose, null, MAX_DETOURS, effort);
  }

  Selection(AccessPath access, Effort effort) {
    this(access.hops(), access.purpose(), access.ofEach(), MAX_DETOURS, effort);
  }

  boolean isWhole() {
    return hops.isEmpty() && purpose == AccessPath.Purpose.VALUE && ofEach == null;
  }

  boolean wantsSize() {
    return hops.isEmpty() && purpose == AccessPath.Purpose.SIZE;
  }

  public @Nullable String key() {
    return hops.isEmpty() ? null : hops.getFirst().key();
  }

  Selection rest() {
    return new Selection(hops.subList(1, hops.size()), purpose, ofEach, detours, effort);
  }

  /** All of the member that it begins with. */
  Selection member() {
    return new Selection(hops.subList(0, 1), AccessPath.Purpose.VALUE, null, detours, effort);
  }

  /** The same, from the start of a path that leads to its own. Null if it may go no further. */
  @Nullable Selection after(AccessPath path) {
    return detours > 0 && effort.covers(1)
        ? new Selection(path.then(hops, purpose).hops(), purpose, ofEach, detours - 1, effort)
        : null;
  }

  public Usage usage() {
    return new AccessPath(Variable.STEPS, hops, purpose).usage();
  }
}
