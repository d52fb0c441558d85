package dev.forkline.api.observe;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiJson;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.Route;
import dev.forkline.api.http.Server;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.shard.Observer;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WriteId;
import dev.forkline.transport.certs.NodeTls;
import dev.forkline.transport.certs.TlsFiles;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's metrics, in Prometheus's format. */
public final class Metrics implements Observer, Server.Listener {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final PrometheusRegistry ofTheNode = new PrometheusRegistry();
  private final CommitCounts tallies;
  private volatile Supplier<Stream<Level>> definedRunbooks = Stream::empty;
  private final Histogram waits =
      histogram(
          "forkline_workflow_seconds",
          "From submission to the end, for completed workflows.",
          0.1,
          0.25,
          0.5,
          1,
          2,
          4,
          6,
          8,
          12,
          16,
          24,
          32,
          48,
          64,
          120,
          300,
          900,
          3600);
  private final Histogram queues =
      histogram(
          "forkline_step_queue_seconds",
          "From a step's turn until its call was sent.",
          0.001,
          0.005,
          0.025,
          0.1,
          0.25,
          1,
          2.5,
          10,
          30,
          120);
  private final Counter requests =
      counter("forkline_http_requests_total", "Answers of the API.", "method", "route", "code");
  private final Counter preparations =
      counter("forkline_preparations_total", "Preparations, by what became of them.", "fate");
  private final Counter lostNotices =
      counter(
          "forkline_notices_lost_total",
          "Notices of a failure or a doubt that may have reached nobody.");

  public Metrics(CommitCounts tallies) {
    this.tallies = tallies;
    JvmGarbageCollectorMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
    for (var fate : Effect.Observation.Fate.values()) {
      preparations.initLabelValues(ApiJson.word(fate));
    }
    var runbook = Level.Kind.RUNBOOK;
    expose(runbook, Count.COMPLETED, "completed", "Workflows that completed.");
    expose(runbook, Count.FAILED, "failed", "Workflows that failed.");
    expose(runbook, Count.CANCELLED, "cancelled", "Workflows that were cancelled.");
    expose(runbook, Count.DOUBTS, "doubts", "Times that a workflow reported a write in doubt.");
    expose(
        runbook,
        Count.WASTED_CALLS,
        "wasted_calls",
        "Calls of ended workflows that no committed step used.");
    expose(
        runbook, Count.WAIT_MILLIS, "wait_seconds", "Time that workflows waited for tool steps.");
    expose(
        runbook,
        Count.SAVED_BY_GUESSING_MILLIS,
        "saved_by_guessing_seconds",
        "How much longer ended workflows would have taken in parallel mode.");
    expose(Level.Kind.TOOL, Count.FAILED_STEPS, "failed_steps", "Steps that failed.");
    expose(
        Level.Kind.TOOL, Count.TOOL_MILLIS, "call_seconds", "The tool's time for committed steps.");
    for (Level.Kind kind : List.of(runbook, Level.Kind.TOOL)) {
      expose(kind, Count.CALLS, "calls", "Calls of committed steps, less the discarded.");
      expose(
          kind,
          Count.GUESSED_CALLS,
          "guessed_calls",
          "Calls of committed steps that were made on a confirmed guess.");
      expose(
          kind,
          Count.SAVED_MILLIS,
          "saved_seconds",
          "Tool time that passed before the step's turn, with or without a guess.");
    }
  }

  /** Adds the gauges, once there is a coordinator to read them from. */
  public void watch(Coordinator coordinator, @Nullable TlsFiles files) {
    definedRunbooks = () -> coordinator.catalog().state().volumes().runbooksInUse();
    var gauges = new NodeGauges(coordinator, files == null ? null : NodeTls.following(files));
    registry.register(gauges);
    ofTheNode.register(gauges);
    registry.register(new WaitingGauges(coordinator));
    PoolGauges.register(coordinator, registry);
    RoomGauges.register(coordinator.intake(), registry);
    new GuardMetrics(coordinator, tallies, registry).register();
  }

  @Override
  public void observe(Submission workflow, Effect.Observation what) {
    if (what instanceof Effect.Observation.StepCommitted(var step, _, _)
        && step.timing().attempts() > 0) {
      queues.observe(Timings.queueMillis(step.timing()) / 1000.0);
    } else if (what instanceof Effect.Observation.Prepared(var fate)) {
      preparations.labelValues(ApiJson.word(fate)).inc();
    } else if (what instanceof Effect.Observation.Entered(Phase.Ended ended)
        && ended.status() == Status.COMPLETED) {
      waits.observe((ended.at() - workflow.startedAt()) / 1000.0);
    }
  }

  @Override
  public void noticeLost(WriteId notice) {
    lostNotices.inc();
  }

  @Override
  public void answered(Route route, int status) {
    requests.labelValues(route.method().name(), route.path(), Integer.toString(status)).inc();
  }

  public ApiAnswer scrape(ApiRequest apiRequest) {
    return text(registry);
  }

  /** Only the node's own gauges, which name no namespace. */
  public ApiAnswer scrapeNode() {
    return text(ofTheNode);
  }

  private static ApiAnswer text(PrometheusRegistry source) {
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, source.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new ApiAnswer.Content(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private void expose(Level.Kind kind, Count count, String name, String help) {
    double unit = name.endsWith("_seconds") ? 1000 : 1;
    CounterWithCallback.builder()
        .name("forkline_" + ApiJson.word(kind) + "_" + name + "_total")
        .help(help)
        .labelNames("namespace", ApiJson.word(kind))
        .callback(
            series ->
                talliesOf(kind, count)
                    .forEach(
                        tally ->
                            series.call(
                                (double) tally.get(count) / unit,
                                tally.level().namespace(),
                                tally.level().name())))
        .register(registry);
  }

  /** Prometheus sees a rise only from an earlier sample, so the counts of ends begin at 0. */
  private List<CommitCounts.Tally> talliesOf(Level.Kind kind, Count count) {
    var all = new LinkedHashMap<Level, CommitCounts.Tally>();
    tallies.read(level -> level.kind() == kind).forEach(tally -> all.put(tally.level(), tally));
    if (count == Count.COMPLETED || count == Count.FAILED) {
      definedRunbooks
          .get()
          .takeWhile(_ -> all.size() < CommitCounts.NAMES_IN_METRICS)
          .forEach(level -> all.putIfAbsent(level, new CommitCounts.Tally(level, Map.of())));
    }
    return List.copyOf(all.values());
  }

  private Histogram histogram(String name, String help, double... bounds) {
    return Histogram.builder()
        .name(name)
        .help(help)
        .classicOnly()
        .classicUpperBounds(bounds)
        .withoutExemplars()
        .register(registry);
  }

  private Counter counter(String name, String help, String... labels) {
    return Counter.builder()
        .name(name)
        .help(help)
        .labelNames(labels)
        .withoutExemplars()
        .register(registry);
  }
}
