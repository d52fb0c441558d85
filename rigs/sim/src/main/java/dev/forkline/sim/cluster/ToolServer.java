package dev.forkline.sim.cluster;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.sim.oracle.Exchange;
import dev.forkline.sim.oracle.Oracle;
import dev.forkline.sim.script.Front;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.Dice;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tools. Writes change what reads answer, and a tool that deduplicates forgets on time. */
final class ToolServer {
  private static final List<String> VALUES = List.of("a", "a", ScriptStep.RARE, "c", "d");

  /** The first request with an idempotency key, and its reply once it is applied. */
  private static final class Receipt {
    final long until;
    @Nullable Outcome reply;

    Receipt(long until) {
      this.until = until;
    }
  }

  private final World world;
  private final Front front;
  private final Dice dice;
  private final Oracle oracle;
  private final double steadiness;
  private final long slowestMillis;

  /** Makes one value too large for a leader to keep its view. */
  private final String padding;

  private final Map<String, Integer> changes = new HashMap<>();
  private final Map<String, Receipt> receipts = new HashMap<>();
  private final Map<String, Long> overloadedSince = new HashMap<>();

  /** A reply that the cache has, and whether a call out of its turn put it there. */
  private record Copy(Outcome reply, boolean early) {}

  private final Map<List<Object>, Copy> cached = new HashMap<>();

  private final List<Exchange> runningReads = new ArrayList<>();

  /** What a copy of a running read gets. */
  private final int statusOfACopy;

  ToolServer(World world, Front front, Oracle oracle) {
    this.front = front;
    this.world = world;
    this.oracle = oracle;
    dice = world.dice();
    double drawn = dice.oneOf(0.5, 0.8, 0.95);
    steadiness = front == Front.POST ? drawn : 0.95; // Or a short story would bring no evidence.
    slowestMillis = dice.oneOf(60, 600, 1_500);
    padding = dice.chance(0.15) ? "c".repeat(2_050) : "";
    statusOfACopy = dice.oneOf(400, 409, 429, 503);
  }

  void serve(Exchange exchange, Consumer<Outcome> worker) {
    Consumer<Outcome> reply =
        outcome -> {
          world.tell(exchange.tool().name(), () -> exchange.name() + " " + Narrator.of(outcome));
          exchange.answered(world.now());
          worker.accept(outcome);
        };
    world.after(dice.millis(1, 30), () -> receive(exchange, reply));
  }

  private void receive(Exchange exchange, Consumer<Outcome> reply) {
    String key = exchange.call().idempotencyKey();
    Receipt receipt = key == null ? null : receipts.get(key);
    boolean invented = exchange.call().args().toString().contains(Exchange.INVENTED);
    String about = exchange.name() + " " + exchange.call().args();
    Exchange running = runningCopyOf(exchange);
    Outcome kept = cachedReplyTo(exchange);
    if (kept != null) {
      exchange.misled();
      reply.accept(
          dice.chance(0.5) && front != Front.CACHE && exchange.call().buster() != null
              ? Outcome.metACache()
              : kept);
    } else if (running != null) {
      exchange.turnedAway(running, world.now());
      reply.accept(refusalOfACopy(about + " got HTTP " + statusOfACopy + " for a copy"));
    } else if (isOverloaded(exchange.tool().name())) {
      reply.accept(new Outcome.NotApplied(about + " got 429", dice.oneOf(0, 0, 1_500), true));
    } else if (world.strikes(Fault.TOOL_ERROR)) {
      reply.accept(
          dice.chance(0.5)
              ? new Outcome.Unknown(about + " got 500", dice.oneOf(0, 0, 1_500))
              : Outcome.noConnection("its tool", about + " was refused"));
    } else if (world.strikes(Fault.TOOL_REFUSAL) || (invented && dice.chance(0.4))) {
      reply.accept(new Outcome.Rejected(about + " got 400", false));
    } else if (receipt != null && world.now() < receipt.until) {
      reply.accept(
          receipt.reply != null ? receipt.reply : new Outcome.Rejected(about + " got 409", true));
    } else {
      work(exchange, world.strikes(Fault.TOOL_HANG) || (invented && dice.chance(0.3)), reply);
    }
  }

  /** A plain call passes the copy of another in its turn, or no serial run would be fresh. */
  private @Nullable Outcome cachedReplyTo(Exchange read) {
    Copy copy = cached.get(cacheKey(read));
    return copy != null && (copy.early() || read.call().buster() != null) ? copy.reply() : null;
  }

