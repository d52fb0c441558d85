package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Report;
import dev.forkline.core.guard.Mail.Sender;
import dev.forkline.core.guard.Mail.Serial;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The nodes that hold parts of one tool, and how much may be held by others not heard from. */
final class LeaseHolders {
  private static final long ASK_EVERY_MILLIS = 200;

  /** How long a new ledger waits for a node that seems alive but does not answer. */
  private static final long PATIENCE_MILLIS = 1_000;

  private record Life(String node, long life) {}

  private final Serial first;
  private final long openedAt;
  private final @Nullable Long freeAt;
  private final Coverage coverage;
  private final Map<Life, Holder> holders = new LinkedHashMap<>();
  private final Map<String, Long> strangers = new LinkedHashMap<>();
  private boolean ready;
  private boolean complete;

  /** Whether a node that never reported here can still hold a lease from an earlier keeper. */
  private boolean unsure;

  /** What the nodes had when they first reported, which is safe to move whoever else there is. */
  private long brought;

  /**
   * {@code followsClosed} says that the ledger before it had this term, and took all back. {@code
   * freeAt} is {@link VacancyLog#freeAt}.
   */
  LeaseHolders(
      Serial first, Coverage coverage, boolean followsClosed, @Nullable Long freeAt, long now) {
    this.freeAt = freeAt;
    unsure = !followsClosed;
    this.first = first;
    openedAt = now;
    this.coverage = coverage;
  }

  /** Returns false for a report that is late, or whose gate may still obey an earlier keeper. */
  boolean hear(String node, Sender sender, Report report, long now) {
    if (report.obeyed().term() != first.term() || first.isAfter(report.obeyed())) {
      strangers.putIfAbsent(node, 0L);
      return false;
    }
    var life = new Life(node, sender.life());
    Holder holder = holders.get(life);
    if (holder == null) {
      holder = new Holder(node, sender, report, now);
      holders.put(life, holder);

      brought += report.slots();
    } else if (report.number() <= holder.report.number()) {
      return false;
    }
    strangers.remove(node);
    coverage.heard(sender);
    holder.heard(sender, report, now);
    return true;
  }

  /** Whether a report that {@link #hear} has passed over was only overtaken by a later one. */
  boolean takesAsOvertaken(String node, Sender sender, Report report) {
    Holder holder = holders.get(new Life(node, sender.life()));
    return holder != null && holder.takesAsOvertaken(report);
  }

  /** Forgets the nodes whose calls are counted by others, or must be over by now. */
  void review(List<String> live, Quota quota, long now) {
    complete = coverage.isComplete(holders.values());
    List.copyOf(holders.values()).stream()
        .filter(holder -> holder.isSilent(now) || !live.contains(holder.node))
        .filter(holder -> isReplaced(holder, live) || now >= quota.overAt(holder.leaseUntil))
        .forEach(holders.values()::remove);
    boolean allAnswered = live.stream().allMatch(node -> hears(node, now));
    ready |= allAnswered || complete || hasWaited(now);
    boolean isFirst = ready && first.term() == 1;
    unsure &= !(complete || isFirst || now >= sureAt(quota));
  }

  boolean hasWaited(long now) {
    return now - openedAt >= PATIENCE_MILLIS;
  }

  /** When every call is over that a node can have made under an earlier keeper's lease. */
  long sureAt(Quota quota) {
    long own = quota.overAt(openedAt + Pacing.LEASE_MILLIS);
    return freeAt == null ? own : Math.min(freeAt, own);
  }

  boolean hasNothingToShare(Quota quota) {
    return quota.concurrency() > 0 && usable(quota) == 0;
  }

  private boolean isReplaced(Holder holder, List<String> live) {
    boolean gone =
        !live.contains(holder.node)
            || holders.values().stream().filter(other -> other.node.equals(holder.node)).count()
                > 1;
    return gone && complete && !coverage.leadsAny(holder);
  }

  private boolean hears(String node, long now) {
    return holders.values().stream().anyMatch(it -> it.node.equals(node) && !it.isSilent(now));
  }

  /** The nodes to ask for a report now. */
  List<String> toAsk(List<String> live, long now) {
    live.stream()
        .filter(node -> !hears(node, now))
        .forEach(node -> strangers.putIfAbsent(node, 0L));
    strangers.keySet().retainAll(live);
    List<String> due =
        strangers.entrySet().stream()
            .filter(asked -> now - asked.getValue() >= ASK_EVERY_MILLIS)
            .map(Map.Entry::getKey)
            .toList();
    due.forEach(node -> strangers.put(node, now));
    return due;
  }

  /** Whether enough is known to grant anything. */
  boolean isReady() {
    return ready;
  }

  /** Whether nobody has used the tool lately, as far as is known. */
  boolean isUnused() {
    return holders.values().stream().allMatch(holder -> holder.report.disuse() != null);
  }

  /** Whether no node has any share, whichever grants have reached it, or will report unasked. */
  boolean isAtRest(Quota quota) {
    return ready
        && !unsure
        && (quota.concurrency() == 0 || held() == 0)
        && holders.values().stream()
            .allMatch(holder -> holder.isInStep() && holder.report.disuse() == Mail.Disuse.RESTING);
  }

  boolean isComplete() {
    return complete;
  }

  /** The part of a declared limit that is this ledger's to share. */
  int usable(Quota quota) {
    return unsure ? (int) Math.min(brought, quota.concurrency()) : quota.concurrency();
  }

  Collection<Holder> holders() {
    return holders.values();
  }

  int held() {
    return holders.values().stream().mapToInt(holder -> holder.bound).sum();
  }

  int open() {
    return holders.values().stream().mapToInt(holder -> holder.report.need().used()).sum();
  }
}
