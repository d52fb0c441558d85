package dev.forkline.faults;

import dev.forkline.faults.check.Checker;
import dev.forkline.faults.clients.Admin;
import dev.forkline.faults.clients.Api;
import dev.forkline.faults.clients.BulkLoad;
import dev.forkline.faults.clients.Callbacks;
import dev.forkline.faults.clients.Client;
import dev.forkline.faults.clients.Inquiries;
import dev.forkline.faults.clients.Inspector;
import dev.forkline.faults.clients.Load;
import dev.forkline.faults.clients.NeighbourLoad;
import dev.forkline.faults.clients.Pledges;
import dev.forkline.faults.clients.SiteLoad;
import dev.forkline.faults.cluster.FaultKind;
import dev.forkline.faults.cluster.LocalCluster;
import dev.forkline.faults.cluster.Nemesis;
import dev.forkline.faults.cluster.PoolWatch;
import dev.forkline.faults.cluster.RegionWatch;
import dev.forkline.faults.cluster.RollingUpgrade;
import dev.forkline.faults.cluster.Setup;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Retention;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.tools.Canary;
import dev.forkline.faults.tools.ToolServer;
import dev.forkline.faults.tools.World;
import dev.forkline.faults.workload.Draws;
import dev.forkline.faults.workload.SiteWrite;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run: load and faults, then calm, then a last look at everything. */
final class FaultRun {
  private static final int RESTORED_SAMPLE = 10_000;
  private static final int RESTORED_PORT_OFFSET = 20;
  private static final String POOL = "site";

  /** What a run does, wherever its cluster comes from. */
  record Plan(
      Path directory, long seed, double rate, Duration duration, String toolHost, int toolPort) {}

  private final Plan plan;
  private final Recorder recorder;
  private final Consumer<String> log;

  // Ids and keys stay taken, so each run on one cluster needs a namespace of its own.
  private final String namespace = "faults-" + Clock.started().toEpochMilli();
  private final RestoreDrill drill;
  private final CompletableFuture<Boolean> upgraded = new CompletableFuture<>();
  private int toolPort;
  private @Nullable String poolToken;
  private @Nullable SiteLoad site;

  FaultRun(Plan plan, Recorder recorder, Consumer<String> log) {
    this.plan = plan;
    this.recorder = recorder;
    this.log = log;
    drill = new RestoreDrill(namespace, recorder);
  }

  /** If {@code founder} is another launcher, the cluster is upgraded from it under the load. */
  void onOwnCluster(
      String founder, String launcher, Setup setup, int workers, int port, Set<FaultKind> kinds)
      throws IOException {
    Path backup = plan.directory().resolve("backup.zip");
    var live = new LiveBackup(plan.directory(), namespace, recorder);
    var liveTaken = new CompletableFuture<Boolean>();
    Load load;
    try (var cluster = new LocalCluster(founder, plan.directory().resolve("cluster"), setup)) {
      cluster.found(workers, port);
      if (!setup.history().isZero()) {
        recorder.add(new Retention(Clock.micros(setup.history())));
      }
      try (var api = cluster.connect();
          var _ = new PoolWatch(cluster, api, recorder)) {
        if (setup.pool()) {
          String home = "/v1/namespaces/" + namespace;
          api.insist("PUT", home, Json.object());
          poolToken =
              api.insist("PUT", home + "/pools/" + POOL, Json.object()).path("token").asText();
          cluster.addPool(poolToken, workers, SiteWrite.install(cluster.configs()));
          site = new SiteLoad(api, namespace, cluster.configs(), recorder);
          site.define(POOL);
        }
        if (setup.hasRegions() && founder.equals(launcher)) {
          new RegionWatch(cluster, api, recorder).awaitSpread();
        }
        var nemesis = new Nemesis(cluster, api, recorder, log);
        load =
            drive(
                api,
                () -> {
                  // Not in the common pool: on two cores it has one thread, which every HTTP answer
                  // needs.
                  var halfway =
                      CompletableFuture.delayedExecutor(
                          plan.duration().toMillis() / 2,
                          TimeUnit.MILLISECONDS,
                          Thread.ofPlatform().daemon()::start);
                  int newest = (int) (plan.rate() * plan.duration().toSeconds() / 2);
                  liveTaken.completeAsync(() -> live.take(cluster, api, newest), halfway);
                  if (founder.equals(launcher)) {
                    upgraded.complete(true);
                    nemesis.run(kinds, plan.seed(), plan.duration());
                  } else {
                    new RollingUpgrade(cluster, api, recorder, log)
                        .run(
                            launcher,
                            kinds,
                            plan.seed(),
                            plan.duration(),
                            () -> upgraded.complete(true));
                  }
                  liveTaken.join();
                });
        new Inspector(api, recorder).scanLogs(cluster.logs());
      }
      if (!attempt(() -> cluster.backUp(backup))) {
        return;
      }
    } finally {
      if (site != null) {
        site.check();
      }
    }
    log.accept("Restoring a backup into a second cluster.");
    try (var restored =
        new LocalCluster(launcher, plan.directory().resolve("restored"), Setup.PLAIN)) {
      if (attempt(() -> restored.found(1, port + RESTORED_PORT_OFFSET, "--restore=" + backup))) {
        try (var api = restored.connect()) {
          load.readAgain(new Client(api, namespace, recorder), Ask.RESTORED, RESTORED_SAMPLE);
        }
      }
    }
    if (liveTaken.join()) {
      restoreLive(live, launcher, port + RESTORED_PORT_OFFSET);
    }
  }

