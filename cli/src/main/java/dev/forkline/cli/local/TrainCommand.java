package dev.forkline.cli.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.forkline.bench.cluster.LocalCluster;
import dev.forkline.cli.node.AotCache;
import dev.forkline.cli.node.NodeJvm;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.transport.NodeRole;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;

/** Makes the {@link AotCache}s, by putting a scratch cluster under load. */
@Command(
    name = "train",
    description = {
      "Make the caches with which this install's nodes start and warm up sooner.",
      "It runs a scratch cluster for a minute or two. bin/release and the image do it for you."
    })
public final class TrainCommand implements Callable<Integer> {
  private static final String LOAD =
      "bench incident --modes speculative --rate 15 --time-scale 0.25 --warmup 1 --measure 120 --tool-processes 1";
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** The other coordinators are there so that this one follows too. */
  private static final List<String> TRAINED = List.of("c0", "w0");

  @Override
  public Integer call() throws IOException, InterruptedException {
    // The nodes are detached, so a signal must wait until this thread has ended them.
    var over = new CountDownLatch(1);
    Thread trainer = Thread.currentThread();
    Runnable stop =
        () -> {
          trainer.interrupt();
          Uninterruptibles.awaitUninterruptibly(over);
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "cleanup"));
    try {
      train();
    } finally {
      over.countDown();
    }
    return Exit.OK;
  }

  private static void train() throws IOException, InterruptedException {
    AotCache cache = NodeJvm.cache();
    delete(cache.directory());
    Files.createDirectories(cache.directory());
    Path scratch = Files.createTempDirectory("forkline-training-");
    Path drafts = Files.createTempDirectory(cache.directory(), "drafts");
    try {
      run(scratch, drafts);
      for (NodeRole role : NodeRole.values()) {
        Path draft = drafts.resolve(role.name());
        Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("r--r--r--"));
        Files.move(draft, cache.file(role), ATOMIC_MOVE);
      }
    } finally {
      delete(scratch);
      delete(drafts);
    }
  }

  private static void run(Path scratch, Path drafts) throws IOException, InterruptedException {
    var shape = new LocalClusterOptions();
    shape.workers = 1;
    shape.shards = 3;
    shape.port = LocalCluster.freePorts(9);
    try (var files = new ClusterDirectory(scratch)) {
      files.found(shape, null);
      try {
        new Startup(files.root, files.nodes(), node -> flags(node, drafts)).run(PATIENCE);
        load(files.root);
        if (Processes.stop(Processes.running(files.configs()), PATIENCE).killed() > 0) {
          throw new IOException("A scratch node did not stop in time, so no cache was made.");
        }
      } finally {
        Thread.interrupted(); // File operations leave it set, and the stop has to wait.
        Processes.stop(Processes.running(files.configs()), Duration.ZERO);
      }
    }
  }

  private static List<String> flags(LocalNode node, Path drafts) {
    var flags = new ArrayList<>(List.of("-Xmx1g", "-XX:ActiveProcessorCount=2"));
    flags.addAll(
        TRAINED.contains(node.id())
            ? AotCache.flagsToWrite(drafts.resolve(node.config().role().name()))
            : List.of("-XX:TieredStopAtLevel=1"));
    return flags;
  }

  private static void load(Path cluster) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(System.getProperty("forkline.launcher")));
    command.addAll(List.of(LOAD.split(" ")));
    command.addAll(List.of("--dir", cluster.toString()));
    var builder = new ProcessBuilder(command).redirectOutput(Redirect.DISCARD);
    Process load = builder.redirectError(Redirect.INHERIT).start();
    try {
      if (load.waitFor() != 0) {
        throw new IOException("The scratch cluster did not carry its load, so no cache was made.");
      }
    } finally {
      load.destroy();
    }
  }

  private static void delete(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
