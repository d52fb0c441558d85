package dev.forkline.core.guard;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.Mail.Grant;
import dev.forkline.core.guard.Mail.Lease;
import dev.forkline.core.guard.Mail.Need;
import dev.forkline.core.guard.Mail.Report;
import dev.forkline.core.guard.Mail.Sender;
import dev.forkline.core.guard.Mail.Serial;
import dev.forkline.core.guard.Mail.Transfer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Shares one tool among the nodes, for one term of its shard. It logs no places: the next keeper
 * learns from the nodes what they hold, and they go on using that meanwhile.
 */
final class Ledger {
  /** In roots of the limit, which is how far the number of open calls swings by chance. */
  private static final double RESERVE = 0.5;

  final long term;
  private final ToolGate local;
  private final Supplier<Serial> serials;
  private final LeaseHolders leaseHolders;
  private final KeeperProof keeperProof;
  private final VacancyLog vacancyLog;
  private final TokenLog tokenLog;
  private final Buckets buckets;
  private long sharedAt;

  /** Until then, idle shares are moved at once, to a node that had no place for a guess. */
  private long hurryUntil;

  private boolean news;
  private boolean wanting;
  private boolean closed;

  /** False while the log may tell the next keeper that no place has been granted. */
  private boolean grantsPlaces;

  /** {@code serials} gives ever later ones of this term, and {@code wake} asks for a look. */
  Ledger(
      ToolGate local,
      Coverage coverage,
      Supplier<Serial> serials,
      SeatLog log,
      Runnable wake,
      long now) {
    this.local = local;
    this.serials = serials;
    Serial first = serials.get();
    term = first.term();
    vacancyLog = new VacancyLog(local.id, log, wake);
    leaseHolders =
        new LeaseHolders(first, coverage, local.takeClosing(term), vacancyLog.freeAt(), now);
    keeperProof = new KeeperProof(log, wake);
    tokenLog = new TokenLog(local.id, vacancyLog, wake, now);
    buckets = new Buckets(local.fullAt(), tokenLog, local.quota(), now);
  }

  void hear(String node, Sender sender, Report report, long now) {
    buckets.fill(local.quota(), leaseHolders.holders(), now);
    if (leaseHolders.hear(node, sender, report, now)) {
      buckets.heard(report.tokens(), now);
      if (report.signs().guessesHeld() > 0 && local.quota().isRoomy(leaseHolders.open())) {
        hurryUntil = now + Pacing.BUSY_MILLIS;
      }
    } else if (report.obeyed().term() == term
        && leaseHolders.takesAsOvertaken(node, sender, report)) {
      buckets.heard(report.tokens(), now);
    }
    news = true;
  }

  /** When {@link #share} is next due. */
  long dueAt() {
    Quota quota = local.quota();
    if (keeperProof.hasNews() || tokenLog.hasNews() || vacancyLog.hasNews()) {
      return sharedAt;
    } else if (!leaseHolders.isReady() || ((wanting || sharedAt < hurryUntil) && news)) {
      return sharedAt + (news ? Pacing.urgentMillis(0, buckets.count()) : Pacing.BUSY_MILLIS);
    } else if (news
        && leaseHolders.holders().stream().anyMatch(holder -> holder.report.isWaiting())) {
      return sharedAt;
    } else if (wanting && quota.rate() > 0) {
      long least = Pacing.urgentMillis(0, buckets.count());
      return sharedAt + Math.max(least, Math.min((long) (50 / quota.rate()), Pacing.BUSY_MILLIS));
    }
    return sharedAt + (news || wanting ? Pacing.BUSY_MILLIS : Pacing.IDLE_MILLIS);
  }

