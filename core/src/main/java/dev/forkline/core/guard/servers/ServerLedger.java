package dev.forkline.core.guard.servers;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.guard.servers.ServerMail.Calls;
import dev.forkline.core.guard.servers.ServerMail.Census;
import dev.forkline.core.guard.servers.ServerMail.Load;
import dev.forkline.core.guard.servers.ServerMail.PathView;
import dev.forkline.core.guard.servers.ServerMail.Report;
import dev.forkline.core.guard.servers.ServerMail.Timed;
import dev.forkline.core.guard.servers.ServerMail.View;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Learns one server's capacity from the reports of all nodes.
 *
 * <p>The paths are taken to share the server, until a path's own calls show that they do well at a
 * load at which the others do not. That is how a gateway is told from one server.
 */
final class ServerLedger {
  /** A call is overdue this many standard deviations past its path's usual latency. */
  private static final double OVERDUE = 3;

  /** A path that fails more often in a row says no more about the rest of its server. */
  private static final int BROKEN_AFTER = 3;

  /** A path with fewer calls than this gets the patience of its server. */
  private static final int FEW_CALLS = 10;

  private static final int CYCLE_ROUNDS = 8;
  private static final int EASED_ROUNDS = 2;

  private static final class Path {
    final LoadMeasurements own = new LoadMeasurements();

    /** This path's calls, against the load on the whole server. */
    final LoadMeasurements amongAll = new LoadMeasurements();

    final LatestGuess guessed = new LatestGuess();
    boolean recalled;
    int failuresInARow;

    /** The highest load on the server at which it has answered since it last failed. */
    int answered;

    /** Whether it does well at a load at which other paths fail. */
    boolean refutes(int brim) {
      return answered > 2 * brim || amongAll.brim.refutes(brim);
    }
  }

  final long term;
  private final long openedAt;
  private final LoadMeasurements whole = new LoadMeasurements();
  private final SequencedMap<String, Path> paths = new LinkedHashMap<>(2, 0.75f, true);
  private final LatestReports nodes = new LatestReports();
  private final RoundClock clock = new RoundClock();
  private final ProvedLoad proved = new ProvedLoad();
  private final LatestGuess guessed = new LatestGuess();
  private boolean recalled;
  private int answered;
  private double rounds;
  private double roundMillis = 1_000;

  /** The one path that the server's brim rests on. Null once it rests on several. */
  private @Nullable Path onlyFailing;

  ServerLedger(long term, long now) {
    this.term = term;
    openedAt = now;
  }

  View hear(String node, Report report, long now) {
    View memory = report.memory();
    if (memory != null && memory.at() < openedAt) {
      recall(memory);
    }
    boolean wasBent = whole.bend.isSeen();
    report.paths().forEach((name, calls) -> learn(path(name), calls, now));
    answered = Math.max(answered, report.answered());
    if (report.census() != null) {
      proved.add(report.census(), now);
    }
    if (whole.hasChanged()) {
      whole.restart();
      paths.values().forEach(path -> path.amongAll.restart());
    } else if (whole.bend.isSeen() && !wasBent) {
      // The server may have shrunk, so each path must show anew that it is not concerned.
      paths.values().forEach(path -> path.amongAll.bend.restart());
    }
    rounds += clock.rounds(roundMillis, now);
    nodes.remove(node);
    nodes.removeSilent(now);
    View view = view(report, now);
    nodes.add(node, report, now);
    return view;
  }

  private Path path(String name) {
    if (paths.size() > Servers.MAX_PATHS) {
      paths.pollFirstEntry();
    }
    return paths.computeIfAbsent(name, _ -> new Path());
  }

  private void recall(View memory) {
    if (!recalled) {
      recalled = true;
      whole.recall(memory.capacity());
      answered = Math.max(answered, memory.answered());
    }
    proved.recall(requireNonNullElse(memory.proved(), 0));
    memory
        .paths()
        .forEach(
            (name, known) -> {
              Path path = path(name);
              if (!path.recalled) {
                path.recalled = true;
                path.own.recall(known.own());
                path.amongAll.recall(known.server());
              }
            });
  }

