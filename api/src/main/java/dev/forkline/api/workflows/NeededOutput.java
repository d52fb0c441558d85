package dev.forkline.api.workflows;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.forkline.coordinator.catalog.Definition;
import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.key.KeyShape;
import dev.forkline.runbook.key.KeyedStep;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What workflows go on to read of the output of a write in doubt, as JSON pointers. */
final class NeededOutput {
  private NeededOutput() {}

  static boolean isAskedFor(Reply.Found found) {
    return !DoubtView.shownBy(found).isEmpty();
  }

  /**
   * What else is read by runbooks that may share the write's key, now or later in its window. It
   * can take long.
   */
  static List<String> ofSharers(Reply.Found found, ShownDoubt shown, LocalCatalog catalog) {
    NextStep next = found.remarks().next();
    NextStep.Doubted member = DoubtView.memberOf(found, shown.step(), shown.index());
    List<String> own =
        member != null ? member.neededOutput() : next == null ? List.of() : next.neededOutput();
    return sharers(found, shown.step(), shown.index(), catalog)
        .flatMap(other -> other.step().neededOutput(null).stream())
        .filter(pointer -> !own.contains(pointer))
        .distinct()
        .sorted()
        .toList();
  }

  /** Whether any step that may share this one's key reads anything of the output. */
  static boolean isReadBySharers(
      Reply.Found found, String step, @Nullable Integer index, LocalCatalog catalog) {
    return sharers(found, step, index, catalog).anyMatch(other -> other.step().usage() != null);
  }

  private static Stream<KeyedStep> sharers(
      Reply.Found found, String step, @Nullable Integer index, LocalCatalog catalog) {
    String namespace = found.submission().key().namespace();
    return keysOf(found, step, index, catalog).entrySet().stream()
        .flatMap(
            keys ->
                KeyedStep.in(catalog.callers(namespace, keys.getKey()).stream())
                    .filter(other -> other.mayShare(keys.getKey(), keys.getValue())));
  }

  /** What the step's key may be, by its tool. */
  private static Map<String, List<KeyShape>> keysOf(
      Reply.Found found, String step, @Nullable Integer index, LocalCatalog catalog) {
    NextStep next = found.remarks().next();
    NextStep.Doubted member = DoubtView.memberOf(found, step, index);
    // A leader that is not at its turn tells of a member without the text of its key.
    if (member != null && member.write() != null && member.write().sharedKey() != null) {
      return keyOf(member.tool(), member.write());
    }
    if (next != null && next.doubts() == null && next.id().equals(step) && next.write() != null) {
      return keyOf(next.tool(), next.write());
    }
    Stream<Json> versions =
        Stream.ofNullable(catalog.state().namespaces().get(found.submission().key().namespace()))
            .flatMap(in -> Stream.ofNullable(in.runbooks().get(found.submission().runbook())))
            .flatMap(entry -> entry.versions().stream())
            .map(Definition::source);
    return KeyedStep.in(versions)
        .filter(own -> own.step().id().equals(step))
        .collect(groupingBy(KeyedStep::tool, mapping(KeyedStep::key, toList())));
  }

  private static Map<String, List<KeyShape>> keyOf(String tool, NextStep.Sending write) {
    String key = write.sharedKey();
    return key == null ? Map.of() : Map.of(tool, List.of(KeyShape.ofKey(key)));
  }
}
