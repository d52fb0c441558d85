package dev.forkline.api.observe;

import dev.forkline.coordinator.shard.Observer;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigurationException;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Gives each workflow the trace context that its calls carry, and sees what it commits. */
public interface Tracing extends Observer, AutoCloseable {
  /** Exports nothing, and hands the client's context on to the tools. */
  Tracing RELAY =
      new Tracing() {
        @Override
        public @Nullable String begin(WorkflowKey key, @Nullable String header) {
          return Objects.toString(TraceParent.parse(header), null);
        }

        @Override
        public void observe(Submission workflow, Effect.Observation what) {}

        @Override
        public void close() {}
      };

  /**
   * Exports spans, which show where a workflow's time went, if OpenTelemetry's usual variables name
   * an endpoint. Set them once you have a collector. Tracing every workflow took 4% of a
   * coordinator's Java time. See journal/api.md.
   */
  static Tracing fromEnvironment(String node) {
    boolean wanted =
        Stream.of("OTEL_EXPORTER_OTLP_ENDPOINT", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT")
            .anyMatch(name -> !System.getenv().getOrDefault(name, "").isBlank());
    try {
      return wanted ? new OtlpTracing(node, UnaryOperator.identity()) : RELAY;
    } catch (ConfigurationException e) {
      // Traces are not worth a node.
      LoggerFactory.getLogger(Tracing.class)
          .warn("No spans are exported, because of the OTEL_ variables: {}", e.getMessage());
      return RELAY;
    }
  }

  /** The context for a new workflow, given the {@code traceparent} of its submission. */
  @Nullable String begin(WorkflowKey key, @Nullable String header);

  @Override
  void close();
}
