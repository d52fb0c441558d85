package dev.forkline.core.shard.copies;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.model.Ordering;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * When earlier leaders can last have called each tool, going by what they committed. That is all
 * there is to know of a read whose leader and worker are both lost.
 */
final class InheritedReads {
  private record Place(String namespace, String program, int turn, boolean guesses) {}

  /** A read that may have left until the new leader came, or else only until the turn did. */
  private record Read(long anyRequest, boolean untilSeated, long timeoutMillis) {}

  private final long seatedAt;
  private final Map<Place, List<Read>> byPlace = new HashMap<>();
  private final Map<Long, Long> lastSentAt = new HashMap<>();
  private final Map<Long, Long> timeouts = new HashMap<>();

  InheritedReads(long seatedAt) {
    this.seatedAt = seatedAt;
  }

  void add(Prefix inherited) {
    Submission workflow = inherited.submission();
    var place =
        new Place(
            workflow.key().namespace(),
            workflow.program(),
            inherited.length(),
            workflow.mode() == Mode.SPECULATIVE);
    long turnAt = Math.min(inherited.confirmedAt(), seatedAt);
    for (Read read : byPlace.computeIfAbsent(place, _ -> readsOf(inherited, place))) {
      lastSentAt.merge(read.anyRequest, read.untilSeated ? seatedAt : turnAt, Math::max);
      timeouts.merge(read.anyRequest, read.timeoutMillis, Math::max);
    }
  }

  /** 0 if they cannot have called the tool of this request. */
  long lastSentAt(long request) {
    return lastSentAt.getOrDefault(Hashes.withAnyArgs(request), 0L);
  }

  /** The longest that they can have given such a call, or 0. */
  long timeoutMillis(long request) {
    return timeouts.getOrDefault(Hashes.withAnyArgs(request), 0L);
  }

  private static List<Read> readsOf(Prefix prefix, Place place) {
    var reads = new ArrayList<Read>();
    List<Step> steps = prefix.runbook().steps();
    for (Step step : steps.stream().filter(prefix::isRead).toList()) {
      addReads(reads, prefix, place, step);
      Step hint = step.hint();
      if (hint != null && place.guesses) {
        addReads(reads, prefix, place, hint);
      }
    }
    return reads;
  }

  private static void addReads(List<Read> reads, Prefix prefix, Place place, Step step) {
    Tool tool = prefix.tool(step);
    long request = Hashes.ofAnyRequest(place.namespace, tool);
    // The tool may have been given a shorter one since.
    long timeout =
        Math.max(step.limits(tool).tool().timeoutMillis(), prefix.pinnedTool(step).timeoutMillis());
    if (step.index() <= place.turn) {
      reads.add(new Read(request, step.index() == place.turn, timeout));
      return;
    }
    List<Step> steps = prefix.runbook().steps();
    List<Step> barriers =
        steps.subList(place.turn, step.index()).stream()
            .filter(earlier -> Ordering.holdsBack(prefix::tool, earlier, step))
            .toList();
    boolean scouted =
        place.guesses
            && !barriers.isEmpty()
            && Ordering.mayStartEarly(prefix::tool, step)
            && barriers.stream().allMatch(it -> it.mayBeSkipped() || Ordering.letsScoutsPass(it))
            && Ordering.holdsBackAChain(prefix::tool, steps, barriers.getFirst());
    if (scouted) {
      reads.add(new Read(request, true, timeout));
    } else if (tool.effect() != ToolEffect.LIVE_READ
        && barriers.stream().allMatch(Step::mayBeSkipped)) {
      // A guess that a barrier is skipped lasts only until its turn.
      reads.add(
          new Read(
              request, barriers.isEmpty() || barriers.getFirst().index() > place.turn, timeout));
    }
  }
}
