package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times here are virtual, with a millisecond for each message. */
class PriorityTest {
  @ParameterizedTest
  @ValueSource(strings = {"'max_concurrency':1", "'max_rate':5,'max_burst':1"})
  void aFullToolServesByPriorityAndThenByAgeWhicheverNodeAsks(String limit) {
    var site = new Site(6, limit, 1);
    site.latency = _ -> 200;
    site.confirmed();
    site.run(50);

    List<Site.Call> low = ask(site, 5, Priority.LOW);
    List<Site.Call> normal = ask(site, 5, Priority.NORMAL);
    List<Site.Call> high = ask(site, 5, Priority.HIGH);
    site.run(10_000);

    assertThat(site.sent.subList(1, site.sent.size()))
        .isEqualTo(Stream.of(high, normal, low).flatMap(List::stream).toList());
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "6, 1", "3, 20"})
  void aFloodOfHighCallsStarvesNobody(int coordinators, int limit) {
    var site = new Site(coordinators, "'max_concurrency':" + limit, 1);
    site.latency = _ -> 1_000;
    ask(site, 5 * limit, Priority.HIGH);
    List<Site.Call> low = ask(site, 5, Priority.LOW);

    site.run(120_000, 3.0 * limit, () -> site.confirmed(Priority.HIGH));

    assertThat(low).allMatch(call -> call.sentAt > 0 && call.waited() >= 30_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'max_concurrency':6", "'max_rate':6"})
  void oneNodesHighCallsPassTheOtherNodesBacklogs(String limit) {
    var site = new Site(3, limit, 1);
    site.latency = _ -> 1_000;
    ask(site, 150, Priority.LOW);
    site.run(1_500);
    int before = site.sent.size();

    List<Site.Call> high =
        Stream.generate(() -> site.confirmed(0, "cart", Priority.HIGH)).limit(24).toList();
    site.run(10_000);

    // Places that are free with the last of them may go to others at the same moment.
    assertThat(site.sent.subList(before, before + 26)).containsAll(high);
  }

  @Test
  void aHighCallPassesABacklogOfManyMinutes() {
    var site = new Site(3, "'max_concurrency':4", 1);
    site.latency = _ -> 500 + site.random.nextInt(1_000);
    site.run(300_000, 12, site::confirmed);

    var high = new ArrayList<Site.Call>();
    site.run(60_000, 0.5, () -> high.add(site.confirmed(Priority.HIGH)));
    site.run(5_000);

    assertThat(high).isNotEmpty().allMatch(call -> call.waited() < 5_000);
  }

  @Test
  void atASharedServerAPriorityPassesOnlyItsOwnNamespace() {
    var site = new Site(1, "'timeout':'30s'", 1);
    site.serverLimits = Map.of("127.0.0.1:80", 1);
    site.namespaces = 2;
    site.latency = _ -> 200;
    site.confirmed(0, "cart", Priority.NORMAL);
    site.run(50);

    Site.Call normal = site.confirmed(0, "cart", Priority.NORMAL);
    Site.Call neighbour = site.confirmed(1, "cart", Priority.LOW);
    Site.Call high = site.confirmed(0, "cart", Priority.HIGH);
    Site.Call secondHigh = site.confirmed(0, "cart", Priority.HIGH);
    site.run(2_000);

    assertThat(site.sent).endsWith(high, neighbour, secondHigh, normal);
  }

  private static List<Site.Call> ask(Site site, int count, Priority priority) {
    var calls = new ArrayList<Site.Call>();
    for (int i = 0; i < count; i++) {
      calls.add(site.confirmed(priority));
      site.run(2);
    }
    return calls;
  }
}