  private void learn(Path path, Calls calls, long now) {
    path.guessed.heard(calls.guessedAgoMillis(), now);
    guessed.heard(calls.guessedAgoMillis(), now);
    Latencies latencies = path.own.latencies();
    double round = latencies.count() == 0 ? roundMillis : StrictMath.exp(latencies.level());
    for (Load load : calls.sent()) {
      path.own.sent(load.path(), round, now);
      path.amongAll.sent(load.server(), round, now);
      whole.sent(load.server(), roundMillis, now);
    }
    path.own.ended(calls.ended(), round, now);
    whole.ended(calls.ended(), roundMillis, now);
    learnFailures(path, calls, round, now);
    for (Timed call : calls.timed()) {
      Load load = call.load();
      path.own.timed(load.path(), call.millis(), round, now);
      var deviation = path.amongAll.timed(load.server(), call.millis(), round, now);
      whole.pooled(deviation, load.server(), call.millis(), roundMillis, now);
      roundMillis += (round - roundMillis) / load.server();
      if (call.answered()) {
        path.failuresInARow = 0;
        path.answered = Math.max(path.answered, load.server());
      }
    }
    if (path.own.hasChanged()) {
      path.own.restart();
    }
  }

  private void learnFailures(Path path, Calls calls, double round, long now) {
    calls.failed().forEach(load -> failed(path, load, false, round, now));
    calls.overdue().forEach(load -> failed(path, load, true, round, now));
    for (LoadMeasurements gauge : List.of(path.own, path.amongAll, whole)) {
      gauge.brim.retract(calls.answeredLate(), round);
    }
  }

  private void failed(Path path, Load load, boolean overdue, double round, long now) {
    path.own.brim.failed(load.path(), overdue, round, now);
    path.amongAll.brim.failed(load.server(), overdue, round, now);
    boolean first = whole.brim.load(now) == 0;
    path.answered = 0;
    if (++path.failuresInARow <= BROKEN_AFTER
        && whole.brim.failed(load.server(), overdue, roundMillis, now)) {
      onlyFailing = first || path.equals(onlyFailing) ? path : null;
    }
  }

  private View view(Report report, long now) {
    Capacity server = whole.capacity(now);
    Census census = report.census(); // A gate that sends none may not read the newer fields.
    var views = new TreeMap<String, PathView>();
    for (String name : report.paths().keySet()) {
      Path path = path(name);
      views.put(
          name,
          new PathView(
              nodes.openAt(name),
              overdueMillis(path),
              path.own.capacity(now),
              concerning(path, server),
              census == null ? null : path.guessed.agoMillis(now)));
    }
    return new View(
        report.server(),
        now,
        nodes.size() + 1,
        nodes.open(),
        nodes.guesses(),
        nodes.hasAWaitingWrite(),
        easing(),
        answered,
        onlyFailing == null ? server : server.withoutBrim(),
        views,
        census == null ? null : proved.most(),
        census == null ? null : census.at(),
        census == null ? null : guessed.agoMillis(now),
        report.early() == null ? null : nodes.early(),
        report.queued() == null ? null : nodes.queued());
  }

  /** At one steady load, a queue looks like a server's usual time. So the window is varied. */
  private boolean easing() {
    return rounds % CYCLE_ROUNDS >= CYCLE_ROUNDS - EASED_ROUNDS;
  }

  private Capacity concerning(Path path, Capacity server) {
    boolean blamed = onlyFailing == null || path.equals(onlyFailing);
    LatencyKnee own = path.amongAll.bend;
    Capacity shown = own.firmSize() > server.size() ? server.withBend(own) : server;
    return blamed && !path.refutes(server.brim()) ? shown : shown.withoutBrim();
  }

  private long overdueMillis(Path path) {
    double calls = path.own.latencies().count();
    if (calls == 0) {
      return 0;
    }
    return calls < FEW_CALLS
        ? Math.max(overdueMillis(path.own, whole), overdueMillis(whole, whole))
        : overdueMillis(path.own, path.own);
  }

  /** Goes by one gauge's usual latency, and another's spread. */
  private static long overdueMillis(LoadMeasurements usual, LoadMeasurements spread) {
    // The mean of a few calls is itself unsure.
    double variance = spread.bend.variance() * (1 + 1 / Math.max(1, spread.latencies().count()));
    return (long) LogScale.millis(usual.latencies().level() + OVERDUE * Math.sqrt(variance));
  }
}
