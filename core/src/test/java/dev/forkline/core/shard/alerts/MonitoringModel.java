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
  private static final long EVALUATION = 15 * SECOND;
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
  private final List<Prometheus> servers = new ArrayList<>();
  private final List<Alertmanager> managers = new ArrayList<>();
  private final List<Copy> copies = new ArrayList<>();
  private long now = 1_700_000_000_000L;
  private long changesAt = now + MINUTE;
  private long silencedUntil;
  private boolean broken;
  private int outage;

  MonitoringModel(long seed, Layout layout, boolean faults) {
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
      changesAt = now + world.nextLong(90 * SECOND, 15 * MINUTE);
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

  private long faultsEnd() {
    return now + world.nextLong(5 * SECOND, 15 * MINUTE);
  }

  private final class Prometheus {
    private final List<Alertmanager> targets;
    private final long phase = world.nextLong(EVALUATION / SECOND) * SECOND;
    private @Nullable Alert active;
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
      }
      if (now >= awayUntil && now % EVALUATION == phase) {
        evaluate();
      }
    }

    private void evaluate() {
      Alert last = active;
      if (broken && (last == null || now - last.seenAt() > RESEND)) {
        active =
            send(new Alert(last == null ? now : last.startsAt(), now + 4 * RESEND, now, outage));
      } else if (!broken && last != null) {
        send(new Alert(last.startsAt(), now, last.seenAt(), last.outage()));
        active = null;
      }
    }

    private Alert send(Alert alert) {
      targets.forEach(target -> target.put(alert));
      return alert;
    }
  }

  private final class Alertmanager {
    private final long phase;
    private @Nullable Alert held;
    private @Nullable Copy sending;
    private long downUntil;

    /** The notification log, which outlasts a restart. */
    private boolean toldFiring;

    private long toldAt;

    Alertmanager(long phase) {
      this.phase = phase;
    }

    void put(Alert alert) {
      Alert old = held;
      if (now < downUntil) {
        return;
      }
      boolean overlap =
          old != null && (within(alert.endsAt(), old) || within(alert.startsAt(), old));
      long start = old != null && overlap ? old.startsAt() : alert.startsAt();
      held =
          new Alert(
              Math.min(start, alert.startsAt()), alert.endsAt(), alert.seenAt(), alert.outage());
    }

    private static boolean within(long time, Alert alert) {
      return time > alert.startsAt() && time < alert.endsAt();
    }

    void tick(Predicate<Notice> receiver) {
      if (strikes()) {
        downUntil = now + world.nextLong(5 * SECOND, 2 * MINUTE);
        held = null;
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
