package dev.forkline.sim.script;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.world.Dice;
import java.util.List;

/** Makes up definitions for the six tools that scripts call. */
public final class Toolbox {
  /** The address of every tool but the pager, which has another port. */
  public static final String SERVER = "127.0.0.1:80";

  public static final String LOGS = "logs";
  public static final String METRICS = "metrics";
  public static final String HEALTH = "health";
  public static final String PAGE = "page";
  public static final String TICKET = "ticket";
  public static final String CHAT = "chat";

  /** No script calls it. It finds a write by its key. */
  public static final String FIND = "find";

  public static final List<String> READS = List.of(LOGS, METRICS, HEALTH);
  public static final List<String> WRITES = List.of(PAGE, TICKET, CHAT);
  public static final List<String> ALL = List.of(LOGS, METRICS, HEALTH, PAGE, TICKET, CHAT, FIND);

  public static final List<String> POOLS = List.of("east", "west");

  private Toolbox() {}

  /** The same tool in some pool, or in none. */
  public static Tool place(Tool tool, Dice dice) {
    var source = (ObjectNode) tool.source().tree();
    return dice.chance(0.2) ? tool : Tool.of(Json.of(source.put("pool", dice.among(POOLS))));
  }

  /** The same tool, read by GET if it is a read and no job. */
  public static Tool readByGet(Tool tool) {
    return READS.contains(tool.name()) && tool.endpoint().job() == null
        ? Tool.of(
            Json.of(
                ((ObjectNode) tool.source().tree())
                    .put("method", "GET")
                    .put("query", "${{ args }}")))
        : tool;
  }

  /** Which reads a write really changes. Every definition of it declares just that. */
  public static boolean affects(String write, String read) {
    return switch (write) {
      case CHAT -> false;
      case TICKET -> read.equals(LOGS);
      default -> true;
    };
  }

  /** As if it were being rotated, so that some workers have another. */
  public static String secretAt(WorkerId worker) {
    return worker.incarnation().hashCode() % 3 == 0 ? "new" : "old";
  }

  /** A definition. With {@code limited}, it declares how much the tool can take. */
  public static Tool define(String name, boolean limited, boolean shared, Dice dice) {
    ObjectNode tool =
        JsonNodeFactory.instance
            .objectNode()
            .put("kind", "tool")
            .put("name", name)
            .put("url", (name.equals(PAGE) ? "https" : "http") + "://127.0.0.1/" + name)
            .put("timeout", dice.oneOf("2s", "5s"))
            .put("retry_for", dice.oneOf("1s", "20s"));
    if (!WRITES.contains(name)) {
      boolean live = dice.chance(name.equals(HEALTH) ? 0.9 : 0.03);
      tool.put("effect", live ? "live-read" : "read");
      tool.put("fresh_for", dice.oneOf("300ms", "2s", "1m", "1m"));
      if (shared && !live && dice.chance(0.85)) {
        tool.put("share_for", dice.oneOf("0s", "500ms", "10s", "fresh"));
      }
      if (name.equals(LOGS) && dice.chance(0.4)) {
        describeJob(tool, dice);
      }
    } else {
      describeWrite(tool.put("effect", "write"), name, dice);
    }
    if (limited && dice.chance(0.7)) {
      tool.put("max_concurrency", dice.oneOf(1, 4));
    } else if (limited) {
      tool.put("max_rate", 4);
    }
    return Tool.of(Json.of(tool));
  }

  private static void describeJob(ObjectNode tool, Dice dice) {
    tool.put("uncached", true);
    ObjectNode job = tool.putObject("job").put("id", "body.id").put("done", "body.done");
    for (String request : List.of("poll", "fetch", "cancel")) {
      if (request.equals("poll") || dice.chance(0.75)) {
        job.putObject(request).put("path", "/${{ job_id }}/" + request);
      }
    }
    if (dice.chance(0.5)) {
      job.put("every", "50ms");
    }
    if (dice.chance(0.4)) {
      tool.putObject("query").put("key", "${{ idempotency_key }}");
    }
  }

  private static void describeWrite(ObjectNode tool, String name, Dice dice) {
    if (!name.equals(PAGE)) {
      ArrayNode affected = tool.putArray("affects");
      READS.stream().filter(read -> affects(name, read)).forEach(affected::add);
    }
    if (dice.chance(0.3)) {
      ObjectNode settle =
          tool.putObject("settle").put("tool", FIND).put("for", dice.oneOf("1s", "6s"));
      settle.put("applied", "size(found) > 0").put("output", "found[0]");
      settle.putObject("args").put("key", "${{ idempotency_key }}");
    }
    if (dice.chance(name.equals(TICKET) ? 0.95 : 0.2)) {
      tool.put("deduplicates", dice.oneOf("8s", "20s", "1h"));
      if (dice.chance(0.4)) {
        tool.putObject("query").put("key", "${{ secrets.KEY }}");
      }
    }
  }
}
