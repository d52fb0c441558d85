package dev.forkline.api.observe;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.api.http.ApiJson;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanId;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.IdGenerator;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import io.opentelemetry.sdk.trace.samplers.SamplingDecision;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Exports a span for each committed step, and one for the workflow when it ends.
 *
 * <p>Whichever node leads at the time makes the span, from the stored trace context alone. That
 * context names the workflow's span, whose id is its parent's id XOR a hash of the workflow's key.
 * So the parent can be had back without being stored, and 0 means that there is none.
 */
final class OtlpTracing implements Tracing {
  private static final ScopedValue<TraceParent> CHOSEN = ScopedValue.newInstance();
  private static final Map<String, String> DEFAULTS =
      Map.of(
          "otel.service.name", "forkline",
          "otel.exporter.otlp.protocol", "http/protobuf",
          "otel.bsp.max.queue.size", "16384");

  /** Platforms set these for every process. Only spans leave here, and only as traceparent. */
  private static final Map<String, String> UNUSED =
      Map.of(
          "otel.metrics.exporter",
          "none",
          "otel.logs.exporter",
          "none",
          "otel.propagators",
          "none");

  private final OpenTelemetrySdk sdk;
  private final Tracer tracer;

  /** Tracing every workflow of a peak is dear, so unless a sampler is chosen, few traces start. */
  private final PerSecondLimit newTraces =
      new PerSecondLimit(System.getenv("OTEL_TRACES_SAMPLER") == null ? 10 : Integer.MAX_VALUE);

  /** Configured by the environment. {@code exporter} is given the exporter that that names. */
  OtlpTracing(String node, UnaryOperator<SpanExporter> exporter) {
    var instance =
        Resource.create(Attributes.of(AttributeKey.stringKey("service.instance.id"), node));
    sdk =
        AutoConfiguredOpenTelemetrySdk.builder()
            .addPropertiesSupplier(() -> DEFAULTS)
            .addPropertiesCustomizer(_ -> UNUSED)
            .addSpanExporterCustomizer((configured, _) -> exporter.apply(configured))
            .addResourceCustomizer((resource, _) -> instance.merge(resource))
            .addTracerProviderCustomizer((provider, _) -> provider.setIdGenerator(new ChosenIds()))
            .disableShutdownHook()
            .build()
            .getOpenTelemetrySdk();
    tracer = sdk.getTracer("forkline");
  }

  @Override
  public String begin(WorkflowKey key, @Nullable String header) {
    TraceParent caller = TraceParent.parse(header);
    String traceId = caller == null ? IdGenerator.random().generateTraceId() : caller.traceId();
    SamplingDecision decision =
        sdk.getSdkTracerProvider()
            .getSampler()
            .shouldSample(
                under(caller), traceId, key.id(), SpanKind.INTERNAL, Attributes.empty(), List.of())
            .getDecision();
    long spanId = mask(key) ^ (caller == null ? 0 : caller.spanId());
    boolean sampled =
        decision == SamplingDecision.RECORD_AND_SAMPLE && (caller != null || newTraces.take());
    return new TraceParent(traceId, spanId, sampled).toString();
  }

  @Override
  public void observe(Submission workflow, Effect.Observation what) {
    String stored = workflow.traceParent();
    TraceParent own = stored == null || stored.endsWith("-00") ? null : TraceParent.parse(stored);
    if (own == null) {
      return;
    }
    if (what instanceof Effect.Observation.StepCommitted(var step, var tool, _)
        && step.result() != StepRecord.Result.SKIPPED) {
      exportStep(workflow, own, step, tool);
    } else if (what instanceof Effect.Observation.Entered(Phase.Ended ended)) {
      exportWorkflow(workflow, own, ended);
    }
  }

  private void exportStep(
      Submission workflow, TraceParent own, StepRecord step, @Nullable String tool) {
    StepRecord.Timing timing = step.timing();
    Span span =
        span(workflow, step.id(), Math.min(timing.sentAt(), timing.turnAt()))
            .setParent(under(own))
            .setAttribute("forkline.tool", requireNonNullElse(tool, ""))
            .setAttribute("forkline.attempts", timing.attempts())
            .setAttribute("forkline.guessed", timing.guessed())
            .setAttribute("forkline.queue_ms", Timings.queueMillis(timing))
            .setAttribute("forkline.saved_ms", Timings.savedMillis(timing))
            .startSpan();
    end(
        span,
        step.result(),
        step.result() != StepRecord.Result.COMPLETED,
        timing.attempts() > 0 ? timing.repliedAt() : timing.confirmedAt());
  }

  private void exportWorkflow(Submission workflow, TraceParent own, Phase.Ended ended) {
    SpanBuilder builder = span(workflow, workflow.runbook(), workflow.startedAt());
    Span span;
    if (workflow.resumedFrom() != null) {
      // It inherited its context, which names the span of the workflow that failed.
      span = builder.setParent(under(own)).startSpan();
    } else {
      long parent = own.spanId() ^ mask(workflow.key());
      builder.setParent(under(parent == 0 ? null : new TraceParent(own.traceId(), parent, true)));
      span = ScopedValue.where(CHOSEN, own).call(builder::startSpan);
    }
    end(span, ended.status(), ended.status() == Status.FAILED, ended.at());
  }

  private SpanBuilder span(Submission workflow, String name, long startedAt) {
    return tracer
        .spanBuilder(name)
        .setStartTimestamp(startedAt, TimeUnit.MILLISECONDS)
        .setAttribute("forkline.namespace", workflow.key().namespace())
        .setAttribute("forkline.workflow", workflow.key().id());
  }

  private static void end(Span span, Enum<?> status, boolean failed, long at) {
    span.setAttribute("forkline.status", ApiJson.word(status))
        .setStatus(failed ? StatusCode.ERROR : StatusCode.UNSET)
        .end(at, TimeUnit.MILLISECONDS);
  }

  private static Context under(@Nullable TraceParent parent) {
    if (parent == null) {
      return Context.root();
    }
    TraceFlags flags = parent.sampled() ? TraceFlags.getSampled() : TraceFlags.getDefault();
    return Context.root()
        .with(
            Span.wrap(
                SpanContext.createFromRemoteParent(
                    parent.traceId(),
                    SpanId.fromLong(parent.spanId()),
                    flags,
                    TraceState.getDefault())));
  }

  private static long mask(WorkflowKey key) {
    return (key.toString().hashCode() * 0x9E3779B97F4A7C15L)
        | 1; // The same on every node, and never 0.
  }

  @Override
  public void close() {
    sdk.close();
  }

  /** The SDK has no other way to give a span the ids that its children already refer to. */
  private static final class ChosenIds implements IdGenerator {
    @Override
    public String generateSpanId() {
      return CHOSEN.isBound()
          ? SpanId.fromLong(CHOSEN.get().spanId())
          : IdGenerator.random().generateSpanId();
    }

    @Override
    public String generateTraceId() {
      return CHOSEN.get().traceId(); // Only a workflow's span can be a root.
    }
  }
}
