package dev.forkline.sim.script;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression that gives text. */
public sealed interface Expr {
  String NONE = "none";

  /** What expressions can see. A step without an output is JSON's null. */
  record Bindings(JsonNode input, List<JsonNode> steps, String item) {}

  String cel();

  /** Null if it cannot be evaluated. */
  @Nullable String value(Bindings bindings);

  default boolean alwaysHasValue() {
    return !(this instanceof Part part) || part.guarded();
  }

  /** The workflow's input. */
  record Service() implements Expr {
    @Override
    public String cel() {
      return "input.service";
    }

    @Override
    public String value(Bindings bindings) {
      return bindings.input().path("service").asText();
    }
  }

  /** The second in which the workflow started. The oracle keeps that beside the input. */
  record Start() implements Expr {
    public static final String FIELD = "started_at";

    @Override
    public String cel() {
      return "string(int(workflow.started_at))";
    }

    @Override
    public String value(Bindings bindings) {
      return bindings.input().path(FIELD).asText();
    }
  }

  /** The item of a {@code for_each}. */
  record Item() implements Expr {
    @Override
    public String cel() {
      return "item";
    }

    @Override
    public String value(Bindings bindings) {
      return bindings.item();
    }
  }

  /** A part of a step's output. Unless it is guarded, it fails on a step that has none. */
  record Part(int step, String name, boolean guarded) implements Expr {
    @Override
    public String cel() {
      String output = "steps." + ScriptStep.id(step);
      String part = output + "." + name;
      return guarded ? "(" + output + " != null ? " + part + " : '" + NONE + "')" : part;
    }

    @Override
    public @Nullable String value(Bindings bindings) {
      return bindings.steps().get(step).path(name).asText(guarded ? NONE : null);
    }
  }

  /** The first value that a {@code for_each} step got, which may be in a row. */
  record First(int step, boolean inRow) implements Expr {
    @Override
    public String cel() {
      return "(@ != null && size(@) > 0 && @[0] != null ? @[0].value : 'none')"
          .replace("[0]", inRow ? "[0].output" : "[0]")
          .replace("@", "steps." + ScriptStep.id(step));
    }

    @Override
    public String value(Bindings bindings) {
      return bindings.steps().get(step).at(inRow ? "/0/output/value" : "/0/value").asText(NONE);
    }
  }
}
