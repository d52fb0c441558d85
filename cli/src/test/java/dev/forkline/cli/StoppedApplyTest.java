package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.cli.terminal.Exit;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an {@code apply} leaves when one of its documents does not get in. */
class StoppedApplyTest {
  private static final List<String> TOOLS = List.of("a", "b", "c");

  @TempDir Path directory;

  /** The tools that each stored runbook calls. The files change every tool and runbook. */
  private final Map<String, List<String>> calls = new LinkedHashMap<>();

  private final Set<String> notInFiles = ConcurrentHashMap.newKeySet();
  private final Set<String> changedByAColleague = ConcurrentHashMap.newKeySet();
  private final Set<String> changed = ConcurrentHashMap.newKeySet();
  private final List<String> putBack = Collections.synchronizedList(new ArrayList<>());
  private Predicate<String> stops = "PUT stopped"::equals;
  private String stop = StandInNode.REFUSAL;

  @Test
  void aToolStaysOnceARunbookThatCallsItHasChanged() throws IOException {
    runbook("first", "a");
    runbook("stopped", "b");

    assertThat(apply(Exit.REFUSED))
        .contains("Applied: tool a, runbook first.", "Not applied: runbook stopped.");
    assertThat(putBack).containsExactly("c", "b");
  }

  @Test
  @KnownBug("F517")
  void aRefusedRunbookIsNotLeftOnANewTool() throws IOException {
    runbook("first", "a");
    runbook("stopped", "a");

    apply(Exit.REFUSED);
    assertThat(changed.contains("a")).isEqualTo(changed.contains("stopped"));
  }

  @Test
  void everyToolGoesBackIfNoRunbookHasChanged() throws IOException {
    runbook("stopped", "a", "b");
    runbook("later", "a");

    assertThat(apply(Exit.REFUSED)).doesNotContain("only in part");
    assertThat(changed).isEmpty();
  }

  @Test
  void aRunbookThatCallsNoChangedToolGoesBack() throws IOException {
    runbook("first");
    runbook("stopped", "a");

    apply(Exit.REFUSED);
    assertThat(putBack).containsExactly("first", "c", "b", "a");
  }

  @Test
  void theToolsOfAnotherCallerStayTogether() throws IOException {
    runbook("first", "a");
    runbook("stopped");
    runbook("bystander", "a", "b");
    notInFiles.add("bystander");

    apply(Exit.REFUSED);
    assertThat(putBack).containsExactly("c");
  }

  @Test
  void butNotAtThePriceOfARefusedRunbookThatCouldBeWhollyAsItWas() throws IOException {
    runbook("first", "a");
    runbook("stopped", "b");
    runbook("bystander", "a", "b");
    notInFiles.add("bystander");

    apply(Exit.REFUSED);
    assertThat(putBack).containsExactly("c", "b");
  }

  @Test
  void theOtherCallersOfAToolThatStaysAreApplied() throws IOException {
    runbook("first", "a");
    runbook("stopped");
    runbook("later", "a", "b");
    runbook("apart", "c");

    assertThat(apply(Exit.REFUSED)).contains("Not applied: runbook stopped, runbook apart.");
    assertThat(changed).containsExactlyInAnyOrder("a", "b", "first", "later");
  }

  @Test
  void aToolStaysForARunbookThatAColleagueHasChangedMeanwhile() throws IOException {
    runbook("stopped");
    runbook("theirs", "b");
    notInFiles.add("theirs");
    changedByAColleague.add("theirs");

    apply(Exit.REFUSED);
    assertThat(putBack).containsExactly("c", "a");
  }

  @Test
  void aToolThatCannotGoBackKeepsThoseThatWereAppliedBeforeItForTheSameRunbook()
      throws IOException {
    runbook("stopped", "b", "c");
    stops = stops.or(request -> request.equals("PUT c") && changed.contains("c"));

    assertThat(apply(Exit.REFUSED)).contains("Applied: tool b, tool c.");
    assertThat(putBack).containsExactly("a");
  }

  @Test
  void aDocumentThatOnlyGets429IsKnownNotToBeApplied() throws IOException {
    runbook("stopped", "a");
    stop = StandInNode.BUSY;

    assertThat(apply(Exit.UNAVAILABLE)).doesNotContain("may or may not");
    assertThat(putBack).containsExactly("c", "b", "a");
  }

  @Test
  void itSaysWhatIsAppliedIfEveryRequestGets429FromThenOn() throws IOException {
    runbook("stopped", "a");
    stop = StandInNode.BUSY;
    stops = _ -> changed.contains("b");

    assertThat(apply(Exit.UNAVAILABLE))
        .contains("Applied: tool a, tool b.", "Not applied: tool c, runbook stopped.");
  }

  private void runbook(String name, String... tools) {
    calls.put(name, List.of(tools));
  }

  /** What the command says on its standard error. */
  private String apply(int exit) throws IOException {
    String text =
        Stream.concat(TOOLS.stream(), calls.keySet().stream())
            .filter(name -> !notInFiles.contains(name))
            .map(name -> document(name, true))
            .collect(joining("\n---\n"));
    Path file = Files.writeString(directory.resolve("all.yaml"), text);
    try (var node = new StandInNode(this::answer)) {
      return forkline(
              "apply", file, "--address", node.address(), "--token", "t", "--retry-for", "1ms")
          .exits(exit)
          .err();
    }
  }

  private String answer(String request) {
    String method = request.substring(0, request.indexOf(' '));
    String name = request.replaceAll(".*/|\\?.*", "");
    if (stops.test(method + " " + name)) {
      return stop;
    }
    if (method.equals("PUT") && !changed.add(name)) {
      changed.remove(name);
      putBack.add(name);
    }
    return switch (name) {
      case "hosts" -> "{'allow': ['*']}";
      case "tools" -> "{'tools': %s}".formatted(TOOLS.stream().map(this::view).toList());
      case "runbooks" ->
          "{'runbooks': %s}".formatted(calls.keySet().stream().map(this::view).toList());
      default -> view(name);
    };
  }

  private String view(String name) {
    boolean isNew =
        changed.contains(name) || (changedByAColleague.contains(name) && !changed.isEmpty());
    String document = document(name, isNew);
    return "{'name': '%s', 'effect': 'read', 'digest': '%s', 'tools': %s, 'document': %s}"
        .formatted(
            name,
            Json.of(Json.parse(document).tree()).digest(),
            calls.getOrDefault(name, List.of()).stream().map("'%s'"::formatted).toList(),
            document);
  }

  private String document(String name, boolean isNew) {
    int version = isNew ? 2 : 1;
    List<String> tools = calls.get(name);
    String text =
        tools == null
            ? "{'kind': 'tool', 'name': '%s', 'effect': 'read', 'url': 'http://a.test/%d'}"
                .formatted(name, version)
            : "{'kind': 'runbook', 'name': '%s', 'steps': [%s{'id': 'pause', 'wait': '%ds'}]}"
                .formatted(
                    name,
                    tools.stream()
                        .map("{'id': '%1$s', 'tool': '%1$s'}, "::formatted)
                        .collect(joining()),
                    version);
    return text.replace('\'', '"');
  }
}
