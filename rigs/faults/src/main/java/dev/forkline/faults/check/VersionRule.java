package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Edition;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.WorkflowIds;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Every call names an edition that could have been current as its workflow was submitted. There can
 * be two, since reads start before a submission is safe, and a lost one is made again. That all
 * committed steps and all writes are of one edition is part of the serial run.
 */
record VersionRule(History history, Cohort cohort, Map<Integer, Edition> editions) {
  static JsonNode withoutEdition(JsonNode args) {
    return args.<ObjectNode>deepCopy().without("edition");
  }

  void check() {
    // A resumed workflow keeps the version of the first.
    cohort
        .history(WorkflowIds.original(history.id()))
        .ifPresent(
            first ->
                history.calls().stream()
                    .map(Call::args)
                    .filter(args -> args.has("edition"))
                    .map(args -> args.path("edition").asInt())
                    .distinct()
                    .forEach(number -> checkEdition(first, number)));
  }

  private void checkEdition(History first, int number) {
    Edition own = editions.get(number);
    Edition next = editions.get(number + 1);
    boolean early = own != null && own.asked() > first.knownAt();
    boolean replaced =
        next != null && next.answered() < first.firstAsked() && (own == null || !own.doubled());
    history.check(
        Rule.VERSION_IS_KEPT,
        !early && !replaced,
        "was submitted from",
        first.firstAsked(),
        "to",
        first.knownAt(),
        "and ran edition",
        number,
        Stream.of(own, next).toList());
  }
}
