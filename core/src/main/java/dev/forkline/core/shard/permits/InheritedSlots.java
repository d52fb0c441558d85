package dev.forkline.core.shard.permits;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.guard.Quota;
import dev.forkline.core.guard.ToolId;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Allowance;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Holds a place at its tool for each call that earlier leaders were allowed, until every worker
 * that could have the call has said what it has open, or the call must be over.
 */
public final class InheritedSlots {
  private record Places(Allowance.Calls calls, Deque<AttemptPermit> leases) {
    Allowance.Calls left() {
      return new Allowance.Calls(
          calls.namespace(),
          calls.tool(),
          calls.maxConcurrency(),
          calls.timeoutMillis(),
          leases.size(),
          calls.pools());
    }
  }

  /** What is not yet accounted for of one term's allowance. */
  private record Rest(long term, Set<WorkerId> unheard, Map<ToolId, Places> tools, long until) {
    boolean isSettled() {
      return unheard.isEmpty() || tools.values().stream().allMatch(it -> it.leases().isEmpty());
    }
  }

  private final Context context;
  private final Allowances allowances;
  private final Runnable onShrunk;
  private final List<Rest> rests = new ArrayList<>();

  InheritedSlots(Context context, Allowances allowances, Runnable onShrunk) {
    this.context = context;
    this.allowances = allowances;
    this.onShrunk = onShrunk;
    context.store.allowances().forEach(this::hold);
  }

  private void hold(Allowance allowance) {
    var rest =
        new Rest(
            allowance.term(),
            new LinkedHashSet<>(allowance.workers()),
            new LinkedHashMap<>(),
            allowance.until());
    rests.add(rest);
    for (Allowance.Calls calls : allowance.tools()) {
      var id = new ToolId(calls.namespace(), calls.tool());
      var quota = new Quota(calls.maxConcurrency(), 0, 0, calls.timeoutMillis());
      var places = new Places(calls, new ArrayDeque<>());
      rest.tools().put(id, places);
      for (int i = 0; i < calls.count(); i++) {
        CallGate.Permit permit = context.node.gate().adopted(id, quota, context.now());
        var lease = new AttemptPermit(context, allowances, permit, null, () -> onExpired(rest, id));
        lease.expireAfter(allowance.until(), 0, calls.timeoutMillis());
        places.leases().add(lease);
      }
    }
  }

  private void onExpired(Rest rest, ToolId tool) {
    rest.tools().remove(tool);
    rests.removeIf(Rest::isSettled);
    onShrunk.run();
  }

  /** A worker takes no more calls from earlier leaders, and those that it has are now counted. */
  public void heard(WorkerId worker, List<FromWorker.OpenRead> open) {
    for (Rest rest : rests) {
      if (rest.unheard().remove(worker)) {
        open.stream().filter(it -> it.call().term() == rest.term()).forEach(it -> free(rest, it));
        rest.tools().values().removeIf(places -> freeIfAllHeard(rest, places));
        onShrunk.run();
      }
    }
    rests.removeIf(Rest::isSettled);
  }

  /** One pool's silent worker must not keep the places of another's tools. */
  private static boolean freeIfAllHeard(Rest rest, Places places) {
    boolean allHeard = rest.unheard().stream().noneMatch(places.calls()::mayBeAt);
    if (allHeard) {
      places.leases().forEach(InheritedSlots::free);
    }
    return allHeard;
  }

  /** The workers that have yet to say what they have open. */
  public Stream<WorkerId> unheard() {
    return rests.stream().flatMap(rest -> rest.unheard().stream());
  }

  /** Those of the same workers. */
  public Stream<PoolId> pools() {
    return unheard().flatMap(worker -> Stream.ofNullable(worker.pool()));
  }

  private void free(Rest rest, FromWorker.OpenRead read) {
    Tool tool = Tool.of(read.tool());
    Places places = rest.tools().get(new ToolId(read.namespace(), tool.name()));
    if (context.node.gate().countsExactly(tool) && places != null && !places.leases().isEmpty()) {
      free(places.leases().remove());
    }
  }

  private static void free(AttemptPermit lease) {
    lease.end(new Outcome.NotSent(), 0);
  }

  /** When the last call of an earlier leader's can have left its worker. */
  long until() {
    return rests.stream().mapToLong(Rest::until).max().orElse(0);
  }

  /** What the next leader must hold in its turn. */
  List<Allowance> left() {
    return rests.stream().map(InheritedSlots::allowance).toList();
  }

  private static Allowance allowance(Rest rest) {
    var tools =
        rest.tools().values().stream().map(Places::left).filter(it -> it.count() > 0).toList();
    return new Allowance(rest.term(), List.copyOf(rest.unheard()), tools, rest.until());
  }
}
