package dev.forkline.core.guard.servers;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.guard.servers.ServerMail.Queued;
import dev.forkline.core.guard.servers.ServerMail.Report;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Each node's latest report on one server, with running sums. Every report is answered with those,
 * so to add them up each time would cost the square of the cluster's size.
 */
final class LatestReports {
  private record Heard(Report report, long at) {}

  private final Map<String, Heard> byNode = new LinkedHashMap<>();
  private final Map<String, Integer> openByPath = new HashMap<>();
  private int open;
  private int guesses;
  private int early;
  private int withWaitingWrites;
  private int queuedReads;
  private int overdueReads;

  /** No report is older than this. */
  private long oldestAt = Long.MAX_VALUE;

  /** The node must have none yet. */
  void add(String node, Report report, long now) {
    byNode.put(node, new Heard(report, now));
    oldestAt = Math.min(oldestAt, now);
    count(report, 1);
  }

  void remove(String node) {
    Heard heard = byNode.remove(node);
    if (heard != null) {
      count(heard.report, -1);
    }
  }

  void removeSilent(long now) {
    long since = now - ReportInterval.SILENT_MILLIS;
    if (oldestAt >= since) {
      return;
    }
    byNode.entrySet().stream()
        .filter(it -> it.getValue().at < since)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::remove);
    oldestAt = byNode.values().stream().mapToLong(Heard::at).min().orElse(Long.MAX_VALUE);
  }

  private void count(Report report, int sign) {
    report.paths().forEach((path, calls) -> countOpen(path, sign * calls.open()));
    guesses += sign * report.guesses();
    early += sign * requireNonNullElse(report.early(), 0);
    withWaitingWrites += report.writeWaits() ? sign : 0;
    Queued queued = requireNonNullElse(report.queued(), Queued.NONE);
    queuedReads += sign * queued.reads();
    overdueReads += sign * queued.overdue();
  }

  private void countOpen(String path, int more) {
    open += more;
    if (openByPath.merge(path, more, Integer::sum) == 0) {
      openByPath.remove(path);
    }
  }

  int size() {
    return byNode.size();
  }

  int open() {
    return open;
  }

  int openAt(String path) {
    return openByPath.getOrDefault(path, 0);
  }

  int guesses() {
    return guesses;
  }

  int early() {
    return early;
  }

  boolean hasAWaitingWrite() {
    return withWaitingWrites > 0;
  }

  Queued queued() {
    return new Queued(queuedReads, overdueReads);
  }
}
