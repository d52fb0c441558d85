package dev.forkline.faults;

import dev.forkline.faults.check.Checker;
import dev.forkline.faults.check.Report;
import dev.forkline.faults.check.Verdict;
import dev.forkline.faults.clients.Api;
import dev.forkline.faults.cluster.Confinement;
import dev.forkline.faults.cluster.FaultKind;
import dev.forkline.faults.cluster.Setup;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code forkline faults}. */
@Command(
    name = "faults",
    sortOptions = false,
    description = {
      "Run a cluster under load and faults, and check every promise.",
      "It exits 1 on a violation, or if a run of 5 minutes or more left a rule unexercised. Linux only."
    })
public final class FaultsCommand implements Callable<Integer> {
  private static final Duration LONG_RUN = Duration.ofMinutes(5);

  @Spec CommandSpec spec;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "A new directory for the record, the report and the cluster. Default: a temporary one.")
  @Nullable Path directory;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long load and faults last. Default: 300.")
  int seconds = 300;

  @Option(names = "--rate", paramLabel = "N", description = "Workflows a second. Default: 110.")
  double rate = 110;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Picks the workflows, the tools' replies and the faults. Default: 1.")
  long seed = 1;

  @Option(names = "--workers", paramLabel = "M", description = "Default: 6.")
  int workers = 6;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first of 30 ports for the cluster. Default: 7600.")
  int port = 7600;

  @Option(
      names = "--partitions",
      description =
          "Also cut the network, in a network namespace of the run's own. Needs root and nft.")
  boolean partitions;

  @Option(
      names = "--clocks",
      description = "Also give nodes a wrong time of day. Needs libfaketime.")
  boolean clocks;

  @Option(
      names = "--disks",
      description =
          "Also fill and stall disks, and cut their power. Needs root, loop devices and xfs_io.")
  boolean disks;

  @Option(
      names = "--regions",
      description =
          "Span two big regions and a witness, and also lose them and cut them off. It implies --partitions, and 7 or 9 coordinators with 5 replicas.")
  boolean regions;

  @Option(names = "--replicas", paramLabel = "N", description = "3 or 5. Default: 3.")
  int replicas = 3;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description =
          "Up to 9. From 6 on, each has only some of the workers. Default: as --replicas.")
  int coordinators;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "At the founding. Fewer leave room for more growths.")
  int shards;

  @Option(
      names = "--growing",
      description = "Strike replicas in the middle of growths, until there are over 24 shards.")
  boolean growing;

  @Option(names = "--tls", description = "Give every node a certificate. No shards are moved then.")
  boolean tls;

  @Option(
      names = "--pool",
      description = "Have a pool's workers call the main namespace's tools, and run commands.")
  boolean pool;

  @Option(
      names = "--history",
      paramLabel = "N",
      description = "Have ended workflows expire after N seconds, at least 60.")
  int history;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "FAULT",
      description = "Only these of: ${COMPLETION-CANDIDATES}.")
  List<FaultKind> only = new ArrayList<>();

  @Option(
      names = "--upgrade-from",
      paramLabel = "LAUNCHER",
      description =
          "Found the cluster with the last release's bin/forkline, and upgrade it under load.")
  @Nullable Path older;

  @Option(
      names = "--api",
      split = ",",
      paramLabel = "URL",
      description = "Use this idle cluster instead, and leave the faults to you.")
  List<String> apis = new ArrayList<>();

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      defaultValue = "${env:FORKLINE_TOKEN}",
      description = "With --api: the cluster token. Or set FORKLINE_TOKEN.")
  @Nullable String token;

  @Option(names = "--ca", paramLabel = "FILE", description = "With --api: the cluster's ca.pem.")
  @Nullable Path ca;

  @Option(
      names = "--tool-host",
      paramLabel = "HOST",
      description = "Where the tools listen, and workers reach them. Default: 127.0.0.1.")
  String toolHost = "127.0.0.1";

  @Option(names = "--tool-port", paramLabel = "P", description = "Default: any free port.")
  int toolPort;

  @Option(names = "--check", description = "Run nothing, and check the record in --dir again.")
  boolean checkOnly;

  @Option(names = "--confined", hidden = true)
  boolean confined;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Override
  public Integer call() throws IOException {
    validate();
    if ((partitions || regions || disks) && !confined) {
      var again = new ArrayList<>(List.of(launcher(), "faults", "--confined"));
      var words = spec.commandLine().getParseResult().expandedArgs();
      again.addAll(words.subList(words.indexOf("faults") + 1, words.size()));
      return Confinement.run(again);
    }
    Path home =
        directory == null
            ? Files.createTempDirectory("forkline-faults")
            : directory.toAbsolutePath();
    Path record = home.resolve("record");
    require(
        Files.exists(record) == checkOnly,
        home + (checkOnly ? " holds no record." : " holds a run already. Name a new directory."));
    if (!checkOnly) {
      run(home, record);
    }
    Verdict verdict = Checker.check(record);
    var report =
        new Report(verdict, !checkOnly && seconds >= LONG_RUN.toSeconds() && only.isEmpty(), pool);
    Files.writeString(home.resolve("report.txt"), report.text());
    spec.commandLine()
        .getOut()
        .printf("%n%sThe record and this report are in %s%n", report.text(), home)
        .flush();
    return report.passed() ? 0 : 1;
  }

  private void validate() throws IOException {
    require(
        seconds > 0 && rate > 0 && workers > 1,
        "--seconds and --rate must be above 0, and --workers above 1.");
    require(apis.isEmpty() || token != null, "--api needs --token.");
    require(
        apis.isEmpty() || (setup().equals(Setup.PLAIN) && only.isEmpty() && older == null),
        "With --api, the cluster is yours to build, and the faults to inject.");
    require(
        only.stream().allMatch(this::isPossible),
        "That fault needs --partitions, --clocks, --disks or --regions. Shards move only without --tls and --regions.");
    require(!confined || Confinement.holds(), "Leave out --confined.");
    require(history == 0 || history >= 60, "--history must leave clients 60 s to see an end.");
    require(replicas == 3 || replicas == 5, "--replicas must be 3 or 5.");
    require(!regions || coordinators != 8, "--regions needs 7 or 9 coordinators.");
    require(coordinators <= 9, "--coordinators must be 9 at most.");
  }

  private void run(Path home, Path record) throws IOException {
    try (var recorder = new Recorder(record)) {
      var plan =
          new FaultRun.Plan(home, seed, rate, Duration.ofSeconds(seconds), toolHost, toolPort);
      var run = new FaultRun(plan, recorder, this::log);
      if (apis.isEmpty()) {
        String founder = older == null ? launcher() : older.toAbsolutePath().toString();
        run.onOwnCluster(founder, launcher(), setup(), workers, port, kinds());
      } else {
        try (var api = new Api(() -> apis, Objects.requireNonNull(token), ca)) {
          run.onOtherCluster(api);
        }
      }
    }
  }

  private Set<FaultKind> kinds() {
    return only.isEmpty()
        ? Stream.of(FaultKind.values()).filter(this::isPossible).collect(Collectors.toSet())
        : Set.copyOf(only);
  }

  private boolean isPossible(FaultKind kind) {
    // Only `up` adds a coordinator, and it knows neither TLS nor regions.
    return kind.isPossibleWith(setup().needs())
        && !((tls || regions) && kind == FaultKind.MOVE_SHARDS);
  }

  private Setup setup() {
    var needs = EnumSet.noneOf(FaultKind.Need.class);
    if (regions) {
      needs.add(FaultKind.Need.REGIONS);
    }
    if (partitions || regions) {
      needs.add(FaultKind.Need.PARTITIONS);
    }
    if (clocks) {
      needs.add(FaultKind.Need.CLOCKS);
    }
    if (disks) {
      needs.add(FaultKind.Need.DISKS);
    }
    return new Setup(
        shards,
        Math.max(coordinators, regions ? 7 : replicas),
        // An older release knows no regions, so that cluster gets them and its replicas later.
        regions ? (older == null ? 5 : 3) : replicas,
        tls,
        pool,
        growing,
        Duration.ofSeconds(history),
        needs);
  }

  private static String launcher() {
    return Objects.requireNonNull(
        System.getProperty("forkline.launcher"), "Start this with bin/forkline.");
  }

  private void log(String line) {
    spec.commandLine().getOut().printf("%7.1f s  %s%n", Clock.now() / 1e6, line).flush();
  }

  private void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), otherwise);
    }
  }
}
