package dev.forkline.core.shard.permits;

import dev.forkline.core.guard.Quota;
import dev.forkline.core.guard.ToolId;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.PendingFacts;
import dev.forkline.core.state.Allowance;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this leader's calls within an {@link Allowance} that is in the log. The allowance runs a
 * little ahead of them, so that under steady load no call waits for it.
 */
public final class Allowances {
  /** How long an allowance is good for. It is renewed halfway. */
  private static final long TERM_MILLIS = 3_000;

  /** How soon one that has grown too large is cut back. A successor would idle the excess. */
  private static final long REVIEW_MILLIS = 250;

  /** Past this, naming every idle worker costs the log more than adding each as it is picked. */
  private static final int WORKERS_PER_BUSY_ONE = 32;

  private static final int NAME_BYTES = 150;

  /** Where a call is open, and whether a declared limit counts it. */
  public record Place(String namespace, Tool tool, WorkerId worker, boolean counted) {
    ToolId id() {
      return new ToolId(namespace, tool.name());
    }
  }

  /** A tool that has moved may have calls open in several {@code pools}. */
  private record Use(Tool tool, int calls, List<String> pools) {
    Use plus(Use other) {
      boolean slower = other.tool.timeoutMillis() > tool.timeoutMillis();
      return new Use(
          slower ? other.tool : tool,
          calls + other.calls,
          pools.containsAll(other.pools)
              ? pools
              : Stream.concat(pools.stream(), other.pools.stream()).distinct().toList());
    }

    Use withRoom() {
      return new Use(tool, calls + calls / 4, pools);
    }

    boolean holds(Use other) {
      return calls >= other.calls
          && tool.timeoutMillis() >= other.tool.timeoutMillis()
          && pools.containsAll(other.pools);
    }
  }

  private record Bound(Set<WorkerId> workers, Map<ToolId, Use> uses, long until) {}

  public final InheritedSlots inheritance;

  private final Context context;
  private final Alarms.Alarm review;
  private final Map<ToolId, Use> uses = new HashMap<>();
  private final Map<WorkerId, Integer> callsByWorker = new LinkedHashMap<>();

  /** The one that is committed, and then those on their way. A successor could find any of them. */
  private final Deque<Bound> bounds = new ArrayDeque<>();

  private boolean inheritanceShrank;

  /** Every permit that has not ended. One can outlive the write or the step that it was for. */
  final Set<AttemptPermit> permits = new LinkedHashSet<>();

  public Allowances(Context context) {
    this.context = context;
    review = context.alarms.make(this::review);
    inheritance = new InheritedSlots(context, this, this::onInheritanceShrank);
    bounds.add(new Bound(Set.of(), Map.of(), inheritance.until()));
  }

  public void endPermits() {
    List.copyOf(permits)
        .forEach(permit -> permit.end(permit.undispatched ? new Outcome.NotSent() : null, 0));
  }

  public Place place(String namespace, Tool tool, WorkerId worker) {
    return new Place(namespace, tool, worker, context.node.gate().countsExactly(tool));
  }

  void opened(Place place) {
    if (place.counted()) {
      String pool = place.tool().pool();
      uses.merge(
          place.id(),
          new Use(place.tool(), 1, pool == null ? List.of() : List.of(pool)),
          Use::plus);
      callsByWorker.merge(place.worker(), 1, Integer::sum);
    }
  }

  void closed(Place place) {
    if (place.counted()) {
      uses.compute(place.id(), (_, use) -> lessOne(use));
      callsByWorker.computeIfPresent(place.worker(), (_, calls) -> calls > 1 ? calls - 1 : null);
      reviewSoon();
    }
  }

  private static @Nullable Use lessOne(@Nullable Use use) {
    return use == null || use.calls() == 1
        ? null
        : new Use(use.tool(), use.calls() - 1, use.pools());
  }

  /**
   * Allows for a call that has just been {@link #opened}. Returns false if it must not be ordered
   * until the log has caught up.
   */
  public boolean allow(Place place, long withinMillis) {
    if (!place.counted()) {
      return true;
    }
    long leavesBy = context.now() + withinMillis;
    if (!covers(bounds.getLast(), place, leavesBy + TERM_MILLIS / 2)) {
      log(leavesBy + TERM_MILLIS);
    }
    return bounds.stream().allMatch(bound -> covers(bound, place, leavesBy));
  }

  private boolean covers(Bound bound, Place place, long leavesBy) {
    Use allowed = bound.uses().get(place.id());
    return allowed != null
        && allowed.holds(uses.getOrDefault(place.id(), allowed))
        && bound.workers().contains(place.worker())
        && leavesBy <= bound.until();
  }

  private void onInheritanceShrank() {
    inheritanceShrank = true;
    reviewSoon();
  }

  /** Has the allowance cut back, if it is then much more than is in use. */
  public void reviewSoon() {
    if (inheritanceShrank || !bounds.getLast().uses().isEmpty()) {
      review.ringBy(context.now() + REVIEW_MILLIS);
    }
  }

  private void review() {
    Bound last = bounds.getLast();
    if (inheritanceShrank
        || last.uses().entrySet().stream().anyMatch(it -> isHalfIdle(it.getKey(), it.getValue()))
        || !workers().containsAll(last.workers())) {
      log(last.until());
    }
  }

  private boolean isHalfIdle(ToolId tool, Use allowed) {
    Use use = uses.get(tool);
    return use == null || 2 * use.calls() <= allowed.calls();
  }

  /** A lost worker stays for as long as a call of its own counts. */
  private Set<WorkerId> workers() {
    var workers = new LinkedHashSet<>(callsByWorker.keySet());
    List<WorkerId> all = context.node.workers().all();
    if (all.size() <= (long) WORKERS_PER_BUSY_ONE * workers.size()) {
      workers.addAll(all);
    }
    return workers;
  }

  private void log(long until) {
    var allowed = new TreeMap<ToolId, Use>();
    uses.forEach((tool, use) -> allowed.put(tool, toAllow(tool, use)));
    var bound = new Bound(workers(), allowed, Math.max(until, bounds.getLast().until()));
    var all = new ArrayList<>(inheritance.left());
    if (!allowed.isEmpty()) {
      all.add(allowance(bound));
    }
    inheritanceShrank = false;
    bounds.add(bound);
    long bytes =
        all.stream().mapToLong(it -> it.tools().size() + it.workers().size()).sum() * NAME_BYTES;
    context.pendingFacts.record(PendingFacts.SHARD, this, new Fact.Allowed(all), bytes);
    context.pendingFacts.eventually(PendingFacts.SHARD, bounds::removeFirst);
  }

  /** Cutting back to the count of the moment would have the next chance rise wait again. */
  private Use toAllow(ToolId tool, Use use) {
    Use last = bounds.getLast().uses().get(tool);
    return last != null && last.holds(use) && !isHalfIdle(tool, last) ? last : use.withRoom();
  }

  private Allowance allowance(Bound bound) {
    var tools = new ArrayList<Allowance.Calls>();
    bound
        .uses()
        .forEach(
            (id, use) ->
                tools.add(
                    new Allowance.Calls(
                        id.namespace(),
                        id.name(),
                        Quota.of(use.tool()).concurrency(),
                        use.tool().timeoutMillis(),
                        use.calls(),
                        use.pools().isEmpty() ? null : use.pools())));
    return new Allowance(context.seat.term(), List.copyOf(bound.workers()), tools, bound.until());
  }
}
