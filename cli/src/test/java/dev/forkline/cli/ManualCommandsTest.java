package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;

import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The manual's commands for applying the examples work as they are written. */
@Tag("long")
@Timeout(300)
class ManualCommandsTest {
  private static final Pattern APPLY = Pattern.compile("forkline (apply examples[^#`\n]*)");

  @TempDir Path directory;

  static Set<String> commands() throws IOException {
    var commands = new TreeSet<String>();
    try (Stream<Path> docs = Files.walk(Path.of("../docs"))) {
      Stream<Path> pages = docs.filter(file -> file.toString().endsWith(".md"));
      for (Path page : Stream.concat(pages, Stream.of(Path.of("../README.md"))).toList()) {
        APPLY
            .matcher(Files.readString(page))
            .results()
            .forEach(it -> commands.add(it.group(1).strip()));
      }
    }
    return commands;
  }

  /** The cluster has no worker, so nothing calls the servers that the examples name. */
  @ParameterizedTest
  @MethodSource("commands")
  void onANewCluster(String command) {
    try {
      run("up --coordinators 1 --workers 0 --shards 1 --timeout 120s --port " + FreePorts.inARow(3))
          .exits(0);

      run(command.replace(" examples", " ../examples")).exits(0);
    } finally {
      run("down");
    }
  }

  private Shell.Result run(String command) {
    return forkline(
        Stream.concat(Pattern.compile(" +").splitAsStream(command), Stream.of("--dir", directory))
            .toArray());
  }
}
