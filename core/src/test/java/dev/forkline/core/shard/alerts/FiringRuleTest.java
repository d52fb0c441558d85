package dev.forkline.core.shard.alerts;

import static dev.forkline.core.shard.alerts.MonitoringModel.MINUTE;
import static dev.forkline.core.shard.alerts.MonitoringModel.SECOND;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.alerts.MonitoringModel.Layout;
import dev.forkline.core.shard.alerts.MonitoringModel.Notice;
import dev.forkline.core.shard.alerts.MonitoringModel.Pace;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sets the rule against what really broke, behind a seeded model of the monitoring. */
class FiringRuleTest {
  private static final int SEEDS = 40;
  private static final int OUTAGES_PER_SEED = 100;

  private enum Answer {
    PAGE,
    REPEAT,
    ASK_AGAIN,
    /** A 200, and a page unless later news shows a laggard. */
    DEFERRED
  }

  private interface Rule {
    Answer fires(long startsAt, @Nullable Long seenAt, long now);

    void resolved(long startsAt, long endsAt, long now);

    /** Whether a deferred page leaves now. */
    default boolean pagesAt(long now) {
      return false;
    }
  }

  /**
   * Outages and pages, over all seeds.
   *
   * @param lost outages that the promise covers, and that did not page
   * @param missed those that did not page, covered or not
   */
  private record Tally(int covered, int lost, int missed, int repeated) {
    Tally plus(Tally other) {
      return new Tally(
          covered + other.covered,
          lost + other.lost,
          missed + other.missed,
          repeated + other.repeated);
    }
  }

  @ParameterizedTest
  @CsvSource({"ONE_SERVER, true", "ONE_SERVER, false", "PAIR, true", "PAIR, false"})
  void withoutFaultsEachOutagePagesExactlyOnce(Layout layout, boolean annotated) {
    Tally tally = run(Production::new, layout, annotated, false);

    assertThat(tally.missed()).isZero();
    assertThat(tally.repeated()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "ONE_SERVER, true",
    "ONE_SERVER, false",
    "PAIR, true",
    "PAIR, false",
    "PAIR_APART, true",
    "PAIR_APART, false"
  })
  void faultsLoseNoPageThatIsPromisedAndRepeatNoMoreThanTheBareRuleDoes(
      Layout layout, boolean annotated) {
    Tally tally = run(Production::new, layout, annotated, true);
    Tally bare = run(Bare::new, layout, annotated, true);

    assertThat(tally.covered()).isGreaterThan(SEEDS * OUTAGES_PER_SEED / 2);
    assertThat(tally.lost()).isZero();
    assertThat(tally.repeated()).isLessThanOrEqualTo(bare.repeated());
  }

  @ParameterizedTest
  @CsvSource({"60, 60", "15, 15", "15, 60", "60, 15"})
  void aPairThatScrapesAtItsOwnTimesAndRepeatsItsEndsPagesExactlyOnce(
      long evaluation, long scrape) {
    var pace = new Pace(evaluation * SECOND, scrape * SECOND, 90 * SECOND);
    Tally tally = run(Production::new, Layout.PAIR, pace, true, false);

    assertThat(tally.missed()).isZero();
    assertThat(tally.repeated()).isZero();
    assertThat(run(Bare::new, Layout.PAIR, pace, true, false).repeated()).isPositive();
  }

  @Test
  void knowingAFiringByItsStartTimeLosesPagesHere() {
    assertThat(run(ByStartTime::new, Layout.ONE_SERVER, true, true).lost()).isPositive();
  }

  private static Tally run(Supplier<Rule> rules, Layout layout, boolean annotated, boolean faults) {
    return run(rules, layout, Pace.IDEAL, annotated, faults);
  }

  private static Tally run(
      Supplier<Rule> rules, Layout layout, Pace pace, boolean annotated, boolean faults) {
    var total = new Tally(0, 0, 0, 0);
    for (int seed = 0; seed < SEEDS; seed++) {
      var model = new MonitoringModel(seed, layout, pace, faults);
      var pager = new Pager(rules.get(), annotated);
      // The outages after the last one that counts give its late deliveries time.
      while (model.outages() <= OUTAGES_PER_SEED + 2) {
        model.tick(notice -> pager.takes(notice, model.now()));
        pager.tick(model.now());
      }
      total = total.plus(pager.tally());
    }
    return total;
  }

  /** Knows which outage each notice is about, as no rule can. */
  private static final class Pager {
    private final Rule rule;
    private final boolean annotated;
    private final int[] pages = new int[OUTAGES_PER_SEED + 4];
    private final BitSet covered = new BitSet();
    private final Map<Integer, Long> partedAt = new HashMap<>();
    private long latestSeen;
    private int deferredOutage;

    private long pagedAt;
    private long resolvedAt;
    private boolean resolvedSincePage;

