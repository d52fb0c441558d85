package dev.forkline.api.observe;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.shard.Effect;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class OtlpTracingTest {
  private static final WorkflowKey KEY = new WorkflowKey("default", "w");
  private static final String CALLER = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

  private final List<SpanData> spans = new CopyOnWriteArrayList<>();

  @Test
  void spansFromDifferentLeadersFormOneTreeUnderTheCaller() {
    String context = run(CALLER);

    SpanData step = spans.get(0);
    SpanData workflow = spans.get(1);
    assertThat(spans).map(SpanData::getTraceId).containsOnly("0af7651916cd43dd8448eb211c80319c");
    assertThat(workflow.getParentSpanId()).isEqualTo("b7ad6b7169203331");
    assertThat(step.getParentSpanId()).isEqualTo(workflow.getSpanId());
    assertThat(context).as("what the tools get").contains(workflow.getSpanId());
    assertThat(step.getStartEpochNanos()).isEqualTo(1_100_000_000L);
    assertThat(spans.toString()).doesNotContain("hunter2");
  }

  @Test
  void withoutACallerTheWorkflowIsTheRoot() {
    String context = run("not a traceparent");

    assertThat(spans.get(1).getParentSpanContext().isValid()).isFalse();
    assertThat(context)
        .isEqualTo("00-%s-%s-01".formatted(spans.get(0).getTraceId(), spans.get(1).getSpanId()));
  }

  @Test
  void aCallerThatIsNotSampledCostsNoSpan() {
    assertThat(run(CALLER.replaceAll("01$", "00"))).endsWith("-00");
    assertThat(spans).isEmpty();
  }

  @Test
  void withoutAnExporterTheCallersContextIsHandedOn() {
    assertThat(Tracing.RELAY.begin(KEY, CALLER)).isEqualTo(CALLER);
    assertThat(Tracing.RELAY.begin(KEY, CALLER + "\r\nX: y")).isNull();
  }

  private String run(String header) {
    Json secret = Json.parse("\"hunter2\"");
    Submission workflow;
    try (var first = node()) {
      workflow =
          new Submission(
              KEY,
              "n",
              "triage",
              "p",
              secret,
              Mode.SPECULATIVE,
              false,
              1_000,
              "root",
              first.begin(KEY, header),
              null,
              0,
              null,
              null,
              null,
              null,
              null,
              null);
      var timing = new StepRecord.Timing(1_500, 1_100, 1_700, 1_700, 1, true);
      var step =
          new StepRecord(
              "look", StepRecord.Result.COMPLETED, secret, secret, null, null, null, false, timing);
      first.observe(workflow, new Effect.Observation.StepCommitted(step, "logs", 0));
    }
    try (var second = node()) {
      second.observe(
          workflow,
          new Effect.Observation.Entered(
              new Phase.Ended(Status.COMPLETED, secret, null, 2_000, List.of(), List.of(), null)));
    }
    return requireNonNull(workflow.traceParent());
  }

  private OtlpTracing node() {
    return new OtlpTracing(
        "c0",
        _ ->
            new SpanExporter() {
              @Override
              public CompletableResultCode export(Collection<SpanData> batch) {
                spans.addAll(batch);
                return flush();
              }

              @Override
              public CompletableResultCode flush() {
                return CompletableResultCode.ofSuccess();
              }

              @Override
              public CompletableResultCode shutdown() {
                return flush();
              }
            });
  }
}