  /** Its open workflows go on, so the tools return, with a record of their own. */
  private void restoreLive(LiveBackup live, String launcher, int port) throws IOException {
    log.accept("Restoring the backup that was taken under load.");
    Path home = plan.directory().resolve("restored-live");
    try (var aside = new Recorder(home.resolve("record"));
        var _ =
            new ToolServer(
                plan.toolHost(),
                toolPort,
                new Draws(plan.seed()),
                new World(),
                aside,
                drill::onRestoredWrite);
        var restored = new LocalCluster(launcher, home.resolve("cluster"), Setup.PLAIN)) {
      if (attempt(() -> restored.found(1, port, "--restore=" + live.file()))) {
        if (poolToken != null) {
          restored.addPool(poolToken, 1, Json.object());
        }
        try (var api = restored.connect()) {
          attempt(() -> live.checkShown(api));
          attempt(() -> drill.run(api));
        }
      }
    }
  }

  void onOtherCluster(Api api) {
    // Anything may be done to it at any time, which excuses every doubt.
    recorder.add(new Fault(Checker.OUTSIDE, "any", 0, Long.MAX_VALUE, true, true));
    drive(api, () -> {});
  }

  private Load drive(Api api, Runnable faults) {
    var draws = new Draws(plan.seed());
    var world = new World();
    var client = new Client(api, namespace, recorder);
    var load = new Load(client, draws, world);
    var inspector = new Inspector(api, recorder);
    var neighbour = new NeighbourLoad(api, namespace, draws, recorder);
    var bulk = new BulkLoad(api, namespace, recorder);
    var pledges = new Pledges(api, namespace, recorder);
    try (var tools =
            new ToolServer(
                plan.toolHost(),
                plan.toolPort(),
                draws,
                world,
                recorder,
                write -> {
                  load.onWrite(write.workflow());
                  drill.onOldWrite(write);
                });
        var background = Executors.newScheduledThreadPool(4)) {
      toolPort = URI.create(tools.url()).getPort();
      var callbacks = new Callbacks(api, namespace, tools.callbacks(), recorder);
      var inquiries = new Inquiries(api, namespace, tools.inquiries(), recorder);
      var canary = new Canary(tools.url(), recorder);
      background.scheduleWithFixedDelay(canary::sing, 0, 100, TimeUnit.MILLISECONDS);
      client.define(tools.url());
      var admin = new Admin(api, namespace, poolToken == null ? null : POOL, recorder);
      admin.moveToolsToPool(tools.url());
      neighbour.define(tools.url());
      bulk.define(tools.url());
      log.accept(
          "Load starts, in namespace %s. Times count from %s."
              .formatted(namespace, Clock.started()));
      background.scheduleWithFixedDelay(inspector::scanMetrics, 5, 5, TimeUnit.SECONDS);
      background.scheduleWithFixedDelay(
          () -> log.accept(load.progress()), 30, 30, TimeUnit.SECONDS);
      var injecting = CompletableFuture.runAsync(faults, background);
      var _ = injecting.whenComplete((_, _) -> upgraded.complete(false));
      try (var beside = Executors.newVirtualThreadPerTaskExecutor()) {
        admin.start(tools.url(), plan.duration(), beside);
        if (site != null) {
          site.start(plan.duration(), upgraded, beside);
        }
        neighbour.start(plan.rate(), plan.duration(), beside);
        beside.execute(() -> recorder.expectAnswers(() -> pledges.make(plan.duration())));
        beside.execute(() -> recorder.expectAnswers(() -> bulk.run(plan.duration())));
        beside.execute(
            () -> recorder.expectAnswers(() -> callbacks.run(tools.url(), plan.duration())));
        beside.execute(
            () -> recorder.expectAnswers(() -> inquiries.run(tools.url(), plan.duration())));
        load.run(plan.rate(), plan.duration(), canary);
      }
      injecting.join();
      admin.releaseAll();
      log.accept("Load and faults are over: " + load.progress());
      load.drain();
      log.accept("Reading every workflow again.");
      load.readAgain(new Client(api, namespace, recorder), Ask.AUDIT, Integer.MAX_VALUE);
      recorder.expectAnswers(pledges::claim);
      inspector.expectIdle();
      callbacks.checkNotices();
    }
    return load;
  }

  /** A backup or restore that fails is a finding, and the rest of the record is still checked. */
  private boolean attempt(Runnable command) {
    try {
      command.run();
      return true;
    } catch (IllegalStateException e) {
      recorder.probe(Rule.RESTORE_KEEPS_ALL, false, String.valueOf(e.getMessage()));
      return false;
    }
  }
}