  private List<Object> cacheKey(Exchange read) {
    var call = read.call();
    long buster = front == Front.CACHE_THAT_DROPS_IT ? 0 : requireNonNullElse(call.buster(), 0L);
    return List.of(call.workflow().namespace(), read.tool().name(), call.args(), buster);
  }

  private @Nullable Exchange runningCopyOf(Exchange read) {
    runningReads.removeIf(each -> !each.isOpen(world.now()));
    return runningReads.stream().filter(read::isCopyOf).findFirst().orElse(null);
  }

  private Outcome refusalOfACopy(String reason) {
    return switch (statusOfACopy) {
      case 429 -> new Outcome.NotApplied(reason, dice.oneOf(0, 0, 1_500), true);
      case 503 -> new Outcome.Unknown(reason, 0);
      default -> new Outcome.Rejected(reason, statusOfACopy == 409);
    };
  }

  private boolean isOverloaded(String tool) {
    Long since = overloadedSince.get(tool);
    if (since == null ? world.strikes(Fault.TOOL_OVERLOAD) : !world.isCalm() && dice.chance(0.85)) {
      overloadedSince.putIfAbsent(tool, world.now());
      world.reachedIf(since != null && world.now() - since >= 5_000, Race.LASTING_OVERLOAD);
      return true;
    }
    overloadedSince.remove(tool);
    return false;
  }

  private void work(Exchange exchange, boolean hangs, Consumer<Outcome> reply) {
    if (hangs) {
      exchange.hangs();
    }
    long millis = hangs ? dice.millis(2_000, 30_000) : dice.millis(20, slowestMillis);
    String key = exchange.call().idempotencyKey();
    if (key == null) {
      if (world.mix().has(Fault.ONE_COPY_AT_A_TIME)) {
        runningReads.add(exchange);
      }
      // A read sees the world as it was when it arrived, however long its answer takes.
      var outcome = Outcome.Succeeded.with(perform(exchange), false);
      if (exchange.tool().needsCacheBuster()
          && (front == Front.CACHE ? !exchange.isProbe() : front != Front.FILTER)) {
        cached.put(
            cacheKey(exchange),
            new Copy(outcome, exchange.call().isEarly() && !exchange.isProbe()));
      }
      world.after(millis, () -> reply.accept(outcome));
      return;
    }
    var receipt = new Receipt(world.now() + exchange.tool().deduplicatesMillis());
    receipts.put(key, receipt);
    world.after(millis, () -> reply.accept(apply(exchange, receipt)));
  }

  private Outcome apply(Exchange write, Receipt receipt) {
    world.tell(write.tool().name(), () -> "APPLIES " + write);
    receipt.reply = new Outcome.Succeeded(perform(write), null);
    for (String read : Toolbox.READS) {
      if (Toolbox.affects(write.tool().name(), read) && dice.chance(0.3)) {
        changes.merge(write.call().workflow().namespace() + read, 1, Integer::sum);
      }
    }
    if (world.strikes(Fault.GARBLED_REPLY)) {
      write.garbles();
      receipt.reply = new Outcome.Succeeded(Json.NULL, write.name() + " was not JSON");
    }
    return world.strikes(Fault.LOST_REPLY)
        ? new Outcome.Unknown(write.name() + " lost its connection", 0)
        : receipt.reply;
  }

  /** Mostly a function of the arguments and the world's state, so that it can be learned. */
  private Json perform(Exchange exchange) {
    if (exchange.tool().name().equals(Toolbox.FIND)) {
      return oracle.effectsSoughtBy(exchange);
    }
    String namespace = exchange.call().workflow().namespace();
    int state = changes.getOrDefault(namespace + exchange.tool().name(), 0);
    int usual = exchange.call().args().hashCode() / 31 + state;
    int drawn = Math.floorMod(dice.chance(steadiness) ? usual : dice.between(0, 99), 6);
    String value =
        drawn < VALUES.size() ? VALUES.get(drawn) + (drawn == 3 ? padding : "") : namespace;
    ObjectNode body =
        JsonNodeFactory.instance.objectNode().put("reply", exchange.name()).put("value", value);
    ArrayNode list = body.putArray("list");
    VALUES.subList(drawn / 3, drawn / 3 + drawn % 4).forEach(list::add);
    if (front == Front.FILTER && exchange.call().buster() != null) {
      exchange.misled();
      list.removeAll();
    }
    Json json = Json.of(body);
    oracle.performed(exchange, json);
    return json;
  }
}
