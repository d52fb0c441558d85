package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TestCommandTest {
  private static final String DEFINITIONS =
      """
      {kind: tool, name: find, effect: read, url: "http://127.0.0.1", method: GET, path: "/${{ args.name }}"}
      ---
      {kind: tool, name: page, effect: write, url: "http://127.0.0.1"}
      ---
      kind: runbook
      name: story
      inputs: {name: {type: string, default: cart}}
      steps:
        - {id: owner, tool: find, args: {name: "${{ input.name }}"}}
        - {id: nap, wait: 3000d}
        - {id: consent, approval: {message: Page?}}
        - {id: wake, tool: page, args: {to: "${{ steps.owner.team }}", level: 7}}
      output: ${{ steps.consent.at }}
      """;
  private static final String REPLIES =
      "replies: {owner: {output: {team: shop}}, consent: {approved: true}, wake: {status: 204}}";

  @TempDir Path directory;

  @Test
  void theExamplesPassTheirOwnTests() throws IOException {
    JsonNode tests = forkline("test", "../examples", "--json").exits(0).json().path("tests");

    try (var files = Files.walk(Path.of("../examples"))) {
      assertThat(tests.valueStream().map(test -> test.path("file")).distinct())
          .isNotEmpty()
          .hasSameSizeAs(files.filter(file -> file.toString().endsWith(".test.yaml")).toList());
    }
  }

  @Test
  void theManualsExamplePasses() throws IOException {
    String example = Files.readString(Path.of("../docs/guides/testing.md")).split("```(yaml)?")[1];
    String examples = Path.of("../examples").toAbsolutePath() + "/";

    forkline(
            "test",
            Files.writeString(directory.resolve("t.yaml"), example.replace("../", examples)))
        .exits(0);
  }

  @Test
  void yearsOfWaitingPassAtOnce() throws IOException {
    test("{name: a, " + REPLIES + ", expect: {output: '2038-03-20T00:00:00Z'}}").exits(0);
  }

  @Test
  void everyUnmetExpectationIsNamed() throws IOException {
    var result =
        test(
            """
            name: a
              %s
              expect:
                status: failed
                error: boom
                output: 1
                steps: {wake: {args: {level: "7"}}, owner: {output: {}}}
                writes: [{tool: page, args: {to: cart}}]
            """
                .formatted(REPLIES));

    assertThat(result.exits(1).out())
        .contains(
            "status: expected failed, but got completed",
            "error: expected one with \"boom\"",
            "output: expected 1",
            "step \"wake\": args: expected {\"level\":\"7\"}",
            "step \"owner\": output: expected {}",
            "writes: expected [page {\"to\":\"cart\"}], but got [page {\"to\":\"shop\",\"level\":7}]",
            "0 passed, 1 failed");
  }

  @Test
  void aWriteThatComesTooLateFailsTheTest() throws IOException {
    String test = "{name: a, " + REPLIES + ", expect: {writes: [{tool: page, within: %s}]}}";

    test(test.formatted("3000d")).exits(0);
    assertThat(test(test.formatted("1s")).exits(1).out())
        .contains("write 1: expected it within 1000 ms, but got it after 259200000000 ms");
  }

  @Test
  void aCallWithoutAReplyFailsTheTestEvenIfAFailureWasExpected() throws IOException {
    assertThat(test("{name: a, expect: {status: failed}}").exits(1).out())
        .contains("step \"owner\": no reply fits its call with {\"name\":\"cart\"}");
  }

  @Test
  void anApprovalWithoutAReplyLeavesItWaiting() throws IOException {
    test("{name: a, replies: {owner: {output: {}}}, expect: {status: waiting, writes: []}}")
        .exits(0);
  }

  @Test
  void anArgumentThatAWorkerWouldRefuseFailsItsStep() throws IOException {
    test("{name: a, input: {name: a/b}, " + REPLIES + ", expect: {status: failed, error: slash}}")
        .exits(0);
  }

  @Test
  void anInputThatDoesNotFitIsReported() throws IOException {
    assertThat(test("{name: a, input: {name: 7}}").exits(1).out()).contains("it did not start");
  }

  @Test
  void slipsInATestGetTheirLines() throws IOException {
    var result =
        test(
            """
            name: a
              replies: {ownr: {output: 1}, wake: {output: 1, status: 200}}
              expect: {stats: failed}
            """);

    assertThat(result.exits(1).err())
        .contains(
            ":4: unknown field \"ownr\". Change it to \"owner\".",
            ":4: a reply has exactly one of",
            ":5: unknown field \"stats\". Change it to \"status\".");
  }

  @Test
  void pagesAreFollowedAndANoticeIsRetriedToItsEnd() throws IOException {
    Files.writeString(
        directory.resolve("paged.yaml"),
        """
        kind: tool
        name: list
        effect: read
        url: http://127.0.0.1
        pages: {max: 5, next: {after: "${{ body.?next }}"}}
        output: body.items
        ---
        {kind: tool, name: page, effect: write, url: "http://127.0.0.1"}
        ---
        kind: runbook
        name: paged
        steps: [{id: list, tool: list}, {id: stop, end: failed, reason: broken}]
        on_failure: {tool: page, args: {}}
        """);
    String test =
        """
        runbook: paged
        tests:
          - name: a
            replies: {list: [{status: 200, body: {items: [1], next: b}}, {status: 200, body: {items: [2]}}]}
            notices: %s
            expect: {status: failed, steps: {list: {output: [1, 2]}}, writes: [{tool: page}, {tool: page}]}
        """;
    Path file = directory.resolve("paged.test.yaml");

    forkline("test", Files.writeString(file, test.formatted("[{status: 429}, {status: 200}]")))
        .exits(0);
    assertThat(
            forkline("test", Files.writeString(file, test.formatted("{status: 429}")))
                .exits(1)
                .out())
        .contains("a notice was lost");
  }

  private Shell.Result test(String test) throws IOException {
    Files.writeString(directory.resolve("story.yaml"), DEFINITIONS);
    Files.writeString(directory.resolve("story.test.yaml"), "runbook: story\ntests:\n- " + test);
    return forkline("test", directory);
  }
}
