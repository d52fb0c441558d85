package dev.forkline.core.caching;

import static java.util.stream.Collectors.toMap;

import dev.forkline.core.caching.Finding.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest findings for one definition of a tool, and what follows from them. */
final class ToolFindings {
  private static final int KEPT = 8;
  private static final int LEAST_AGREEMENTS = 2;

  /** The world can change between two calls, so later agreements outweigh a rare difference. */
  private static final int AGREEMENTS_PER_OBJECTION = 3;

  /** A distant cache saves only the tool's own time, which may be a small part of a call's. */
  private static final double FULL_TIME = 0.9;

  /** A tool can change. A call in its turn renews evidence of this age, at no cost in waiting. */
  private static final long RENEWAL_MILLIS = 1_800_000;

  /**
   * A tool whose reads all start early has no such call. So its evidence expires at twice that age,
   * once this many calls have relied on it, which spares a runbook that seldom runs.
   */
  private static final int USES = 200;

  private static final int PROBES_AT_ONCE = 2;

  /** The pause between probes once they have settled nothing, and once they are unwelcome. */
  private static final long PAUSE_MILLIS = 60_000;

  private static final long LONG_PAUSE_MILLIS = 600_000;

  private final List<Finding> findings = new ArrayList<>();

  /** When each of this node's open probes began. One whose leader stops never ends. */
  private final List<Long> probing = new ArrayList<>(0);

  private @Nullable NotEarly objection = NotEarly.UNTRIED;

  /** This node's early calls since the last agreement. */
  private int uses;

  private boolean expired;

  /** Returns whether it is news. */
  boolean add(Finding finding) {
    if (findings.contains(finding)) {
      return false;
    }
    findings.add(finding);
    findings.sort(Comparator.comparingLong(Finding::at).thenComparingLong(Finding::buster));
    if (findings.size() > KEPT) {
      findings.removeFirst();
    }
    if (finding.agrees()) {
      uses = 0;
      expired = false;
    }
    objection = weigh();
    return true;
  }

  /** A plain call that gets a known reply may itself have been answered by a cache. */
  Finding timedByItsReply(Finding finding) {
    return agreements()
        .filter(it -> it.reply() == finding.reply())
        .findFirst()
        .map(it -> finding.withPlainMillis(it.plainMillis()))
        .orElse(finding);
  }

  void reliedOn(long now) {
    uses = Math.min(USES, uses + 1);
    if (uses == USES && agreements().allMatch(it -> now - it.at() >= 2 * RENEWAL_MILLIS)) {
      expired = true;
      objection = weigh();
    }
  }

  List<Finding> all() {
    return findings;
  }

  @Nullable NotEarly objection() {
    return objection;
  }

  private @Nullable NotEarly weigh() {
    long objections = findings.stream().filter(Finding::objects).count();
    long agreementsSince =
        findings.reversed().stream().takeWhile(it -> !it.objects()).filter(Finding::agrees).count();
    if (count(Kind.CACHED) > 0) {
      return NotEarly.CACHED;
    } else if (objections > 0 && agreementsSince <= AGREEMENTS_PER_OBJECTION * objections) {
      return count(Kind.REFUSED) > 0 ? NotEarly.REFUSED : NotEarly.DIFFERENT;
    } else if (count(Kind.QUICK) > 0 && count(Kind.QUICK) >= count(Kind.SAME)) {
      return NotEarly.QUICK;
    } else if (agreements().findAny().isPresent() && agreements().allMatch(Finding::blank)) {
      return NotEarly.ALIKE;
    } else if (count(Kind.SAME) < LEAST_AGREEMENTS) {
      return NotEarly.UNTRIED;
    } else if (agreements().map(Finding::reply).distinct().count() < 2) {
      return NotEarly.ALIKE;
    } else if (!aProbeTookTheFullTime()) {
      return NotEarly.QUICK;
    }
    return expired ? NotEarly.EXPIRED : null;
  }

  /**
   * Behind a cache, every probe is quicker than the calls that reached the tool. With none, a probe
   * is as likely to be slower. The median passes over a first call that was slow for other reasons.
   */
  private boolean aProbeTookTheFullTime() {
    List<Long> times =
        agreements()
            .collect(toMap(Finding::reply, Finding::plainMillis, Math::max))
            .values()
            .stream()
            .sorted()
            .toList();
    long median = times.get((times.size() - 1) / 2);
    return agreements().anyMatch(it -> it.probeMillis() >= FULL_TIME * median);
  }

  private long count(Kind kind) {
    return findings.stream().filter(finding -> finding.kind() == kind).count();
  }

  private Stream<Finding> agreements() {
    return findings.stream().filter(Finding::agrees);
  }

  boolean isDueAProbe(long now) {
    probing.removeIf(began -> now - began >= PAUSE_MILLIS);
    long pause = pauseBetweenProbes();
    return probing.size() < (pause == 0 ? PROBES_AT_ONCE : 1)
        && (pause == 0 || now - findings.getLast().at() >= pause);
  }

  private long pauseBetweenProbes() {
    if (objection == null) {
      return RENEWAL_MILLIS;
    } else if (objection == NotEarly.CACHED || count(Kind.REFUSED) > 1) {
      return LONG_PAUSE_MILLIS;
    }
    return findings.size() == KEPT ? PAUSE_MILLIS : 0;
  }

  /** Whether a probe of this reply could show anything new. */
  boolean hasUseFor(ReplyLeaves reply) {
    if (reply.isBlank()) {
      return agreements().noneMatch(Finding::blank);
    }
    long hash = reply.hash();
    return objection != NotEarly.ALIKE || agreements().noneMatch(it -> it.reply() == hash);
  }

  void began(long at) {
    probing.add(at);
  }

  void ended(long beganAt) {
    probing.remove(Long.valueOf(beganAt));
  }
}