    Pager(Rule rule, boolean annotated) {
      this.rule = rule;
      this.annotated = annotated;
    }

    boolean takes(Notice notice, long now) {
      Long endsAt = notice.endsAt();

      if (endsAt != null) {
        rule.resolved(notice.startsAt(), endsAt, now);
        resolvedAt = now;
        resolvedSincePage |= endsAt > pagedAt;
        return true;
      }
      if (resolvedSincePage || notice.startsAt() > latestSeen) {
        partedAt.putIfAbsent(notice.outage(), now);
      }
      latestSeen = Math.max(latestSeen, notice.seenAt());
      // A notice that was made before the last end shows nothing of what fires after it.
      if (notice.seenAt() > resolvedAt
          && now - Math.max(resolvedAt, partedAt.getOrDefault(notice.outage(), now)) >= MINUTE) {
        covered.set(notice.outage());
      }
      Answer answer =
          rule.fires(notice.startsAt(), annotated ? Long.valueOf(notice.seenAt()) : null, now);
      if (answer == Answer.PAGE) {
        page(notice.outage(), now);
      } else if (answer == Answer.DEFERRED) {
        deferredOutage = Math.max(deferredOutage, notice.outage());
      }
      return answer != Answer.ASK_AGAIN;
    }

    void tick(long now) {
      if (rule.pagesAt(now)) {
        page(deferredOutage, now);
      }
    }

    private void page(int outage, long now) {
      pages[outage]++;
      pagedAt = now;
      resolvedSincePage = false;
    }

    Tally tally() {
      var total = new Tally(0, 0, 0, 0);
      for (int outage = 1; outage <= OUTAGES_PER_SEED; outage++) {
        int promised = covered.get(outage) ? 1 : 0;
        int missed = pages[outage] == 0 ? 1 : 0;

        total =
            total.plus(
                new Tally(promised, promised * missed, missed, Math.max(0, pages[outage] - 1)));
      }
      return total;
    }
  }

  private static final class Production implements Rule {
    private static final WorkflowKey ALERT = new WorkflowKey("default", "alert");
    private static final Firing.Response PAGED =
        new Firing.Response("r", "r.alert", Status.RUNNING);
    private @Nullable Firing known;

    @Override
    public Answer fires(long startsAt, @Nullable Long seenAt, long now) {
      var notice =
          new Request.AlertFires(ALERT, startsAt, seenAt, null, new Firing.Delivery(Json.NULL, ""));
      LaggardRule.Verdict verdict = LaggardRule.onFiring(known, notice, now);
      Firing firing = verdict.firing();
      known = firing;
      Firing.Deferral wait = firing.awaited();
      if (!verdict.answers()) {
        return Answer.ASK_AGAIN;
      } else if (wait != null) {
        return Answer.DEFERRED;
      }
      known = firing.withWorkflows(PAGED, null);
      return firing.response() == null ? Answer.PAGE : Answer.REPEAT;
    }

    @Override
    public boolean pagesAt(long now) {
      if (known == null || known.deferral() == null || now < known.deferral().dueAt()) {
        return false;
      }
      known = known.withWorkflows(PAGED, null);
      return true;
    }

    @Override
    public void resolved(long startsAt, long endsAt, long now) {
      if (known != null) {
        var notice = new Request.AlertResolved(ALERT, startsAt, endsAt);
        known = LaggardRule.onResolved(known, notice, now);
      }
    }
  }

  /** The table in journal/alerts.md, with no allowance for wrong clocks or refused workflows. */
  private static final class Bare implements Rule {
    private long start;
    private long until = Long.MIN_VALUE;
    private @Nullable Long endsAt;
    private long endHeardAt;

    @Override
    public Answer fires(long startsAt, @Nullable Long seenAt, long now) {
      long firedAt = requireNonNullElse(seenAt, startsAt);
      Long end = endsAt;
      if (end == null && startsAt <= until) {
        until = Math.max(until, firedAt);
        return Answer.REPEAT;
      }
      if (end != null
          && startsAt <= end
          && (now - endHeardAt < MINUTE || (seenAt != null && seenAt <= end))) {
        return Answer.ASK_AGAIN;
      }
      start = end == null ? startsAt : Math.max(startsAt, end + 1);
      until = Math.max(start, firedAt);
      endsAt = null;
      return Answer.PAGE;
    }

    @Override
    public void resolved(long startsAt, long end, long now) {
      if (end >= start && (endsAt == null || end > endsAt)) {
        endsAt = end;
        endHeardAt = now;
      }
    }
  }

  private static final class ByStartTime implements Rule {
    private final Set<Long> starts = new HashSet<>();

    @Override
    public Answer fires(long startsAt, @Nullable Long seenAt, long now) {
      return starts.add(startsAt) ? Answer.PAGE : Answer.REPEAT;
    }

    @Override
    public void resolved(long startsAt, long endsAt, long now) {}
  }
}
