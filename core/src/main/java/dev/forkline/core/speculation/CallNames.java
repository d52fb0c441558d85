package dev.forkline.core.speculation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.forkline.core.predictor.Clue;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.model.Step;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Names a call, and the part of its reply that one facet reads, alike in every runbook and on every
 * node. Arguments that read only {@code workflow} are left out, since no two runs have the same.
 */
final class CallNames {
  private final long start;
  private final List<String> leftOut;

  CallNames(String namespace, Step step, String toolDigest, Set<String> pools, Usage parts) {
    String all = String.join("\n", namespace, toolDigest, pools.toString(), spell(parts));
    start = Hashing.sipHash24().hashString(all, UTF_8).asLong();
    leftOut = step.argsOfOneRun().stream().map(name -> "args." + name).toList();
  }

  private static String spell(Usage usage) {
    return usage.isWhole()
        ? "*"
        : usage.parts().entrySet().stream()
            .map(part -> part.getKey() + spell(part.getValue()))
            .collect(Collectors.joining(",", "(", ")"));
  }

  long of(List<Clue> arguments) {
    long name = start;
    for (Clue argument : arguments) {
      if (!leftOut.contains(argument.name())) {
        name +=
            Memo.extend(Memo.extend(0, argument.name().hashCode()), argument.value().hashCode());
      }
    }
    return name;
  }
}
