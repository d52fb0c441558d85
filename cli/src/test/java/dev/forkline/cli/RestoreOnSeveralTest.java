package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.cli.terminal.Exit;
import dev.forkline.coordinator.backup.Manifest;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Founders on two machines restore one backup, each by its own command. */
class RestoreOnSeveralTest {
  private static final int SHARDS = 4;

  private final Path directory;
  private final Path backup;
  private final Path second;
  private final String plan;

  RestoreOnSeveralTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    backup = backup();
    Path first = config("c0", 7401, "replicas: 1");
    second = config("c1", 7411, "replicas: 1");
    Files.writeString(directory.resolve("c0.token"), "new");
    String printed = forkline("restore", backup, first, "--with", second).exits(0).out();
    plan = printed.split("--plan ", 2)[1].lines().findFirst().orElseThrow();
    Files.writeString(directory.resolve("c1.token"), "new"); // The first machine had none.
  }

  @Test
  void theyFoundOneClusterAndEachUnpacksOnlyItsOwnShards() throws IOException {
    forkline("restore", backup, second, "--plan", plan).exits(0);

    assertThat(directory.resolve("c1/founding"))
        .hasSameBinaryContentAs(directory.resolve("c0/founding"));
    assertThat(shardsOn("c0")).hasSize(SHARDS / 2);
    assertThat(shardsOn("c1")).hasSize(SHARDS / 2).doesNotContainAnyElementsOf(shardsOn("c0"));
  }

  @Test
  void oneThatDiffersFromThePlanIsRefused() throws IOException {
    assertThat(refusal(config("c1", 7421, "replicas: 1"), plan)).contains("these addresses");
    assertThat(refusal(config("c1", 7411, "replicas: 3"), plan)).contains("replicas: 1");
    config("c1", 7411, "replicas: 1");
    assertThat(refusal(second, plan.substring(0, 40))).contains("not a plan");
    Files.writeString(backup, "another");
    assertThat(refusal(second, plan)).contains("not the plan's backup");

    assertThat(directory.resolve("c1")).doesNotExist();
  }

  private String refusal(Path config, String given) {
    return forkline("restore", backup, config, "--plan", given).exits(Exit.REFUSED).err();
  }

  private List<String> shardsOn(String id) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve(id))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith("of-shard-"))
          .toList();
    }
  }

  private Path config(String id, int port, String more) throws IOException {
    return Files.writeString(
        directory.resolve(id + ".yaml"),
        "{id: %s, role: coordinator, data: %s, token_file: %s.token, listen: %d, %s}"
            .formatted(id, id, id, port, more));
  }

  private Path backup() throws IOException {
    var old = Topology.found("old", SHARDS, 1, List.of(new Contact("c0", "a", "a:1", "a:2")));
    Path file = directory.resolve("backup.zip");
    try (var zip = new ZipOutputStream(Files.newOutputStream(file))) {
      zip.putNextEntry(new ZipEntry("manifest"));
      zip.write(
          Codec.encode(
              new Manifest(0, SHARDS, "", Metadata.founding(old, CatalogState.initial()))));
      for (int shard = 0; shard < SHARDS; shard++) {
        zip.putNextEntry(new ZipEntry("shard-%d/of-shard-%d".formatted(shard, shard)));
      }
    }
    return file;
  }
}
