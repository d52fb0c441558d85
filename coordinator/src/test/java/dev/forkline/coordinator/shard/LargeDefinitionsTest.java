package dev.forkline.coordinator.shard;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.core.room.MemoryShare;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Runbook;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeDefinitionsTest {
  /** Room for three of {@link #large}, of which a namespace gets two. */
  private final LargeDefinitions node = new LargeDefinitions(MemoryShare.fixed((13 << 20) / 4));

  private final LargeDefinitions.Account leader = node.open();

  @Test
  void aDefinitionCountsOnceUntilItsLastWorkflowEnds() {
    leader.hold("team", program("a"));
    Runnable first = requireNonNull(leader.tryHold("team", program("b")));
    Runnable second = requireNonNull(node.open().tryHold("team", program("b")));

    first.run();
    assertThat(leader.tryHold("team", program("c"))).isNull();
    second.run();
    assertThat(leader.tryHold("team", program("c"))).isNotNull();
  }

  @Test
  void theLastOfTheRoomIsForAnotherNamespace() {
    leader.hold("team", program("a"));
    leader.hold("team", program("b"));

    assertThat(leader.tryHold("team", program("c"))).isNull();
    assertThat(leader.tryHold("other", program("c"))).isNotNull();
    assertThat(leader.tryHold("third", program("d"))).isNull();
  }

  @Test
  void toolsCountTooAndSmallDefinitionsNever() {
    var tools = Map.of("a", large("a"), "b", large("b"), "c", large("c"), "d", large("d"));
    assertThat(leader.tryHold("team", Program.of(Json.NULL, tools))).isNull();

    leader.hold("team", Program.of(Json.NULL, tools));
    assertThat(leader.tryHold("team", Program.of(Json.NULL, Map.of()))).isNotNull();
  }

  @Test
  void aTermThatEndsLetsGoOfAllItsOwnAndNoMore() {
    LargeDefinitions.Account other = node.open();
    other.hold("team", program("a"));
    Runnable late = leader.hold("team", program("a"));
    leader.hold("team", program("b"));

    leader.close();
    late.run();

    assertThat(other.tryHold("team", program("c"))).isNotNull();
    assertThat(other.tryHold("team", program("d"))).isNull();
  }

  @Test
  void aLongRunbookIsCompiledOnceBesideItsLeadersAndAShortOneByThem() {
    var beside = new ArrayDeque<Runnable>();
    Program wordy = waiting("wordy", 300);

    assertThat(leader.isCompiling("team", waiting("brief", 1), beside::add)).isFalse();
    assertThat(leader.isCompiling("team", wordy, beside::add)).isTrue();
    assertThat(node.open().isCompiling("team", wordy, beside::add)).isTrue();
    assertThat(beside).hasSize(1);

    beside.remove().run();
    assertThat(Runbook.isCompiled(wordy.runbook())).isTrue();
    assertThat(leader.isCompiling("team", wordy, beside::add)).isFalse();
  }

  @Test
  void oneThatFailsOrHasNoRoomIsLeftToItsLeaderToRefuse() {
    assertThat(leader.isCompiling("team", program("a"), Runnable::run)).isTrue();
    assertThat(leader.isCompiling("team", program("a"), Runnable::run)).isFalse();

    assertThat(leader.tryHold("team", program("b"))).isNotNull();
    assertThat(leader.tryHold("team", program("c"))).isNotNull();
    assertThat(leader.isCompiling("team", program("d"), Runnable::run)).isFalse();
  }

  private static Program waiting(String name, int steps) {
    String step =
        "{\"id\": \"s%d\", \"wait\": \"1s\", \"if\": \"workflow.id != 'a' && size(workflow.id) > %1$d\"}";
    String all = IntStream.range(0, steps).mapToObj(step::formatted).collect(joining(","));
    return Program.of(
        Json.parse(
            "{\"kind\": \"runbook\", \"name\": \"%s\", \"steps\": [%s]}".formatted(name, all)),
        Map.of());
  }

  private static Program program(String letter) {
    return Program.of(large(letter), Map.of());
  }

  private static Json large(String letter) {
    return Json.of(TextNode.valueOf(letter.repeat(1 << 20)));
  }
}
