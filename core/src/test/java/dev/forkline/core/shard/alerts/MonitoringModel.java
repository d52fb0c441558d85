package dev.forkline.core.shard.alerts;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One alert, a second at a time, through Prometheus with its default delays and Alertmanager with
 * the shipped alertmanager.yml. The outages and faults depend on the seed alone.
 */
final class MonitoringModel {
  static final long SECOND = 1_000;
  static final long MINUTE = 60 * SECOND;
  private static final long RESOLVED_KEPT = 15 * MINUTE;
  private static final long RESEND = MINUTE;
  private static final long GROUP_INTERVAL = 2 * SECOND;
  private static final long REPEAT_INTERVAL = 30 * SECOND;
  private static final long GIVE_UP = 10 * SECOND;

  enum Layout {
    ONE_SERVER,
    /** Both servers send to both Alertmanagers. */
    PAIR,
    /** Each server has an Alertmanager of its own. */
    PAIR_APART
  }

  /**
   * The servers' intervals, and the shortest outage or recovery.
   *
   * @param scrape 0 for servers that see the service directly, and send each end only once
   */
  record Pace(long evaluation, long scrape, long shortestSpell) {
    static final Pace IDEAL = new Pace(15 * SECOND, 0, 90 * SECOND);
  }

  /**
   * A webhook's alert.
   *
   * @param endsAt null while it fires
   * @param seenAt when its rule was evaluated
   * @param outage the one that that evaluation saw, which no real notice tells
   */
  record Notice(long startsAt, @Nullable Long endsAt, long seenAt, int outage) {}

  /** As Prometheus sends it: an alert that fires ends in four minutes, unless it is sent again. */
  private record Alert(long startsAt, long endsAt, long seenAt, int outage) {}

  private record Copy(Notice notice, long from) {}

  private final SplittableRandom world;
  private final SplittableRandom network;
  private final boolean faults;
  private final Pace pace;
  private final List<Prometheus> servers = new ArrayList<>();
  private final List<Alertmanager> managers = new ArrayList<>();
  private final List<Copy> copies = new ArrayList<>();
  private long now = 1_700_000_000_000L;
  private long changesAt = now + MINUTE;
  private long silencedUntil;
  private boolean broken;
  private int outage;

  MonitoringModel(long seed, Layout layout, Pace pace, boolean faults) {
    this.pace = pace;
    world = new SplittableRandom(seed);
    network = world.split();
    this.faults = faults;
    int count = layout == Layout.ONE_SERVER ? 1 : 2;
    for (int i = 0; i < count; i++) {
      managers.add(new Alertmanager(i * SECOND));
    }
    for (int i = 0; i < count; i++) {
      servers.add(
          new Prometheus(layout == Layout.PAIR_APART ? List.of(managers.get(i)) : managers));
    }
  }

  long now() {
    return now;
  }

  /** How many have begun. */
  int outages() {
    return outage;
  }

  /** The receiver says whether it answers 200. */
  void tick(Predicate<Notice> receiver) {
    now += SECOND;
    if (now >= changesAt) {
      broken = !broken;
      outage += broken ? 1 : 0;
      changesAt = now + world.nextLong(pace.shortestSpell(), 15 * MINUTE);
    }
    if (strikes()) {
      silencedUntil = faultsEnd();
    }
    servers.forEach(Prometheus::tick);
    managers.forEach(manager -> manager.tick(receiver));
    copies.removeIf(
        copy ->
            now >= copy.from() && (receiver.test(copy.notice()) || now >= copy.from() + GIVE_UP));
  }

  private boolean strikes() {
    return faults && world.nextInt(5_000) == 0;
  }

  private long phaseIn(long interval) {
    return world.nextLong(interval / SECOND) * SECOND;
  }

  private long faultsEnd() {
    return now + world.nextLong(5 * SECOND, 15 * MINUTE);
  }

  private final class Prometheus {
    private final List<Alertmanager> targets;
    private final long phase = phaseIn(pace.evaluation());
    private final long scrapePhase = pace.scrape() == 0 ? 0 : phaseIn(pace.scrape());

