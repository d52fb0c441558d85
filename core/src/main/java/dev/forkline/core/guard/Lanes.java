package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Need;
import dev.forkline.core.guard.WaitingCalls.Backlog;
import dev.forkline.core.state.Priority;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A gate's queue. A call takes its slot and its token in the same instant: with a token first,
 * calls could bunch up behind the slots, and with a slot first, one bucket could block the others.
 */
final class Lanes {
  /** Past this many lanes, a guess opens no new one. Confirmed calls always do. */
  private static final int MAX_FOR_GUESSES = 1_000;

  private final Map<String, Lane> lanes = new LinkedHashMap<>();

  private boolean metered;
  private int queued;

  Lanes() {
    lanes.put(Lane.COMMON, new Lane(Lane.COMMON));
  }

  /** Says whether calls need tokens. */
  void setMetered(boolean metered) {
    this.metered = metered;
  }

  int count() {
    return lanes.size();
  }

  int queued() {
    return queued;
  }

  Lane open(String key, long now) {
    Lane lane = lanes.computeIfAbsent(key, Lane::new);
    lane.touch(now);
    return lane;
  }

  @Nullable Lane openForGuess(String key, long now) {
    if (lanes.size() >= MAX_FOR_GUESSES && !lanes.containsKey(key)) {
      return null;
    }
    Lane lane = open(key, now);
    lane.noteGuess(now);
    return lane;
  }

  boolean hasToken(Lane lane) {
    return !metered || lane.tokens > 0;
  }

  void spend(Lane lane, CallPermit pass) {
    pass.paidFrom = metered ? lane.key : null;
    pass.tokenLeasedAt = lane.leasedAt();
    lane.tokens = Math.max(0, lane.tokens - 1);
    if (metered) {
      pass.holdsIn = lane;
      lane.undispatched++;
    }
  }

  void join(Lane lane, CallPermit pass) {
    pass.lane = lane;
    lane.waiting.add(pass);
    queued++;
  }

  void leave(CallPermit pass) {
    if (pass.lane != null) {
      pass.lane.waiting.remove(pass);
      pass.lane = null;
      queued--;
    }
  }

  /** Takes out the first call that has a token, and spends that. */
  @Nullable CallPermit next(long now) {
    Lane first = first(now);
    if (first == null) {
      return null;
    }
    CallPermit pass = first.waiting.first(now);
    spend(first, pass);
    leave(pass);
    return pass;
  }

  private @Nullable Lane first(long now) {
    Lane first = null;
    long least = Long.MAX_VALUE;
    for (Lane lane : lanes.values()) {
      long rank = hasToken(lane) ? lane.rank(now) : Long.MAX_VALUE;
      if (rank < least) {
        first = lane;
        least = rank;
      }
    }
    return first;
  }

  /**
   * The need for slots, which leaves out the calls that could not use one yet.
   *
   * @param ofOneNamespace false if other nodes' calls may be of others, which priority cannot pass
   */
  Need need(int open, double weight, boolean ofOneNamespace, long now) {
    int ready = 0;
    int[] tiers = new int[WaitingCalls.TIERS];
    for (Lane lane : lanes.values()) {
      int able = metered ? Math.min(lane.tokens, lane.waiting.size()) : lane.waiting.size();
      ready += able;
      if (ofOneNamespace) {
        lane.waiting.count(able, tiers, now);
      }
    }
    Lane first = first(now);
    if (first == null) {
      return new Need(open, ready, Long.MAX_VALUE, weight, null);
    }
    long rank = ofOneNamespace ? first.rank(now) : first.waiting.first(now).workflowStartedAt;
    return new Need(open, ready, rank, weight, ofOneNamespace ? Need.ranks(tiers) : null);
  }

  Backlog ahead(String namespace, Priority priority) {
    if (queued() == 0) {
      return Backlog.NONE;
    }
    return lanes.values().stream()
        .map(lane -> lane.waiting.ahead(namespace, priority))
        .reduce(Backlog.NONE, Backlog::plus);
  }

  void take(Mail.Transfer transfer, long leasedAt) {
    lanes.computeIfAbsent(transfer.key(), Lane::new).take(transfer, leasedAt);
  }

  /** Whether it holds any, or has yet to say that it has given some back. */
  boolean hasTokens() {
    return metered && lanes.values().stream().anyMatch(Lane::hasTokens);
  }

  /** Whether it holds one that no call has taken. */
  boolean hasSpare() {
    return lanes.values().stream().anyMatch(lane -> lane.tokens > 0);
  }

  void giveBack(String key, int tokens, long since) {
    lanes.computeIfAbsent(key, Lane::new).giveBack(tokens, since);
  }

  void deferReturned() {
    lanes.values().forEach(Lane::deferReturned);
  }

  void dropTokens() {
    lanes.values().forEach(Lane::dropTokens);
  }

  List<Mail.Tokens> report(double weight, boolean rare, boolean withUnused, long now) {
    var reports = new ArrayList<Mail.Tokens>();
    if (metered) {
      lanes.values().forEach(lane -> reports.add(lane.report(weight, rare, withUnused, now)));
    }
    lanes.values().removeIf(lane -> lane.isIdle(now) && (!lane.hasTokens() || !metered));
    return reports;
  }
}
