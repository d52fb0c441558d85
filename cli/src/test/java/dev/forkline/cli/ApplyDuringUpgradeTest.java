package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.cli.terminal.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An {@code apply} to a cluster that cannot yet take documents together. */
class ApplyDuringUpgradeTest {
  private static final String TOOL = "{kind: tool, name: %s, effect: read, url: 'http://a.test/'}";
  private static final String RUNBOOK = "{kind: runbook, name: %s, steps: [{id: x, tool: %s}]}";

  /** One answer serves for every request. The runbook "old" calls the tool "a". */
  private static final String STORED =
      """
      {'allow': ['*'], 'tools': [{'name': 'a', 'digest': 'other', 'effect': 'read'}],
       'runbooks': [{'name': 'old', 'digest': 'other', 'tools': ['a']}]}""";

  @TempDir Path directory;
  private final List<String> changes = new CopyOnWriteArrayList<>();

  @Test
  void sendsToolsFirstAndSingly() throws IOException {
    apply(Exit.OK, RUNBOOK.formatted("new", "a"), TOOL.formatted("a"));

    assertThat(changes).containsExactly("PUT tools/a", "PUT runbooks/new");
  }

  @Test
  void refusesToChangeAToolTogetherWithItsCaller() throws IOException {
    String said = apply(Exit.REFUSED, TOOL.formatted("a"), RUNBOOK.formatted("old", "a"));

    assertThat(said).contains("all.yaml:3: changing runbook old together with tool a needs");
    assertThat(changes).isEmpty();
  }

  @Test
  void namesTheDocumentAtWhichItWasStopped() throws IOException {
    String said = apply(Exit.REFUSED, TOOL.formatted("held"), RUNBOOK.formatted("new", "held"));

    assertThat(said).contains("all.yaml:1: stopped at tool held");
    assertThat(changes).containsExactly("PUT tools/held");
  }

  private String apply(int exit, String... documents) throws IOException {
    Path file = Files.writeString(directory.resolve("all.yaml"), String.join("\n---\n", documents));
    try (var node = new StandInNode(this::answer)) {
      return forkline("apply", file, "--address", node.address(), "--token", "t").exits(exit).err();
    }
  }

  private String answer(String request) {
    if (!request.startsWith("GET")) {
      changes.add(request.replace("/v1/namespaces/default/", ""));
    }
    return request.endsWith("/held") ? StandInNode.REFUSAL : STORED;
  }
}
