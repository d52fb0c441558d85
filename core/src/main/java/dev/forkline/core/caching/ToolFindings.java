package dev.forkline.core.caching;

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

  /** The world can change between two calls, so agreements outweigh a rare difference. */
  private static final int AGREEMENTS_PER_OBJECTION = 3;

  private static final int PROBES_AT_ONCE = 2;

  /** The pause between probes once they have settled nothing, and once they are unwelcome. */
  private static final long PAUSE_MILLIS = 60_000;

  private static final long LONG_PAUSE_MILLIS = 600_000;

  private final List<Finding> findings = new ArrayList<>();

  /** When each of this node's open probes began. One whose leader stops never ends. */
  private final List<Long> probing = new ArrayList<>(0);

  private @Nullable NotEarly objection = NotEarly.UNTRIED;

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
    objection = weigh();
    return true;
  }

  List<Finding> all() {
    return findings;
  }

  @Nullable NotEarly objection() {
    return objection;
  }

  private @Nullable NotEarly weigh() {
    long objections = count(Kind.DIFFERENT) + count(Kind.REFUSED);
    if (count(Kind.CACHED) > 0) {
      return NotEarly.CACHED;
    } else if (objections > 0 && agreements().count() <= AGREEMENTS_PER_OBJECTION * objections) {
      return count(Kind.REFUSED) > 0 ? NotEarly.REFUSED : NotEarly.DIFFERENT;
    } else if (count(Kind.QUICK) > 0 && count(Kind.QUICK) >= count(Kind.SAME)) {
      return NotEarly.QUICK;
    } else if (agreements().findAny().isPresent() && agreements().allMatch(Finding::blank)) {
      return NotEarly.ALIKE;
    } else if (count(Kind.SAME) < LEAST_AGREEMENTS) {
      return NotEarly.UNTRIED;
    }
    return agreements().map(Finding::reply).distinct().count() < 2 ? NotEarly.ALIKE : null;
  }

  private long count(Kind kind) {
    return findings.stream().filter(finding -> finding.kind() == kind).count();
  }

  private Stream<Finding> agreements() {
    return findings.stream().filter(Finding::agrees);
  }

  boolean isDueAProbe(long now) {
    probing.removeIf(began -> now - began >= PAUSE_MILLIS);
    long pause =
        objection == NotEarly.CACHED || count(Kind.REFUSED) > 1
            ? LONG_PAUSE_MILLIS
            : findings.size() == KEPT ? PAUSE_MILLIS : 0;
    return objection != null
        && probing.size() < (pause == 0 ? PROBES_AT_ONCE : 1)
        && (pause == 0 || now - findings.getLast().at() >= pause);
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
