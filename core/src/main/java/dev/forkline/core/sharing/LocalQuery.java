package dev.forkline.core.sharing;

import dev.forkline.core.state.CallId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One query at one node: the reads that want it, and the open calls that they know of. However many
 * reads there are, the keeper hears one question at a time, and sends each reply once.
 */
final class LocalQuery {
  /** A keeper that is silent for so long is passed over. */
  private static final long KEEPER_MILLIS = 400;

  /** No read waits longer for leave to call, whatever else is stuck. */
  private static final long MAX_WAIT_MILLIS = 600;

  /** Room for a call and its hedge. */
  private static final int MAX_UNCLEARED = 2;

  private static final long REPEAT_QUESTION_MILLIS = KeptQuery.WATCH_MILLIS / 2;

  /** For another node's call, {@code dueAt} ends it. For this node's, it says to offer it again. */
  private record Open(SharedCall call, String keeper, long dueAt) {}

  private record Asked(String keeper, Requirement requirement, boolean wouldCall, long at) {
    long overAt() {
      return at + (wouldCall ? KEEPER_MILLIS : REPEAT_QUESTION_MILLIS);
    }
  }

  private final SharedReads node;
  private final SharedQuery query;
  private final Timers.Timer timer;
  private final Map<CallId, Open> open = new LinkedHashMap<>();
  private final Set<CallSearch> seekers = new LinkedHashSet<>();

  /** Those with no match that would call the tool, and since when. */
  private final SequencedMap<CallSearch, Long> contenders = new LinkedHashMap<>();

  /** Those with no match that would not, or cannot yet. */
  private final SequencedSet<CallSearch> watchers = new LinkedHashSet<>();

  private @Nullable Asked asked;

  /** The keeper that has cleared this node, and waits to hear of a call or of none. */
  private @Nullable String clearedBy;

  /** The one seeker to which that leave has been handed on. */
  private @Nullable CallSearch caller;

  private long callerUntil;

  LocalQuery(SharedReads node, SharedQuery query) {
    this.node = node;
    this.query = query;
    timer = node.timers.new Timer(this::onTime);
  }

  void place(CallSearch seeker, boolean wouldCall, long now) {
    seekers.add(seeker);
    seeker.match = find(seeker);
    if (seeker.match != null) {
      stopWaiting(seeker);
    } else if (!wouldCall) {
      stopContending(seeker);
      watchers.add(seeker);
    } else if (!seeker.cleared) {
      watchers.remove(seeker);
      contenders.putIfAbsent(seeker, now);
    }
    settle(now);
  }

  /** A reply before an open call, and the call that it has joined before another. */
  private @Nullable SharedCall find(CallSearch seeker) {
    SharedCall shelved = node.shelf.get(query);
    if (shelved != null && suits(shelved, seeker)) {
      return shelved;
    }
    if (seeker.match != null && suits(seeker.match, seeker)) {
      return seeker.match;
    }
    return open.values().stream()
        .map(Open::call)
        .filter(call -> suits(call, seeker))
        .findFirst()
        .orElse(null);
  }

  private boolean suits(SharedCall call, CallSearch seeker) {
    return seeker.requirement.isMetBy(call, node.self);
  }

  int crowd() {
    return open.size() == 1 ? seekers.size() - watchers.size() - contenders.size() : 0;
  }

  void remove(CallSearch seeker, long now) {
    seekers.remove(seeker);
    seeker.match = null;
    stopWaiting(seeker);
    settle(now);
  }

  private void stopWaiting(CallSearch seeker) {
    watchers.remove(seeker);
    stopContending(seeker);
  }

  private void stopContending(CallSearch seeker) {
    contenders.remove(seeker);
    seeker.cleared = false;
    if (seeker.equals(caller)) {
      caller = null;
    }
  }

  /** Retries at a tool that is down need no leave, and must not flood the keeper. */
  boolean offer(CallSearch seeker, CallId id, long keepMillis, long now) {
    boolean wanted =
        seeker.cleared
            || open.values().stream().filter(it -> isOwn(it.call())).count() < MAX_UNCLEARED;
    if (wanted) {
      var call = new SharedCall(id, node.self, node.causes.snapshot(), now, keepMillis, null);
      stopWaiting(seeker);
      announce(call, clearedBy != null ? clearedBy : node.keeperOf(query, now), now);
      clearedBy = null;
      asked = null;
      joinWaiting(call);
    }
    settle(now);
    return wanted;
  }

  private void announce(SharedCall own, String keeper, long now) {
    open.put(own.id(), new Open(own, keeper, now + KeptQuery.RENEW_MILLIS));
    node.sendCall(keeper, own, call -> new ShareMail.Offered(query, call), now);
  }

  /** This node's call has ended, with a reply or without. */
  void conclude(CallId id, SharedCall.@Nullable Success success, long now) {
    Open own = open.get(id);
    if (own != null && success == null) {
      node.send(own.keeper(), new ShareMail.Withdrawn(query, id), now);
      close(id);
    } else if (own != null && success != null) {
      SharedCall answered = own.call().answered(success);
      node.sendCall(own.keeper(), answered, call -> new ShareMail.Offered(query, call), now);
      deliver(answered, success);
    }
    settle(now);
  }

