package dev.forkline.faults.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.WorkflowIds;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random choices that depend only on the seed and on what they are for, and so not on timing. */
public record Draws(long seed) {
  private static final List<String> MODES =
      List.of("speculative", "speculative", "speculative", "parallel", "serial");
  private static final List<Runbook> RUNBOOKS =
      Stream.concat(Runbook.COMMON.stream(), Runbook.ALL.stream()).toList();
  private static final int SERVICES = 6;

  public SplittableRandom about(String subject) {
    long mixed = seed;
    for (int i = 0; i < subject.length(); i++) {
      mixed = (mixed ^ subject.charAt(i)) * 0x9E3779B97F4A7C15L;
    }
    return new SplittableRandom(mixed);
  }

  public ObjectNode submission(int number) {
    var random = about("submission " + number);
    var submission = Json.object();
    submission.put("runbook", RUNBOOKS.get(random.nextInt(RUNBOOKS.size())).name());
    submission.put("mode", MODES.get(random.nextInt(MODES.size())));
    submission
        .putObject("input")
        .put("service", "service-" + number % SERVICES)
        .put("group", WorkflowIds.group(number))
        .put("big", Long.MAX_VALUE - number);
    return submission;
  }

  /**
   * The part of a read's reply that later steps use. Mostly it is the usual one for the service.
   */
  public ObjectNode facts(String workflow, String step) {
    int number = WorkflowIds.number(workflow);
    var random = about(number + " " + step);
    int variant = random.nextInt(100) < 88 ? 0 : random.nextInt(1, 3);
    String value = Tool.GUESSABLE + step + "-" + number % SERVICES + "-" + variant;
    var facts = Json.object().put("value", value);
    facts.put("hits", (number + variant) % 2 == 0 ? random.nextInt(101, 900) : random.nextInt(101));
    var items = facts.putArray("items");
    IntStream.range(0, 2 + variant).forEach(item -> items.add(value + "-" + item));
    return facts;
  }
}
