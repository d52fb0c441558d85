package dev.forkline.core.guard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;

/** The gates that have nothing to say, longest at rest first. Only the newest are kept. */
final class RestingGates {
  /** They keep their counts and budgets, at about 2 KB each. */
  static final int MAX_KEPT = 2_000;

  private record Rest(ToolGate gate, long since) {}

  /** A gate is what refuses a late grant, so it stays until every lease before it has lapsed. */
  private final SequencedMap<ToolId, Rest> recent = new LinkedHashMap<>();

  private final SequencedMap<ToolId, ToolGate> kept = new LinkedHashMap<>();

  void add(ToolGate gate, long now) {
    kept.remove(gate.id);
    recent.putLast(gate.id, new Rest(gate, now));
  }

  /** Returns the gates that may go, unless they have been used again. */
  List<ToolGate> takeSpare(Predicate<ToolId> isDeleted, long now) {
    var spare = new ArrayList<ToolGate>();
    while (!recent.isEmpty() && now - recent.firstEntry().getValue().since > Pacing.LEASE_MILLIS) {
      ToolGate gate = requireNonNull(recent.pollFirstEntry()).getValue().gate;
      if (isDeleted.test(gate.id)) {
        spare.add(gate);
      } else {
        kept.put(gate.id, gate);
      }
    }
    while (kept.size() > MAX_KEPT) {
      spare.add(requireNonNull(kept.pollFirstEntry()).getValue());
    }
    return spare;
  }
}
