package dev.forkline.runbook.scope;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.TimeNode;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What a workflow's expressions can see: its input and the outputs known so far. Immutable. */
public final class Scope {
  /** The view of a step in a round that did not run. */
  private static final class Passed extends NullNode {
    private static final long serialVersionUID = 1;
  }

  /** It reads as null. */
  public static final JsonNode PASSED = new Passed();

  private final JsonNode input;
  private final Outline outline;
  private final JsonNode workflow;
  private final @Nullable JsonNode[] views;

  /** How many of the first views are known to be confirmed. */
  private final int confirmed;

  private final Dialect dialect;

  private Scope(
      Outline outline,
      JsonNode input,
      JsonNode workflow,
      @Nullable JsonNode[] views,
      int confirmed,
      Dialect dialect) {
    this.confirmed = confirmed;
    this.dialect = dialect;
    this.outline = outline;
    this.input = input;
    this.workflow = workflow;
    this.views = views;
  }

  /** The scope of a workflow in which no step has an output yet. */
  public static Scope start(
      Outline outline, String workflowId, long startedAtMillis, JsonNode input) {
    ObjectNode workflow =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", workflowId)
            .set("started_at", new TimeNode(Instant.ofEpochMilli(startedAtMillis)));
    return new Scope(
        outline,
        input,
        outline.readsUrl() ? workflow.put("url", "") : workflow,
        new @Nullable JsonNode[outline.ids().size()],
        0,
        Dialect.ORIGINAL);
  }

  /** The same values, for a workflow that has a page. Its address is this, and then the id. */
  public Scope linkedUnder(@Nullable String pages) {
    if (pages == null) {
      return this;
    }
    ObjectNode linked = workflow.deepCopy();
    linked.put("url", pages + workflow.path("id").asText());
    return new Scope(outline, input, linked, views, confirmed, dialect);
  }

  /** The same values, for a workflow of this dialect. */
  public Scope in(Dialect other) {
    return new Scope(outline, input, workflow, views, confirmed, other);
  }

  /** The same values, under a {@code workflow} that has no part in common with this one. */
  public Scope ofAnotherRun() {
    Instant startedAt = ((TimeNode) workflow.path("started_at")).instant();
    ObjectNode other =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", "-" + workflow.path("id").asText() + "-")
            .set("started_at", new TimeNode(startedAt.minus(Duration.parse("P1DT1H1M1.001S"))));
    if (workflow.has("url")) {
      other.put("url", "-" + workflow.path("url").asText() + "-");
    }
    return new Scope(outline, input, other, views, confirmed, dialect);
  }

  /** The same values, with {@code workflow.status}. */
  public Scope endedAs(String status) {
    ObjectNode ended = workflow.deepCopy();
    return new Scope(outline, input, ended.put("status", status), views, confirmed, dialect);
  }

  public Dialect dialect() {
    return dialect;
  }

  /** Adds a step's view: a null node if it was skipped, or failed and carried on. */
  public Scope with(int step, JsonNode view) {
    return with(step, view, confirmed);
  }

  private Scope with(int step, JsonNode view, int confirmedSteps) {
    @Nullable JsonNode[] extended = views.clone();
    extended[step] = view;
    return new Scope(outline, input, workflow, extended, confirmedSteps, dialect);
  }

  /** Notes that the next step has been confirmed, with a view that equals its early one. */
  public Scope confirmingNext(JsonNode view) {
    return outline.hasBlocks()
        ? withNext(view)
        : new Scope(outline, input, workflow, views, confirmed + 1, dialect);
  }

  /** Adds the view of the next step to be confirmed. */
  public Scope withNext(JsonNode view) {
    return with(confirmed, view, confirmed + 1);
  }

  /** Adds the views of the first steps, which are confirmed. */
  public Scope withFirst(int steps, IntFunction<JsonNode> view) {
    @Nullable JsonNode[] extended = views.clone();
    for (int step = 0; step < steps; step++) {
      extended[step] = view.apply(step);
    }
    return new Scope(outline, input, workflow, extended, steps, dialect);
  }

  /** Whether the round with these steps runs, or null if its views do not tell. */
  @Nullable Boolean tellsOfRunning(int first, int end) {
    if (first < confirmed || views[first] instanceof Passed) {
      return !(views[first] instanceof Passed);
    }
    boolean hasOutput =
        Arrays.stream(views, first, end).anyMatch(view -> view != null && !view.isNull());
    return hasOutput ? true : null;
  }

  /** A step's view, which may be a {@link LazyView}, or null while it is unknown. */
  public @Nullable JsonNode view(int step) {
    return views[step];
  }

  /** The input, which may be a {@link LazyView}. */
  public JsonNode input() {
    return input;
  }

  public Outline outline() {
    return outline;
  }

  public JsonNode workflow() {
    return workflow;
  }
}
