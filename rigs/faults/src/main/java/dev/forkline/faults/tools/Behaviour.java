package dev.forkline.faults.tools;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.workload.Draws;
import dev.forkline.faults.workload.Tool;
import java.util.Optional;
import java.util.SplittableRandom;

/** Decides each call's reply, and applies writes. It runs on the tool server's one thread. */
final class Behaviour {
  /** Every answer that shows a large reply is recorded whole, so they must be rare. */
  private static final int LARGE_ONE_IN = 1_000;

  private final Draws draws;
  private final World world;
  private long serial;

  Behaviour(Draws draws, World world) {
    this.draws = draws;
    this.world = world;
  }

  Reply to(Tool tool, String workflow, String step, String key, JsonNode args) {
    int attempt = world.countAttempt(workflow, step);
    var random = draws.about(workflow + " " + step + " " + attempt);
    long delay = random.nextLong(tool.meanMillis() / 2, tool.meanMillis() * 3L / 2);
    int roll = random.nextInt(100);
    if (tool == Tool.NOTICE) {
      return new Reply(200, Json.object(), delay, false);
    }
    if (tool.writes()) {
      String name = World.nameOf(step, World.indexIn(args));
      return write(tool, workflow, name, key, tool == Tool.ANNOUNCE ? roll / 6 : roll, delay);
    }
    var facts = draws.facts(workflow, step).put("serial", ++serial);
    if (serial % LARGE_ONE_IN == 0) {
      facts.put("log", largeText(random));
    }
    var fine = new Reply(200, facts, delay, false);
    return switch (tool) {
      case PICKY ->
          isReal(workflow, args)
              ? fine
              : new Reply(400, Json.object().set("unknown", args.get("of")), delay, false);
      case BROKEN -> isDoomed(workflow, step, 8) ? Reply.error(404, delay) : fine;
      case GAUGE, PULSE -> {
        facts.put("value", Tool.GUESSABLE + "gauge").put("hits", 0).remove("items");
        yield flaky(fine, roll);
      }
      case FLAKY -> flaky(fine, roll);
      case LEDGER -> {
        world.stepsApplied(workflow).forEach(facts.putArray("applied")::add);
        yield fine;
      }
      case ROLLOUT -> {
        facts.put("ready", attempt >= 3);
        yield fine;
      }
      default -> fine;
    };
  }

  /** Long enough to be stored and streamed in one or two pieces, of which no two are alike. */
  private static String largeText(SplittableRandom random) {
    return random
        .longs(random.nextInt(2_500, 10_000))
        .mapToObj(Long::toHexString)
        .collect(joining());
  }

  private static Reply flaky(Reply fine, int roll) {
    return switch (roll) {
      case 0 -> Reply.error(429, 1);
      case 1, 2, 3 -> Reply.error(503, fine.delayMillis());
      case 4, 5 -> Reply.error(0, fine.delayMillis());
      case 6 -> Reply.error(0, Reply.LATE_MILLIS);
      default -> fine;
    };
  }

  private Reply write(Tool tool, String workflow, String step, String key, int roll, long delay) {
    Optional<JsonNode> earlier = tool.deduplicates() ? world.effectOfKey(key) : Optional.empty();
    if (earlier.isPresent()) {
      // A refusal of a resend says nothing about the first attempt, and must not fail the step.
      return roll < 30
          ? Reply.error(roll < 15 ? 409 : 403, delay)
          : new Reply(200, earlier.get(), delay, false);
    }
    if (isDoomed(workflow, step, 2)) {
      return Reply.error(422, delay);
    }
    if (roll < 3) {
      return Reply.error(roll < 2 ? 429 : 500, delay);
    }
    var receipt = Json.object().put("receipt", ++serial);
    world.apply(workflow, step, key, receipt);
    return switch (roll) {
      case 3 -> new Reply(502, NullNode.instance, delay, true);
      case 4 -> new Reply(0, NullNode.instance, delay, true);
      case 5 -> new Reply(200, receipt, Reply.LATE_MILLIS, true);
      default -> new Reply(200, receipt, delay, true);
    };
  }

  private boolean isReal(String workflow, JsonNode args) {
    return draws.facts(workflow, args.path("from").asText()).path("value").equals(args.path("of"));
  }

  private boolean isDoomed(String workflow, String step, int percent) {
    return draws.about("doom " + workflow + " " + step).nextInt(100) < percent;
  }
}