    /** The outage that its last scrape saw, or 0. */
    private int scraped;

    private @Nullable Alert active;
    private @Nullable Alert resolved;
    private long sentAt;
    private long awayUntil;

    Prometheus(List<Alertmanager> targets) {
      this.targets = targets;
    }

    void tick() {
      if (strikes()) {
        awayUntil = faultsEnd(); // A pause, after which it knows of no recovery.
      }
      if (strikes()) {
        awayUntil = now + world.nextLong(5 * SECOND, 6 * MINUTE);
        active = null;
        resolved = null;
      }
      if (pace.scrape() == 0 || (now >= awayUntil && now % pace.scrape() == scrapePhase)) {
        scraped = broken ? outage : 0;
      }
      if (now >= awayUntil && now % pace.evaluation() == phase) {
        evaluate();
      }
    }

    private void evaluate() {
      Alert last = active;
      if (scraped > 0 && (last == null || now - sentAt > RESEND)) {
        resolved = null;
        active =
            send(new Alert(last == null ? now : last.startsAt(), now + 4 * RESEND, now, scraped));
      } else if (scraped == 0 && last != null) {
        resolved = send(new Alert(last.startsAt(), now, last.seenAt(), last.outage()));
        active = null;
      } else if (resolved != null
          && pace.scrape() > 0
          && now - sentAt > RESEND
          && now - resolved.endsAt() <= RESOLVED_KEPT) {
        send(resolved);
      }
    }

    private Alert send(Alert alert) {
      sentAt = now;
      targets.forEach(target -> target.put(alert));
      return alert;
    }
  }

  private final class Alertmanager {
    private final long phase;
    private @Nullable Alert held;

    /** Its store still merges with a resolved alert that its group has dropped. */
    private @Nullable Alert stored;

    private @Nullable Copy sending;
    private long downUntil;

    /** The notification log, which outlasts a restart. */
    private boolean toldFiring;

    private long toldAt;

    Alertmanager(long phase) {
      this.phase = phase;
    }

    void put(Alert alert) {
      Alert old = pace.scrape() == 0 ? held : stored;
      if (now < downUntil) {
        return;
      }
      boolean overlap =
          old != null && (within(alert.endsAt(), old) || within(alert.startsAt(), old));
      long start = old != null && overlap ? old.startsAt() : alert.startsAt();
      long end =
          old != null && overlap && old.endsAt() <= now
              ? Math.max(old.endsAt(), alert.endsAt())
              : alert.endsAt();
      held = new Alert(Math.min(start, alert.startsAt()), end, alert.seenAt(), alert.outage());
      stored = held;
    }

    private static boolean within(long time, Alert alert) {
      return time > alert.startsAt() && time < alert.endsAt();
    }

    void tick(Predicate<Notice> receiver) {
      if (strikes()) {
        downUntil = now + world.nextLong(5 * SECOND, 2 * MINUTE);
        held = null;
        stored = null;
        sending = null;
      }
      if (sending == null && now % GROUP_INTERVAL == phase) {
        flush();
      }
      Copy attempt = sending;
      if (attempt == null) {
        return;
      }
      if (receiver.test(attempt.notice())) {
        toldFiring = attempt.notice().endsAt() == null;
        toldAt = now;
        sending = null;
      } else if (now >= attempt.from() + GIVE_UP) {
        sending = null;
      }
    }

    private void flush() {
      Alert alert = held;
      if (alert == null) {
        return;
      }
      boolean over = alert.endsAt() <= now;
      boolean news = over ? toldFiring : !toldFiring || now - toldAt >= REPEAT_INTERVAL;
      if (news && now >= silencedUntil) {
        var notice =
            new Notice(
                alert.startsAt(),
                over ? Long.valueOf(alert.endsAt()) : null,
                alert.seenAt(),
                alert.outage());
        sending = new Copy(notice, now);
        if (faults && network.nextInt(50) == 0) {
          copies.add(new Copy(notice, now + network.nextLong(SECOND, 7 * MINUTE)));
        }
      }
      held = over ? null : alert;
    }
  }
}
