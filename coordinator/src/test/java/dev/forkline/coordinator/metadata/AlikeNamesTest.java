package dev.forkline.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.AlertRoute;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.state.Mode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Names that a user chooses never make an entry that a replica cannot apply. */
class AlikeNamesTest {
  /** They all have one hash in the parser's table of names. */
  private final List<String> labels =
      inEveryOrder(List.of("aaaa", "bbbb", "cccc", "dddd", "eeee", "ffff"))
          .map(words -> "team_routing" + words)
          .toList();

  @Test
  void anEntryThatWasEncodedDecodes() {
    var update = new Update.Edited(routeBy(labels));

    assertThat(Codec.decode(Codec.encode(update), Update.class)).isEqualTo(update);
  }

  private static Command routeBy(List<String> labels) {
    Map<String, String> match = new LinkedHashMap<>();
    labels.forEach(label -> match.put(label, "1"));
    var route = new AlertRoute(match, "page", null, Mode.SERIAL, null, null, null, null);
    return Command.of("root", 0, new Change.PutAlertRoutes("default", List.of(route)));
  }

  private static Stream<String> inEveryOrder(List<String> words) {
    return words.isEmpty()
        ? Stream.of("")
        : words.stream()
            .flatMap(
                first ->
                    inEveryOrder(words.stream().filter(word -> !word.equals(first)).toList())
                        .map(rest -> first + rest));
  }
}
