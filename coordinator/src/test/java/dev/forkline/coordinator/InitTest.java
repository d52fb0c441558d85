package dev.forkline.coordinator;

import static dev.forkline.coordinator.InitResult.InitOutcome.EXISTS;
import static dev.forkline.coordinator.InitResult.InitOutcome.FOUNDED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.coordinator.InitResult.InitOutcome;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.core.state.Status;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Founding on coordinators that run. */
@Tag("long")
class InitTest {
  private static final List<String> FIRST = List.of("c0", "c1", "c2");

  @TempDir Path root;
  @AutoClose private TestCluster cluster;

  @BeforeEach
  void describe() throws IOException {
    cluster = new TestCluster(root, 3);
  }

  @Test
  void runsThatOverlapFoundOneClusterAndLaterOnesAreNoConsentToALoss() throws IOException {
    start("c0", "c1");
    assertThatThrownBy(() -> init("c0")).hasCauseInstanceOf(UnavailableException.class);
    assertThat(cluster.node("c0").whyNotReady()).contains("forkline init");
    start("c2");
    awaitLinks();

    List<CompletableFuture<InitResult>> runs =
        Stream.of(FIRST, FIRST, FIRST)
            .flatMap(List::stream)
            .map(id -> cluster.node(id).init())
            .toList();

    assertThat(runs.stream().map(run -> run.join().outcome()))
        .containsOnly(FOUNDED, EXISTS)
        .containsOnlyOnce(FOUNDED);
    cluster.startWorkers(1);
    cluster.awaitReady();
    cluster.defineRunbooks();
    cluster.ask(TestCluster.submission("first", "page"));
    cluster.ask(TestCluster.untilNot(Status.RUNNING, "first"));
    assertThat(cluster.tools.pages("first")).isOne();
    String founded = clusterOf("c0");

    String founder = FIRST.stream().filter(this::isFounder).findFirst().orElseThrow();
    List<String> others = FIRST.stream().filter(id -> !id.equals(founder)).toList();
    FIRST.forEach(cluster::stop);
    cluster.wipe(founder);
    cluster.wipe(others.getFirst());
    start(founder, others.getFirst());
    assertThatThrownBy(() -> init(founder)).hasCauseInstanceOf(UnavailableException.class);
    start(others.getLast());
    awaitLinks();
    assertThat(FIRST.stream().map(this::init)).containsOnly(EXISTS);
    TestCluster.await(
        "the metadata group to ask for consent",
        () ->
            cluster.nodes().stream()
                    .anyMatch(node -> String.valueOf(node.whyNotReady()).contains("--accept-loss"))
                ? null
                : cluster.node(founder).whyNotReady());
    assertThat(FIRST.stream().filter(this::isFounder)).isEmpty();
    assertThat(clusterOf(others.getLast())).isEqualTo(founded);
  }

  @Test
  void aMemberThatNoListNamesCounts() throws IOException {
    cluster.seed("c3", "c0");
    foundOffline("c3");
    start("c1", "c2", "c3", "c0");

    assertThat(init("c0")).isEqualTo(EXISTS);

    cluster.stop("c3");
    awaitLinks();
    assertThat(FIRST.stream().map(this::init)).containsOnly(EXISTS);
  }

  @Test
  void aFoundingThatWasCutShortIsUndoneAtTheNextStart() throws IOException {
    foundOffline("c0");
    Files.createFile(root.resolve("c0/founding-begun"));
    start("c0", "c1", "c2");
    awaitLinks();

    assertThat(init("c1")).isEqualTo(FOUNDED);

    // Its founder dies before any other has a replica, and goes on from its disk.
    FIRST.forEach(cluster::stop);
    start("c0", "c1", "c2");
    cluster.awaitReady();
    assertThat(FIRST.stream().map(this::clusterOf).distinct()).hasSize(1);
  }

  @Test
  void aNodeThatHasOnlyRunEmptyCanBeFoundedOnOffline() throws IOException {
    start("c0");
    cluster.stop("c0");

    foundOffline("c0");

    assertThatThrownBy(() -> foundOffline("c0")).hasMessageContaining("has been used");
  }

  private void foundOffline(String id) throws IOException {
    NodeConfig config =
        cluster.configs().stream().filter(it -> it.id().equals(id)).findFirst().orElseThrow();
    Coordinator.found(config, new Founding("offline", List.of(Contact.of(config)), 2, 3));
  }

  private void start(String... ids) throws IOException {
    for (String id : ids) {
      cluster.start(id);
    }
  }

  private void awaitLinks() {
    for (RunningCoordinator node : cluster.nodes()) {
      TestCluster.await(
          "links from " + node.id(),
          () ->
              node.parts.config.coordinators().stream()
                  .filter(
                      seed ->
                          !node.peers()
                              .live()
                              .contains(
                                  String.valueOf(node.parts.mesh.answeringAt(seed.toString()))))
                  .findFirst()
                  .orElse(null));
    }
  }

  private InitOutcome init(String id) {
    return cluster.node(id).init().join().outcome();
  }

  private boolean isFounder(String id) {
    return Files.exists(root.resolve(id).resolve("founding"));
  }

  private String clusterOf(String id) {
    return requireNonNull(cluster.node(id).parts.mesh.cluster());
  }
}
