package dev.forkline.core.speculation;

import dev.forkline.core.speculation.Planner.Plan;
import dev.forkline.core.speculation.Planner.Want;
import java.util.List;

/** A plan while it is being made. */
final class PlanDraft {
  final long now;
  final List<Want> wants;
  private long againAt = Long.MAX_VALUE;

  PlanDraft(List<Want> sureReads, long now) {
    this.now = now;
    wants = sureReads;
  }

  void lookAgainIn(double millis) {
    lookAgainAt(now + 1 + (long) millis);
  }

  void lookAgainAt(long time) {
    againAt = Math.min(againAt, time);
  }

  /** Whether nothing would bring another plan within so long. */
  boolean looksAgainAfter(double millis) {
    return now + millis < againAt;
  }

  Plan plan() {
    return new Plan(wants, againAt);
  }
}
