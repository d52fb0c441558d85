package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Need;
import dev.forkline.core.guard.Mail.Report;
import dev.forkline.core.guard.Mail.Sender;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** One life of one node, as a ledger knows it. */
final class Holder {
  /** After this long without an answer, a grant is taken to be lost or its node to be stuck. */
  private static final long ANSWER_MILLIS = 500;

  private static final int NUMBERS_KEPT = 16;

  final String node;

  /** For each bucket, the most tokens that it can have. */
  final Map<String, Integer> tokens = new TreeMap<>();

  /** What it wants of each bucket. */
  final Map<String, Need> tokenNeeds = new TreeMap<>();

  Sender sender;
  Report report;

  /** The most calls that it can have open, whichever grants have reached it. */
  int bound;

  /** The slots in the last grant. */
  int granted;

  long grantedAt;
  long leaseUntil;

  /** Seats that it had before the keeper last proved its own. */
  private List<Mail.Seat> vouched = List.of();

  /** The numbers of the latest reports, so that one which was overtaken counts once. */
  private final NavigableSet<Long> numbers = new TreeSet<>();

  private long heardAt;
  private long lastNumber;
  private long awaited;
  private long awaitedSince;

  Holder(String node, Sender sender, Report first, long now) {
    this.node = node;
    this.sender = sender;
    report = first;
    granted = first.slots();
    leaseUntil = now + Pacing.LEASE_MILLIS;
  }

  void heard(Sender from, Report latest, long now) {
    sender = from;
    report = latest;
    heardAt = now;
    numbers.add(latest.number());
    while (numbers.size() > NUMBERS_KEPT) {
      numbers.removeFirst();
    }
    int holds = Math.max(latest.slots(), latest.need().used());
    // A grant that is still on its way may give it more than this report shows.
    if (latest.obeyed().number() >= lastNumber) {
      granted = latest.slots();
    }
    bound = Math.max(holds, isInStep() ? granted : bound);
    if (isInStep()) {
      tokens.clear();
    }
    tokenNeeds.clear();
    for (Mail.Tokens each : latest.tokens()) {
      tokens.merge(
          each.key(), each.held(), (before, held) -> Math.max(held, before - each.returned()));
      tokenNeeds.put(each.key(), each.need());
    }
  }

  /** Whether a report that is not its latest comes for the first time. */
  boolean takesAsOvertaken(Report late) {
    return late.number() > numbers.first() && numbers.add(late.number());
  }

  /** Notes a grant. One that changes what it holds is answered at once. */
  void sent(long number, int slots, boolean changes, long now) {
    if (changes) {
      awaitedSince = isInStep() ? now : awaitedSince;
      awaited = number;
    }
    lastNumber = number;
    bound = Math.max(bound, slots);
    granted = slots;
    grantedAt = now;
    leaseUntil = now + Pacing.LEASE_MILLIS;
  }

  boolean hasTokens() {
    return tokens.values().stream().anyMatch(held -> held > 0);
  }

  boolean isInStep() {
    return report.obeyed().number() >= awaited;
  }

  /** Whether it has left a grant unanswered or missed its reports. What it holds is then frozen. */
  boolean isSilent(long now) {
    return isInStep()
        ? now - heardAt > Pacing.IDLE_MILLIS + ANSWER_MILLIS
        : now - Math.max(heardAt, awaitedSince) > ANSWER_MILLIS;
  }

  void vouchFor(List<Mail.Seat> seats) {
    vouched = seats;
  }

  boolean isVouchedFor() {
    return sender.seats().stream().allMatch(seat -> vouched.stream().anyMatch(seat::isSameAs));
  }

  /** Whether a change may be sent: the last one is answered, or it has spoken since without. */
  boolean takesChanges(long now) {
    return isVouchedFor()
        && (isInStep() || (heardAt - grantedAt > ANSWER_MILLIS && !isSilent(now)));
  }
}