  void share(List<String> live, int format, BiConsumer<String, Grant> out, long now) {
    Quota quota = local.quota();
    sharedAt = now;
    news = false;
    buckets.fill(quota, leaseHolders.holders(), now);
    leaseHolders.review(live, quota, now);
    if (leaseHolders.isComplete()) {
      buckets.heardFromAll();
    }
    if (!leaseHolders.hasNothingToShare(quota)) {
      grantsPlaces = vacancyLog.remove(now);
    } else if (!grantsPlaces && leaseHolders.hasWaited(now) && format >= Formats.SIXTH) {
      vacancyLog.note(leaseHolders.sureAt(quota));
    }
    keeperProof.review(leaseHolders.holders(), now);
    tokenLog.begin(now);
    closed = leaseHolders.isAtRest(quota) && buckets.areAllFull(now);
    if (closed) {
      tokenLog.close();
      local.ledgerClosed(term);
      return;
    }
    for (String node : leaseHolders.toAsk(live, now)) {
      out.accept(node, new Grant(local.id, quota, serials.get(), null));
    }
    if (leaseHolders.isReady()) {
      var active = leaseHolders.holders().stream().filter(holder -> !holder.isSilent(now)).toList();
      wanting = active.stream().anyMatch(holder -> holder.report.isWaiting());
      share(active, quota, out, now);
    }
  }

  /** Its term is over, and the next keeper starts from its log. */
  void abandon() {
    tokenLog.abandon(local);
  }

  /** Whether it has nothing left to keep. The next report of a call opens another. */
  boolean isClosed() {
    return closed;
  }

  private void share(List<Holder> active, Quota quota, BiConsumer<String, Grant> out, long now) {
    var needs = new ArrayList<Need>();
    UnaryOperator<Need> counted = leaseHolders.isUnused() ? Need::bare : need -> need;
    active.forEach(holder -> needs.add(counted.apply(holder.report.need())));
    int places = grantsPlaces ? leaseHolders.usable(quota) : 0;
    int limit = quota.concurrency() > 0 ? places : Quota.UNLIMITED;
    int free = limit - leaseHolders.held();
    // What a silent node holds may all be in use.
    int frozen = leaseHolders.held() - active.stream().mapToInt(holder -> holder.bound).sum();
    int capacity = quota.concurrency() > 0 ? Math.max(0, limit - frozen) : limit;
    int[] shares = Shares.divide(capacity, needs);
    int[] guesses = guessShares(capacity, needs);
    Map<Holder, List<Transfer>> transfers =
        buckets.share(active, leaseHolders.holders(), counted, now);
    for (int i = 0; i < shares.length; i++) {
      Holder holder = active.get(i);
      if (holder.takesChanges(now)) {
        int slots = limit == Quota.UNLIMITED ? limit : shares[i];
        if (quota.concurrency() > 0) {
          // Less than nothing is free while a call is counted by both its old and its new leader.
          // The grant that stops the old one counting it must not leave that one the slot.
          slots = Math.clamp(holder.bound + free, 0, slots);
          free -= Math.max(0, slots - holder.bound);
        }
        grant(holder, slots, guesses[i], transfers.getOrDefault(holder, List.of()), out, now);
      }
    }
  }

  /** Guesses get what is left after confirmed calls, and a reserve for their chance bursts. */
  private static int[] guessShares(int limit, List<Need> needs) {
    int[] shares = new int[needs.size()];
    if (limit == Quota.UNLIMITED) {
      Arrays.fill(shares, limit);
      return shares;
    }
    int capacity = limit - (int) Math.ceil(RESERVE * Math.sqrt(limit));
    return Shares.wanted(needs) > limit ? shares : Shares.divide(capacity, needs);
  }

  private void grant(
      Holder holder,
      int slots,
      int guessSlots,
      List<Transfer> transfers,
      BiConsumer<String, Grant> out,
      long now) {
    boolean changes = slots != holder.granted || transfers.stream().anyMatch(t -> t.tokens() != 0);
    if (!changes && now - holder.grantedAt < Pacing.BUSY_MILLIS) {
      return;
    }
    Serial serial = serials.get();
    Map<String, Long> fullAt = buckets.fullAt(holder.grantedAt, now);
    holder.sent(serial.number(), slots, changes, now);
    var lease =
        new Lease(
            holder.sender.life(),
            holder.sender.revision(),
            holder.hasTokens()
                ? tokenLog.dateOfTokens(now) + Pacing.LEASE_MILLIS
                : holder.leaseUntil,
            slots,
            guessSlots,
            leaseHolders.open() - holder.report.need().used(),
            leaseHolders.isComplete() ? holder.sender.revision() : 0,
            transfers,
            fullAt,
            Mail.Finding.NONE);
    out.accept(holder.node, new Grant(local.id, local.quota(), serial, lease));
  }
}
