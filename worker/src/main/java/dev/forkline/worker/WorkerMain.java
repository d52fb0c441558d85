package dev.forkline.worker;

import dev.forkline.transport.Incarnations;
import dev.forkline.transport.config.LogFile;
import dev.forkline.transport.config.NodeConfig;
import dev.forkline.transport.stall.StallWatchdog;
import dev.forkline.worker.http.LocalPorts;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker process. SIGTERM drains it. */
public final class WorkerMain {
  /**
   * They keep a quiet worker small, and leave a busy one its optimising compiler and room to grow.
   */
  public static final List<String> JVM_FLAGS =
      List.of(
          "-Xms8m",
          "-XX:MaxRAMPercentage=50", // Of its container, if it is in one.
          "-XX:ErgoHeapSizeLimit=4g",
          "-XX:+UseSerialGC",
          "-XX:SurvivorRatio=4", // Room for the open calls, so that they are not promoted.
          "-XX:+UseCompactObjectHeaders",
          "-XX:FreqInlineSize=100", // Less inlining, since every worker compiles for itself.
          "-XX:InlineSmallCode=1000",
          "-XX:ActiveProcessorCount=1",
          "-Dforkline.cores=" + Runtime.getRuntime().availableProcessors(),
          "-XX:-UsePerfData",
          "-XX:TrimNativeHeapInterval=10000",
          "-XX:+ExitOnOutOfMemoryError",
          LocalPorts.JVM_FLAG,
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dio.netty.leakDetection.level=disabled");

  /** Variables for the process, to go with {@link #JVM_FLAGS}. */
  public static final Map<String, String> ENVIRONMENT = Map.of("MALLOC_ARENA_MAX", "1");

  private static final Logger LOG = LoggerFactory.getLogger(WorkerMain.class);

  private WorkerMain() {}

  public static void main(String[] args) {
    if (args.length != 1) {
      System.err.println("usage: WorkerMain CONFIG");
      System.exit(2);
    }
    LogFile.keepBounded();
    try {
      run(NodeConfig.read(Path.of(args[0])));
    } catch (IllegalArgumentException | UncheckedIOException e) {
      System.err.println(e.getMessage());
      System.exit(1);
    }
  }

  /** Runs the config's workers, and ends the process when they have drained. It never returns. */
  public static void run(NodeConfig config) {
    if (!(config.duties() instanceof NodeConfig.Worker duties)) {
      throw new IllegalArgumentException(config.id() + " is not a worker");
    }
    // The HTTP client keeps names for a few seconds itself, and the JVM would add half a minute.
    Security.setProperty("networkaddress.cache.ttl", "0");
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
    if (duties.locks() != null) {
      meetAt(duties.locks());
    }
    rehearse();
    Thread.ofPlatform().name("heap").daemon().start(new HeapKeeper());
    Secrets secrets =
        duties.pool() == null
            ? new Secrets(duties.secrets(), System.getenv())
            : Secrets.ofPool(duties.secrets());
    int count = duties.count();
    List<Worker> workers =
        IntStream.range(0, count)
            .mapToObj(i -> count == 1 ? config.id() : config.id() + "." + i)
            .map(name -> Worker.start(name, config, secrets))
            .toList();
    StallWatchdog.start();
    if (duties.health() != null) {
      new HealthCheck(workers).serve(duties.health());
    }
    var ends = workers.stream().map(WorkerMain::supervise).toList();
    Thread main = Thread.currentThread();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> drain(workers, main), "drain"));
    boolean clean = ends.stream().map(CompletableFuture::join).reduce(true, Boolean::logicalAnd);
    if (!clean) {
      LOG.warn("Some shard had no leader to settle its writes with, so they may be in doubt");
    }
    // Left to itself, the JVM would report the signal as a failure.
    Runtime.getRuntime().halt(clean ? 0 : 1);
  }

  private static void meetAt(Path locks) {
    try {
      Incarnations.meetAt(locks);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot lock a file in " + locks + ": " + e, e);
    }
  }

  private static void rehearse() {
    try {
      if (!WorkerWarmUp.run()) {
        LOG.info("The rehearsal did not finish, so the first call may be slow");
      }
    } catch (IOException e) {
      LOG.info("No rehearsal, so the first call will be slow: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static CompletableFuture<Boolean> supervise(Worker worker) {
    return worker
        .finished()
        .exceptionally(
            bug -> {
              LOG.error("{} has met a bug, and stops", worker.id().name(), bug);
              Runtime.getRuntime().halt(70);
              return false;
            });
  }

  private static void drain(List<Worker> workers, Thread main) {
    workers.forEach(Worker::drain);
    try {
      main.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
