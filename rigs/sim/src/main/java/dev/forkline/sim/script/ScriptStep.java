package dev.forkline.sim.script;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a script.
 *
 * @param unless the step is skipped when this gives {@link #RARE}
 */
public record ScriptStep(
    int index, @Nullable Expr unless, Action action, boolean continuesOnError) {
  /** The value that skips a step, and that keeps a poll going. */
  public static final String RARE = "b";

  public static final String EARLY = "early";

  public static final long POLL_EVERY_MILLIS = 400;

  private static final List<String> DEFAULT_ITEMS = List.of("a", "b");

  /** What a step does. */
  public sealed interface Action {}

  /** A pause. */
  public record Wait(long millis) implements Action {}

  /** A question to a person. A time-out of 0 is none. */
  public record Approval(long timeoutMillis) implements Action {}

  /** A signal. A time-out of 0 is none. */
  public record Listen(long timeoutMillis) implements Action {}

  /** An early end. A completed workflow's output is {@link #EARLY}. */
  public record End(boolean completed) implements Action {}

  /**
   * Calls to a tool.
   *
   * @param eachOf the step whose list it goes through, or -1 for one that is written out
   * @param pollMillis how long a read is repeated for; 0 if it is not
   * @param timeoutMillis the step's own; 0 if it has none
   */
  public record Use(
      String tool,
      List<Expr> args,
      @Nullable Integer eachOf,
      long pollMillis,
      @Nullable Expr sharedKey,
      long windowMillis,
      boolean continuesOnDoubt,
      boolean continuesPerItem,
      long timeoutMillis)
      implements Action {}

  /** What the serial run does at a step. */
  public sealed interface Serial {
    /** Its condition is false. */
    record Skips() implements Serial {}

    /** An expression cannot be evaluated. */
    record Breaks() implements Serial {}

    /** It takes its action, with these calls if it has a tool. */
    record Acts(List<Ask> asks) implements Serial {}
  }

  /** One call of the serial run. */
  public record Ask(Json args, @Nullable String sharedKey) {}

  public static String id(int index) {
    return "s" + index;
  }

  /** The inverse of {@link Script#idOf}; -1 for a notice or an undo. */
  public static int indexOf(String id) {
    int start = id.lastIndexOf('.') + 1;
    return id.startsWith("s", start) && !id.contains(":")
        ? Integer.parseInt(id, start + 1, id.length(), 10)
        : -1;
  }

  public Serial evaluate(JsonNode input, List<JsonNode> outputs) {
    String condition = unless == null ? "" : unless.value(new Expr.Bindings(input, outputs, ""));
    if (condition == null) {
      return new Serial.Breaks();
    }
    if (condition.equals(RARE)) {
      return new Serial.Skips();
    }
    var asks = new ArrayList<Ask>();
    if (action instanceof Use use) {
      for (String item : items(use.eachOf(), outputs)) {
        Ask ask = ask(use, new Expr.Bindings(input, outputs, item));
        if (ask == null) {
          return new Serial.Breaks();
        }
        asks.add(ask);
      }
    }
    return new Serial.Acts(asks);
  }

  private static List<String> items(@Nullable Integer eachOf, List<JsonNode> outputs) {
    if (eachOf == null) {
      return List.of("");
    }
    return eachOf < 0 || outputs.get(eachOf).isNull()
        ? DEFAULT_ITEMS
        : outputs.get(eachOf).path("list").valueStream().map(JsonNode::asText).toList();
  }

  private static @Nullable Ask ask(Use use, Expr.Bindings bindings) {
    ObjectNode args = JsonNodeFactory.instance.objectNode();
    for (Expr arg : use.args()) {
      String value = arg.value(bindings);
      if (value == null) {
        return null;
      }
      args.put("a" + args.size(), value);
    }
    String key = use.sharedKey() == null ? null : use.sharedKey().value(bindings);
    return use.sharedKey() != null && key == null ? null : new Ask(Json.of(args), key);
  }

  ObjectNode source() {
    ObjectNode step = JsonNodeFactory.instance.objectNode().put("id", id(index));
    if (unless != null) {
      step.put("if", unless.cel() + " != '" + RARE + "'");
    }
    if (continuesOnError) {
      step.put("on_error", "continue");
    }
    switch (action) {
      case Wait(long millis) -> step.put("wait", millis + "ms");
      case Approval(long timeout) -> {
        ObjectNode approval = step.putObject("approval").put("message", "Go on?");
        if (timeout > 0) {
          approval.put("timeout", timeout + "ms");
        }
      }
      case Listen(long timeout) -> {
        ObjectNode signal = step.putObject("signal");
        if (timeout > 0) {
          signal.put("timeout", timeout + "ms");
        }
      }
      case End(boolean completed) ->
          step.put("end", completed ? "completed" : "failed")
              .put(completed ? "output" : "reason", EARLY);
      case Use use -> describe(use, step);
    }
    return step;
  }

  private static void describe(Use use, ObjectNode step) {
    ObjectNode args = step.put("tool", use.tool()).putObject("args");
    use.args().forEach(arg -> args.put("a" + args.size(), placeholder(arg)));
    if (use.eachOf() != null) {
      String from = use.eachOf() < 0 ? "" : "@ != null ? @.list : ";
      step.put("for_each", from.replace("@", "steps." + id(use.eachOf())) + "['a', 'b']");
    }
    if (use.pollMillis() > 0) {
      step.put("until", "output.value != '" + RARE + "'")
          .put("every", POLL_EVERY_MILLIS + "ms")
          .put("for", use.pollMillis() + "ms");
    }
    if (use.sharedKey() != null) {
      step.put("idempotency_key", placeholder(use.sharedKey()))
          .put("idempotency_window", use.windowMillis() + "ms");
    }
    if (use.continuesPerItem()) {
      step.put("on_item_error", "continue");
    }
    if (use.timeoutMillis() > 0) {
      step.put("timeout", use.timeoutMillis() + "ms");
    }
    if (use.continuesOnDoubt()) {
      step.put("on_doubt", "continue");
    }
  }

  static String placeholder(Expr expr) {
    return "${{ " + expr.cel() + " }}";
  }
}
