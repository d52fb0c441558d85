package dev.forkline.core.sharing;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The milestones that this node has heard of: a vector clock. A number can only be heard of after
 * it was given out, so a call that carries it was ordered later, whatever any clock says.
 */
final class VectorClock {
  private final String self;
  private final Map<String, Milestone> heard = new TreeMap<>();
  private Milestone own;

  VectorClock(String self, long life) {
    this.self = self;
    own = new Milestone(life, 0);
  }

  Milestone own() {
    return own;
  }

  /** A milestone that no call which has been ordered so far can carry. */
  Milestone advance() {
    own = new Milestone(own.life(), own.number() + 1);
    heard.put(self, own);
    return own;
  }

  void hear(String node, Milestone milestone) {
    if (milestone.number() > 0 && !node.equals(self)) {
      heard.merge(node, milestone, (known, told) -> known.hasReached(told) ? known : told);
    }
  }

  Map<String, Milestone> snapshot() {
    return Collections.unmodifiableMap(new TreeMap<>(heard));
  }

  void forgetAllBut(Collection<String> nodes) {
    heard.keySet().retainAll(nodes);
  }
}
