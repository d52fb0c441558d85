package dev.forkline.bench.neighbour;

import dev.forkline.bench.neighbour.Batch.Job;
import dev.forkline.bench.neighbour.Batch.Tool;
import dev.forkline.bench.neighbour.Ending.Step;
import dev.forkline.bench.neighbour.HeavyLoad.Needs;
import dev.forkline.bench.neighbour.HeavyLoad.Terms;
import dev.forkline.bench.tools.Micros;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The heavy loads, by name. */
final class Loads {
  static final List<String> NAMES =
      List.of(
          "waiting",
          "big-reads",
          "too-wide",
          "wide-reads",
          "wide-writes",
          "slow-readers",
          "expressions",
          "shared-doubt",
          "overload");

  /** How long a load keeps the cluster in the state that it is about. */
  static final double HOLD_SECONDS = 15;

  private static final int BIG_BYTES = 4_000_000;
  private static final int ITEMS = 1_000;
  private static final int MAX_OUTPUT_BYTES = 4 << 20;

  private Loads() {}

  /** {@code capacity} is the cluster's in workflows a second, or 0 to find it. */
  static HeavyLoad named(String name, int scale, double capacity) {
    return switch (name) {
      case "waiting" -> new Batch(400 * scale, readThenApproval(), Loads::approve);
      case "big-reads" -> new Batch(200 * scale, threeBigReads());
      case "too-wide" -> new Batch(scale, forEach("read", 1_000_000));
      case "wide-reads" -> new Batch(100 * scale, forEach("read", 3_000));
      case "wide-writes" -> new Batch(scale, forEach("write", 4_000));
      case "slow-readers" ->
          new Batch(1, threeBigReads(), new SlowReaders(320 * scale, threeBigReads().serialRun()));
      case "expressions" -> new Batch(20 * scale, costlyCondition());
      case "shared-doubt" -> new Batch(200 * scale, sharedWriteInDoubt(), Loads::resolve);
      case "overload" -> new Overload(capacity);
      default ->
          throw new IllegalArgumentException(
              "there is no load \"" + name + "\". Name some of " + String.join(", ", NAMES));
    };
  }

  private static Job readThenApproval() {
    var series = Series.of(BIG_BYTES);
    var approval = Map.of("message", "Go on with ${{ size(steps.q.result) }} series?");
    return new Job(
        new Tool("read", 200, BIG_BYTES),
        List.of(call("q"), Map.of("id", "ask", "approval", approval)),
        "${{ size(steps.q.result) }}",
        Map.of(),
        id ->
            new Ending(
                "completed",
                List.of(Step.completed(series.reply(id + "/q")), Step.completed(null)),
                Fingerprint.of(series.count())),
        new Needs(1, BIG_BYTES));
  }

  private static void approve(Tenant tenant, List<String> ids, Terms terms) throws IOException {
    Micros.sleep(HOLD_SECONDS);
    for (var id : ids) {
      var path = "/workflows/" + id + "/approve";
      tenant.ask(HttpMethod.POST, path, Map.of("step", "ask"), terms.deadline());
    }
  }

  private static Job threeBigReads() {
    var steps = List.of("a", "b", "c");
    return new Job(
        new Tool("read", 200, BIG_BYTES),
        steps.stream().map(Loads::call).toList(),
        null,
        Map.of(),
        id ->
            Ending.completed(
                steps.stream()
                    .map(step -> Step.completed(Series.of(BIG_BYTES).reply(id + "/" + step)))
                    .toList()),
        new Needs(3, 3 * BIG_BYTES));
  }

  /** Replies that together pass the limit of an output fail the step, in a serial run too. */
  private static Job forEach(String effect, int replyBytes) {
    var items = IntStream.range(0, ITEMS).boxed().toList();
    var args = Map.of("tag", "${{ workflow.id }}/${{ item }}");
    boolean fits = ITEMS * replyBytes < MAX_OUTPUT_BYTES;
    Function<String, Fingerprint> rows =
        id ->
            Fingerprint.ofList(
                items.stream().map(i -> Series.of(replyBytes).reply(id + "/" + i)).toList());
    return new Job(
        new Tool(effect, 200, replyBytes),
        List.of(Map.of("id", "each", "tool", "tool", "for_each", "input.items", "args", args)),
        null,
        Map.of("items", items),
        id ->
            fits
                ? Ending.completed(List.of(Step.completed(rows.apply(id))))
                : new Ending("failed", List.of(new Step("failed", null)), null),
        new Needs(ITEMS, fits ? ITEMS * replyBytes : 0));
  }

  /** The condition uses nine tenths of a step's budget, and does not hold. */
  private static Job costlyCondition() {
    var text = "ab".repeat(120_000);
    var condition = "input.text.matches('[ab]*a[ab]{900}[ab]{900}c')";
    return new Job(
        new Tool("read", 200, 0),
        List.of(Map.of("id", "maybe", "tool", "tool", "if", condition)),
        null,
        Map.of("text", text),
        _ -> Ending.completed(List.of(new Step("skipped", null))),
        new Needs(0, text.length()));
  }

  /** The tool's 500 leaves the one write in doubt, and with it all who share its key. */
  private static Job sharedWriteInDoubt() {
    return new Job(
        new Tool("write", 500, 0),
        List.of(
            Map.of(
                "id", "page",
                "tool", "tool",
                "args", Map.of("tag", "page"),
                "idempotency_key", "outage",
                "idempotency_window", "1h")),
        null,
        Map.of(),
        _ -> Ending.completed(List.of(Step.completed(Fingerprint.of("paged")))),
        new Needs(1, 0));
  }

  private static void resolve(Tenant tenant, List<String> ids, Terms terms) throws IOException {
    Micros.sleep(HOLD_SECONDS);
    for (var id : ids.stream().limit(1).toList()) {
      var attempt = tenant.read("/workflows/" + id, terms.deadline()).at("/in_doubt/attempt");
      var verdict =
          Map.of("step", "page", "attempt", attempt, "outcome", "applied", "output", "paged");
      tenant.ask(HttpMethod.POST, "/workflows/" + id + "/resolve", verdict, terms.deadline());
    }
    tenant.awaitNone("in_doubt", terms.deadline());
  }

  private static Map<String, Object> call(String step) {
    return Map.of("id", step, "tool", "tool", "args", Map.of("tag", "${{ workflow.id }}/" + step));
  }
}
