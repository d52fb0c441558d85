package dev.forkline.core.shard;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A generated runbook with blocks, and the same with its steps written out by other code than the
 * product's.
 */
final class TwinRunbooks {
  /** One expression, as each of the two spells it. */
  private record Twin(String nested, String flat) {
    Twin(String both) {
      this(both, both);
    }

    Twin map(UnaryOperator<String> change) {
      return new Twin(change.apply(nested), change.apply(flat));
    }
  }

  /** Where a list of steps stands. {@code guard} is the flat condition of its blocks. */
  private record Around(String prefix, String guard, int depth, boolean repeated) {}

  private final ObjectNode nested = JsonNodeFactory.instance.objectNode();
  private final ObjectNode flat = JsonNodeFactory.instance.objectNode();
  private final Map<String, ObjectNode> included = new TreeMap<>();

  /** Whether some steps share keys, and some carry on after a failure. */
  private final boolean troubled;

  TwinRunbooks(long seed, boolean troubled) {
    this.troubled = troubled;
    var texts = new ArrayList<>(List.of(new Twin("input.p")));
    var dice = new SplittableRandom(seed);
    fill(
        nested.putArray("steps"),
        3 + dice.nextInt(3),
        texts,
        new Around("", "true", 0, false),
        dice);
    nested.put("output", placeholder(texts.getLast()).nested());
    flat.put("output", placeholder(texts.getLast()).flat());
  }

  /** The fields of the runbook, and then the documents that it includes. */
  String nested() {
    return fields(nested)
        + included.values().stream().map(it -> "---\n" + it + "\n").collect(Collectors.joining());
  }

  /** An id has an underscore for each dot. */
  String flat() {
    return fields(flat);
  }

  private static String fields(ObjectNode runbook) {
    return "steps: " + runbook.get("steps") + "\noutput: " + runbook.get("output") + "\n";
  }

  /** Adds to {@code texts} one that each entry gives. */
  private void fill(
      ArrayNode list, int count, List<Twin> texts, Around around, SplittableRandom dice) {
    for (int i = 0; i < count; i++) {
      String id = "s" + around.depth() + i;
      ObjectNode entry = list.addObject().put("id", id);
      Twin test =
          dice.nextInt(4) == 0 ? pick(texts, dice).map(it -> it + " != 'b'") : new Twin("true");
      if (!test.nested().equals("true")) {
        entry.put("if", test.nested());
      }
      String guard = around.guard() + " && " + test.flat();
      var inner =
          new Around(around.prefix() + id + "_", guard, around.depth() + 1, around.repeated());
      int kind = around.depth() > 2 ? 9 : dice.nextInt(5);
      if (kind == 0) {
        texts.add(include(entry, test, texts, inner, dice));
      } else if (kind == 1 && !around.repeated()) {
        texts.add(repeat(entry, texts, inner, dice.nextLong()));
      } else {
        String tool =
            List.of("page", "chat", "logs", "logs", "logs", "logs", "logs").get(dice.nextInt(7));
        texts.add(call(entry, tool, pick(texts, dice), around.prefix(), guard));
        if (troubled) {
          boolean mayShare = !tool.equals("logs") && !around.repeated();
          trouble(entry, mayShare ? pick(texts.subList(0, texts.size() - 1), dice) : null, dice);
        }
      }
    }
  }

  /** Of the call that was added last. */
  private void trouble(ObjectNode entry, @Nullable Twin key, SplittableRandom dice) {
    ArrayNode steps = flat.withArrayProperty("steps");
    var twin = (ObjectNode) steps.get(steps.size() - 1);
    if (dice.nextBoolean()) {
      entry.put("on_error", "continue");
      twin.put("on_error", "continue");
    }
    if (key != null) {
      entry.put("idempotency_key", placeholder(key).nested()).put("idempotency_window", "1h");
      twin.put("idempotency_key", placeholder(key).flat()).put("idempotency_window", "1h");
    }
  }

  private Twin call(ObjectNode entry, String tool, Twin argument, String prefix, String guard) {
    String id = entry.get("id").asText();
    ObjectNode twin =
        flat.withArrayProperty("steps").addObject().put("id", prefix + id).put("if", guard);
    entry.put("tool", tool).putObject("args").put("x", placeholder(argument).nested());
    twin.put("tool", tool).putObject("args").put("x", placeholder(argument).flat());
    return new Twin(id, prefix + id).map(it -> "steps." + it + ".?v.orValue('none')");
  }

  private Twin include(
      ObjectNode entry, Twin test, List<Twin> texts, Around inner, SplittableRandom dice) {
    String name = "part" + dice.nextInt(Integer.MAX_VALUE);
    ObjectNode runbook =
        JsonNodeFactory.instance.objectNode().put("kind", "runbook").put("name", name);
    included.put(name, runbook);
    var own = new ArrayList<Twin>();
    for (String input : List.of("p", "q")) {
      Twin given = pick(texts, dice);
      entry.put("include", name).withObjectProperty("args").put(input, placeholder(given).nested());
      runbook.withObjectProperty("inputs").put(input, "string");
      own.add(new Twin("input." + input, given.flat()));
    }
    fill(runbook.putArray("steps"), 1 + dice.nextInt(3), own, inner, dice);
    Twin result = pick(own, dice);
    runbook
        .putObject("output")
        .put("o", placeholder(result).nested())
        .put("unread", placeholder(own.getLast()).nested());
    return new Twin(
        "steps." + entry.get("id").asText() + ".?o.orValue('none')",
        "(" + test.flat() + " ? " + result.flat() + " : 'none')");
  }

  private Twin repeat(ObjectNode entry, List<Twin> texts, Around block, long seed) {
    entry.put("repeat", 3).put("while", "index == 0 || rounds[index - 1].t.v != 'b'");
    String guard = block.guard();
    String last = "'none'";
    String all = "''";
    for (int round = 0; round < 3; round++) {
      var dice = new SplittableRandom(seed);
      String prefix = block.prefix() + round + "_";
      var own = new ArrayList<>(texts);
      own.add(new Twin("string(index)", "'" + round + "'"));
      own.add(new Twin("rounds.map(r, r.t.v).join('')", "(" + all + ")"));
      ArrayNode steps = entry.putArray("steps");
      own.add(call(steps.addObject().put("id", "t"), "logs", pick(own, dice), prefix, guard));
      fill(steps, dice.nextInt(3), own, new Around(prefix, guard, block.depth(), true), dice);
      String t = "steps." + prefix + "t";
      guard = "(@ != null && @.v != 'b')".replace("@", t);
      last = "(@ != null ? @.v : ".replace("@", t) + last + ")";
      all += " + " + t + ".v";
    }
    return new Twin(
        "(@ == null ? 'none' : @[size(@) - 1].t.v)"
            .replace("@", "steps." + entry.get("id").asText()),
        last);
  }

  private static Twin pick(List<Twin> texts, SplittableRandom dice) {
    return dice.nextBoolean() ? texts.getLast() : texts.get(dice.nextInt(texts.size()));
  }

  private static Twin placeholder(Twin expression) {
    return expression.map(it -> "${{ " + it + " }}");
  }
}
