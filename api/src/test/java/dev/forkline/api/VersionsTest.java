package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VersionsTest {
  private final Client team = Rig.shared().namespace();

  private void define(int output, String steps) {
    assertThat(team.put("/runbooks/r", "steps: [%s]\noutput: %d".formatted(steps, output)).status())
        .isIn(200, 201);
  }

  private static Client.Response submit(Client who, String id, Object version) {
    return who.put("/workflows/" + id, "{'runbook': 'r', 'version': %s}".formatted(version));
  }

  @Test
  void onlyAnAdminStartsAnOlderVersionButAnyoneRepeatsWhatWasTheLatest() {
    Client runner = team.as("runs-versions", "run");
    define(1, "{id: a, tool: echo}");
    submit(runner, "early", 1).expect(201);
    define(2, "{id: a, tool: echo}");

    submit(runner, "early", 1).expect(200);
    submit(runner, "early", 2).expect(409);
    runner.put("/workflows/early", "{'runbook': 'r'}").expect(409);
    submit(runner, "old", 1).expect(403);
    submit(team.as("approves-versions", "approve"), "old", 3).expect(403);
    submit(team.as("owns-versions", "admin"), "old", 1).expect(201);

    assertThat(team.settled("old").path("output").asInt()).isOne();
    assertThat(team.run("new", "r").path("runbook_version").asInt()).isEqualTo(2);
    define(1, "{id: a, tool: echo}");
    team.run("back", "r");
    assertThat(team.get("/workflows").expect(200).findValuesAsText("runbook_version"))
        .containsExactly("3", "2", "1", "1");
  }

  @Test
  void aDeletedRunbooksNumbersAreNotUsedAgain() {
    define(1, "{id: a, wait: 1s}");
    team.delete("/runbooks/r").expect(204);
    team.delete("/tools/page").expect(204);
    define(2, "{id: a, tool: echo}");

    submit(team, "w", 1).expect(400);
    submit(team, "w", 2).expect(201);
  }

  @Test
  void aVersionThatIsNotKeptIsRefused() {
    IntStream.rangeClosed(1, 21).forEach(number -> define(number, "{id: a, tool: echo}"));

    assertThat(submit(team, "w", 1).detail(400)).contains("Versions 2 to 21");
    List.of(22, 0, "'2'", 2.5).forEach(version -> submit(team, "w", version).expect(400));
    assertThat(submit(team, "w/preparation", 2).detail(400)).contains("latest");
    submit(team, "w", 2).expect(201);
  }

  @Test
  void aVersionThatNoLongerFitsItsToolsIsRefused() {
    String tool =
        "effect: %s\nurl: " + Rig.shared().tools.url("/echo") + "\nbody: {q: '${{ args.%s }}'}";
    team.put("/tools/find", tool.formatted("read", "old")).expect(201);
    team.put("/tools/turns", tool.formatted("read", "q")).expect(201);
    define(1, "{id: a, tool: page}");
    define(2, "{id: a, tool: find, args: {old: 1}}");
    define(3, "{id: a, tool: turns, args: {q: 1}}");
    define(4, "{id: a, tool: echo}");
    IntStream.rangeClosed(1, 3)
        .forEach(number -> submit(team, "fits" + number, number).expect(201));

    team.delete("/tools/page").expect(204);
    team.put("/tools/find", tool.formatted("read", "fresh")).expect(200);
    team.put("/tools/turns", tool.formatted("write", "q")).expect(200);

    assertThat(submit(team, "w", 1).detail(400)).contains("\"page\" has been deleted");
    assertThat(submit(team, "w", 2).detail(400)).contains("never uses the argument \"old\"");
    assertThat(submit(team, "w", 3).detail(400)).contains("has become a write");
  }

  @Test
  void theLatestVersionIsExplained() {
    team.get("/runbooks/r/explanation").expect(404);
    define(1, "{id: a, tool: echo}");
    define(2, "{id: a, tool: page}, {id: b, tool: flaky}, {id: c, tool: echo}");

    assertThat(team.get("/runbooks/r/explanation").expect(200).get("advice")).isNotEmpty();
  }

  @Test
  void aVersionsTextDefinesThatVeryVersion() {
    String args =
        "{'z': ['no', '1.0', '007', '', ' a', 'a: b', 'a #b', 'x\\ny', 'é\\u202e', '~', '<<', 1.50, 1e30, 12345678901234567890, null, true, {}, []], 'id': '${{ {\\'a\\': 1} }}', '1': 2, 'tool': 'a, b'}";
    String digest =
        team.put(
                "/runbooks/r",
                "{'steps': [{'tool': 'echo', 'args': %s, 'id': 'a'}]}".formatted(args))
            .expect(201)
            .path("digest")
            .asText();
    define(2, "{id: a, tool: echo}");

    String text = team.get("/runbooks/r?version=1&text=true").expect(200).path("text").asText();

    assertThat(text).startsWith("kind: runbook\nname: r\nsteps:\n  - id: a\n    tool: echo\n");
    assertThat(team.send("PUT", "/runbooks/r", text).expect(200).path("digest").asText())
        .as(text)
        .isEqualTo(digest);
  }
}
