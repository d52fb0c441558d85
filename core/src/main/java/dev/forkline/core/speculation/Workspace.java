package dev.forkline.core.speculation;

import java.util.Arrays;

/**
 * The memory in which one thread makes its plans. No plan reads what an earlier one left. It holds
 * only numbers, so it keeps no workflow alive, and the collector need not watch it.
 */
final class Workspace {
  private static final ThreadLocal<Workspace> OWN = ThreadLocal.withInitial(Workspace::new);

  final Paths paths = new Paths();
  final ForkLevel[] levels = new ForkLevel[GuessableFacets.REACH];
  final SampledFutures.Rows samples = new SampledFutures.Rows();

  /** By facet, the list of its likely values. {@link Paths#SURE} until that is worked out. */
  int[] likelyValues = new int[0];

  private Workspace() {
    Arrays.setAll(levels, ForkLevel::new);
  }

  /** This thread's own, cleared for a runbook with so many facets. */
  static Workspace cleared(int facets) {
    Workspace own = OWN.get();
    own.paths.clear();
    if (own.likelyValues.length < facets) {
      own.likelyValues = new int[facets];
    }
    Arrays.fill(own.likelyValues, 0, facets, Paths.SURE);
    return own;
  }
}
