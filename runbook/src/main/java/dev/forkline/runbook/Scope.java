package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.TimeNode;
import java.time.Duration;
import java.time.Instant;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What a workflow's expressions can see: its input and the outputs known so far. Immutable. */
public final class Scope {
  private final JsonNode input;
  private final Runbook runbook;
  private final JsonNode workflow;
  private final @Nullable JsonNode[] views;

  private final Dialect dialect;
  private final boolean upgraded;

  private Scope(
      Runbook runbook,
      JsonNode input,
      JsonNode workflow,
      @Nullable JsonNode[] views,
      Dialect dialect,
      boolean upgraded) {
    this.dialect = dialect;
    this.upgraded = upgraded;
    this.runbook = runbook;
    this.input = input;
    this.workflow = workflow;
    this.views = views;
  }

  /** The scope of a workflow in which no step has an output yet. */
  public static Scope start(Runbook runbook, String workflowId, long startedAtMillis, Json input) {
    return start(runbook, workflowId, startedAtMillis, input.view());
  }

  /** The same, with the input as a view. */
  public static Scope start(
      Runbook runbook, String workflowId, long startedAtMillis, JsonNode input) {
    JsonNode workflow =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", workflowId)
            .set("started_at", new TimeNode(Instant.ofEpochMilli(startedAtMillis)));
    return new Scope(
        runbook,
        input,
        workflow,
        new @Nullable JsonNode[runbook.steps().size()],
        Dialect.ORIGINAL,
        true);
  }

  /** The same values, for a workflow of this dialect. */
  public Scope in(Dialect other) {
    return new Scope(runbook, input, workflow, views, other, upgraded);
  }

  /** The same values, under a {@code workflow} that has no part in common with this one. */
  Scope ofAnotherRun() {
    Instant startedAt = ((TimeNode) workflow.path("started_at")).instant();
    JsonNode other =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", "-" + workflow.path("id").asText() + "-")
            .set("started_at", new TimeNode(startedAt.minus(Duration.parse("P1DT1H1M1.001S"))));
    return new Scope(runbook, input, other, views, dialect, upgraded);
  }

  /** The same values, for a cluster in which a leader of release 0.2 may still come next. */
  public Scope duringUpgrade() {
    return new Scope(runbook, input, workflow, views, dialect, false);
  }

  boolean isUpgraded() {
    return upgraded;
  }

  public Dialect dialect() {
    return dialect;
  }

  /** Adds a step's view: a null node if it was skipped, or failed and carried on. */
  public Scope with(int step, JsonNode view) {
    @Nullable JsonNode[] extended = views.clone();
    extended[step] = view;
    return new Scope(runbook, input, workflow, extended, dialect, upgraded);
  }

  /** Adds the views of the first steps. */
  public Scope withFirst(int steps, IntFunction<JsonNode> view) {
    @Nullable JsonNode[] extended = views.clone();
    for (int step = 0; step < steps; step++) {
      extended[step] = view.apply(step);
    }
    return new Scope(runbook, input, workflow, extended, dialect, upgraded);
  }

  /** A step's view, which may be a {@link LazyView}, or null while it is unknown. */
  public @Nullable JsonNode view(int step) {
    return views[step];
  }

  /** The input, which may be a {@link LazyView}. */
  public JsonNode input() {
    return input;
  }

  Runbook runbook() {
    return runbook;
  }

  JsonNode workflow() {
    return workflow;
  }
}
