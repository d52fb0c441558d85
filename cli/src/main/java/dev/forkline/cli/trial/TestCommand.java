package dev.forkline.cli.trial;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.forkline.cli.definition.DefinitionFiles;
import dev.forkline.cli.definition.Folders;
import dev.forkline.cli.remote.CommandInputs;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.model.Runbook;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "test",
    description = {
      "Run runbooks against the replies in test files, without a cluster.",
      "With --record, first make a test file from a real workflow."
    },
    footer = "%nExample: forkline test --record inc-4711 runbooks/triage.test.yaml")
public final class TestCommand extends NamespaceCommand {
  private record Result(String file, String name, boolean passed, List<String> failures) {}

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "Test files, or directories that hold files named *.test.yaml.")
  List<Path> paths;

  @Option(
      names = "--record",
      paramLabel = "ID",
      description = "Write this workflow to FILE, which must be new. Needs a cluster.")
  @Nullable String workflow;

  @Option(
      names = "--definitions",
      paramLabel = "PATH",
      split = ",",
      description = "With --record: the runbook's and tools' files. Default: FILE's directory.")
  List<Path> definitions = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (workflow == null && !definitions.isEmpty()) {
      throw terminal.misuse("--definitions goes with --record. A test file names its own.");
    }
    if (workflow != null && (paths.size() > 1 || Files.exists(paths.getFirst()))) {
      throw terminal.misuse("--record needs the name of one new file.");
    }
    return workflow == null ? test() : super.call();
  }

  @Override
  protected int run(Cluster cluster) throws IOException, InterruptedException {
    JsonNode state = cluster.workflows(namespace).get(requireNonNull(workflow));
    String status = state.path("status").asText();
    if (!status.matches("completed|failed|in_doubt")) {
      throw new IllegalArgumentException(
          "%s is %s. Record one that has completed, has failed or is in doubt."
              .formatted(workflow, status));
    }
    Path file = paths.getFirst();
    Path directory = directoryOf(file).toRealPath();
    List<Path> sources = definitions.isEmpty() ? List.of(directory) : definitions;
    Program program = DefinitionFiles.program(sources, state.path("runbook").asText());
    var relative = new ArrayList<String>();
    for (Path source : sources) {
      String path = directory.relativize(source.toRealPath()).toString();
      relative.add(path.isEmpty() ? "." : path);
    }
    String text =
        Recording.of(state, firstRun(cluster, state), Runbook.of(program.runbook()), relative);
    Files.writeString(file, text, StandardOpenOption.CREATE_NEW);
    terminal.note(
        "Wrote " + file + ". It holds real inputs and replies, so read it before you share it.");
    return test();
  }

  /** The run that a chain of resumes began with, or the earliest that still has its history. */
  private JsonNode firstRun(Cluster cluster, JsonNode state) throws InterruptedException {
    JsonNode run = state;
    try {
      while (run.has("resumed_from")) {
        run = cluster.workflows(namespace).get(run.path("resumed_from").asText());
      }
    } catch (ForklineException.Refused e) {
      if (e.status() != 404 && e.status() != 410) {
        throw e;
      }
      terminal.note("Its first run has expired, so the test has a later one's id and started_at.");
    }
    return run;
  }

  private int test() throws IOException {
    var results = new ArrayList<Result>();
    for (Path file : files()) {
      TestFile tests = TestFile.read(CommandInputs.read(file), directoryOf(file));
      for (Scenario scenario : tests.scenarios()) {
        List<String> failures = Trial.run(tests.program(), scenario);
        results.add(new Result(file.toString(), scenario.name(), failures.isEmpty(), failures));
      }
    }
    show(new ObjectMapper().valueToTree(Map.of("tests", results)), () -> print(results));
    return results.stream().allMatch(Result::passed) ? Exit.OK : Exit.REFUSED;
  }

  private void print(List<Result> results) {
    for (Result result : results) {
      terminal.line((result.passed ? "ok    " : "FAIL  ") + result.file + ": " + result.name);
      result.failures.forEach(failure -> terminal.line("        " + failure));
    }
    long passed = results.stream().filter(Result::passed).count();
    terminal.line("%d passed, %d failed".formatted(passed, results.size() - passed));
  }

  private List<Path> files() throws IOException {
    var files = new ArrayList<Path>();
    for (Path path : paths) {
      files.addAll(
          Files.isDirectory(path) ? Folders.testsUnder(path, terminal::note) : List.of(path));
    }
    return files;
  }

  private static Path directoryOf(Path file) {
    return requireNonNullElse(file.getParent(), Path.of("."));
  }
}