  /** The workflow that made this call no longer wants it. */
  void disown(CallId id, long now) {
    Open own = open.get(id);
    if (own != null && joinersOf(id).isEmpty()) {
      node.send(own.keeper(), new ShareMail.Unwanted(query, id), now);
    }
    settle(now);
  }

  boolean knows(CallId id) {
    return open.containsKey(id);
  }

  void onRelayed(String keeper, SharedCall call, long now) {
    // The keeper has dropped the question if this answers it.
    if (asked != null && asked.requirement().isMetBy(call, node.self)) {
      asked = null;
    }
    SharedCall.Success success = call.success();
    if (success != null) {
      deliver(call, success);
    } else if (!isOwn(call)) {
      open.put(call.id(), new Open(call, keeper, now + KeptQuery.LAPSE_MILLIS));
      joinWaiting(call);
      if (joinersOf(call.id()).isEmpty()) {
        open.remove(call.id());
        node.send(keeper, new ShareMail.Unwanted(query, call.id()), now);
      }
    }
    settle(now);
  }

  void onVoided(CallId id, long now) {
    close(id);
    settle(now);
  }

  void onCleared(String keeper, long now) {
    clearedBy = keeper;
    asked = null;
    settle(now);
  }

  private void joinWaiting(SharedCall call) {
    for (Set<CallSearch> waiting : List.of(contenders.keySet(), watchers)) {
      List.copyOf(waiting).forEach(seeker -> match(seeker, call));
    }
  }

  private void deliver(SharedCall call, SharedCall.Success success) {
    node.shelf.put(query, call, success);
    seekers.forEach(seeker -> match(seeker, call));
    close(call.id());
  }

  private void match(CallSearch seeker, SharedCall call) {
    if (suits(call, seeker)) {
      seeker.match = call;
      stopWaiting(seeker);
      seeker.tell();
    }
  }

  /** Those who still wait for it must look again. */
  private void close(CallId id) {
    open.remove(id);
    for (CallSearch seeker : joinersOf(id)) {
      seeker.match = null;
      seeker.tell();
    }
  }

  private List<CallSearch> joinersOf(CallId id) {
    return seekers.stream()
        .filter(it -> it.match != null && it.match.success() == null && it.match.id().equals(id))
        .toList();
  }

  private boolean isOwn(SharedCall call) {
    return call.owner().equals(node.self);
  }

  private void onTime(long now) {
    for (Open each : List.copyOf(open.values())) {
      if (now >= each.dueAt() && isOwn(each.call())) {
        String keeper = node.isLive(each.keeper(), now) ? each.keeper() : node.keeperOf(query, now);
        announce(each.call(), keeper, now);
      } else if (now >= each.dueAt()) {
        close(each.call().id());
      }
    }
    if (asked != null && now >= asked.overAt()) {
      if (asked.wouldCall()) {
        node.correspondents.shun(asked.keeper(), now);
      }
      asked = null;
    }
    if (now >= callerUntil) {
      caller = null;
    }
    while (now >= contendersDueAt()) {
      clear(contenders.firstEntry().getKey());
    }
    settle(now);
  }

  private long contendersDueAt() {
    return contenders.isEmpty()
        ? Timers.NEVER
        : contenders.firstEntry().getValue() + MAX_WAIT_MILLIS;
  }

  private void clear(CallSearch seeker) {
    contenders.remove(seeker);
    seeker.cleared = true;
    seeker.tell();
  }

  /** Does whatever its state now calls for, and sets the timer for the rest. */
  private void settle(long now) {
    if (clearedBy != null && caller == null) {
      handOn(clearedBy, now);
    }
    if (clearedBy == null) {
      ask(now);
    }
    if (seekers.isEmpty() && open.isEmpty()) {
      asked = null;
      node.discard(query, this);
    }
    open.values().forEach(each -> timer.runBy(each.dueAt()));
    timer.runBy(asked == null ? Timers.NEVER : asked.overAt());
    timer.runBy(caller == null ? Timers.NEVER : callerUntil);
    timer.runBy(contendersDueAt());
  }

  private void handOn(String keeper, long now) {
    if (contenders.isEmpty()) {
      node.send(keeper, new ShareMail.Declined(query), now);
      clearedBy = null;
    } else {
      caller = contenders.firstEntry().getKey();
      callerUntil = now + KeptQuery.LEAVE_MILLIS;
      clear(caller);
    }
  }

  private void ask(long now) {
    boolean wouldCall = !contenders.isEmpty();
    if (!wouldCall && watchers.isEmpty()) {
      return;
    }
    Requirement first =
        (wouldCall ? contenders.firstEntry().getKey() : watchers.getFirst()).requirement;
    boolean covered =
        asked != null
            && (asked.wouldCall() || (!wouldCall && asked.requirement().isNoStricterThan(first)));
    if (!covered) {
      asked = new Asked(node.keeperOf(query, now), first, wouldCall, now);
      node.send(asked.keeper(), new ShareMail.Sought(query, first, wouldCall), now);
    }
  }
}
