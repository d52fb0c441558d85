package dev.forkline.core.sharing;

import dev.forkline.core.state.CallId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One query at its keeper: which nodes want it, which calls are open, and who may make the next.
 */
final class KeptQuery {
  /** How often an owner says that its call is still open. */
  static final long RENEW_MILLIS = 500;

  /** A call that is not heard of for so long is given up, since its owner may be dead. */
  static final long LAPSE_MILLIS = 1_500;

  /** How long leave to call holds the others back. */
  static final long LEAVE_MILLIS = 250;

  static final long WATCH_MILLIS = 10_000;

  /**
   * The least time from one call to the next. Reads that each follow a write of their own can use
   * no earlier call, so this gathers them, and bounds what one query costs its keeper.
   */
  private static final long GATHER_MILLIS = 20;

  private record Watch(ShareMail.Sought sought, long until) {}

  private record Open(SharedCall call, Set<String> followers, long until) {}

  private final SharedReads node;
  private final SharedQuery query;
  private final Timers.Timer timer;
  private final Map<String, Watch> watches = new LinkedHashMap<>();
  private final Map<CallId, Open> open = new LinkedHashMap<>();
  private @Nullable String cleared;
  private long clearAgainAt = Long.MIN_VALUE;

  KeptQuery(SharedReads node, SharedQuery query) {
    this.node = node;
    this.query = query;
    timer = node.timers.new Timer(this::onTime);
  }

  void onSought(String asker, ShareMail.Sought sought, long now) {
    watches.put(asker, new Watch(sought, now + WATCH_MILLIS));
    SharedCall shelved = node.shelf.get(query);
    if (shelved != null && answersWatch(asker, shelved)) {
      relay(asker, shelved, now);
    }
    open.values().forEach(each -> addFollower(each, asker, now));
    settle(now);
  }

  void onDeclined(String from, long now) {
    release(from, now);
    settle(now);
  }

  void onOffered(SharedCall call, long now) {
    Open known = open.remove(call.id());
    var latest =
        new Open(
            call, known == null ? new LinkedHashSet<>() : known.followers(), now + LAPSE_MILLIS);
    SharedCall.Success success = call.success();
    if (success != null) {
      node.shelf.put(query, call, success);
      // It may have overtaken a call that others wait for.
      for (Open other : open.values()) {
        latest.followers().add(other.call().owner());
        latest.followers().addAll(other.followers());
      }
      latest.followers().remove(call.owner());
    } else {
      open.put(call.id(), latest);
    }
    if (known == null && success == null) {
      release(call.owner(), now + GATHER_MILLIS);
    }
    for (String follower : latest.followers()) {
      answersWatch(follower, call);
      relay(follower, call, now);
    }
    List.copyOf(watches.keySet()).forEach(asker -> addFollower(latest, asker, now));
    settle(now);
  }

  void onWithdrawn(CallId id, long now) {
    close(id, now);
    settle(now);
  }

  void onUnwanted(String from, CallId id, long now) {
    Open known = open.get(id);
    if (known != null && !known.call().owner().equals(from)) {
      known.followers().remove(from);
    } else if (known == null || known.followers().isEmpty()) {
      // Its offer may have been lost. Nobody follows it then, and its owner would ask for ever.
      open.remove(id);
      node.send(from, new ShareMail.Voided(query, id), now);
    }
    settle(now);
  }

  private void release(String from, long againAt) {
    if (from.equals(cleared)) {
      cleared = null;
      clearAgainAt = againAt;
    }
  }

  private void addFollower(Open each, String asker, long now) {
    if (!asker.equals(each.call().owner()) && answersWatch(asker, each.call())) {
      each.followers().add(asker);
      relay(asker, each.call(), now);
    }
  }

  /** Ends the node's watch, if this call is what it was for. */
  private boolean answersWatch(String asker, SharedCall call) {
    Watch watch = watches.get(asker);
    SharedCall theirs = node.correspondents.inTimeOf(asker, call);
    boolean met =
        watch != null && theirs != null && watch.sought().requirement().isMetBy(theirs, asker);
    return met && watches.remove(asker, watch);
  }

  private void relay(String to, SharedCall call, long now) {
    node.sendCall(to, call, theirs -> new ShareMail.Relayed(query, theirs), now);
  }

  private void close(CallId id, long now) {
    Open ended = open.remove(id);
    if (ended != null) {
      ended.followers().forEach(to -> node.send(to, new ShareMail.Voided(query, id), now));
    }
  }

  private void onTime(long now) {
    watches.values().removeIf(watch -> now >= watch.until());
    for (Open each : List.copyOf(open.values())) {
      if (now >= each.until()) {
        close(each.call().id(), now);
      }
    }
    settle(now);
  }

  private void settle(long now) {
    if (now >= clearAgainAt) {
      clearNext(now);
    }
    if (!node.keeps(query, this)) {
      return;
    }
    if (now < clearAgainAt) {
      timer.runBy(clearAgainAt);
    } else if (watches.isEmpty() && open.isEmpty()) {
      node.discard(query, this);
    }
    watches.values().forEach(watch -> timer.runBy(watch.until()));
    open.values().forEach(each -> timer.runBy(each.until()));
  }

  private void clearNext(long now) {
    cleared =
        watches.entrySet().stream()
            .filter(watch -> watch.getValue().sought().wouldCall())
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null);
    if (cleared != null) {
      watches.remove(cleared);
      clearAgainAt = now + LEAVE_MILLIS;
      node.send(cleared, new ShareMail.Cleared(query, node.causes.snapshot()), now);
    }
  }
}
