package dev.forkline.worker.command;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.transport.config.CommandConfig;
import dev.forkline.worker.call.CommandOrder;
import dev.forkline.worker.call.Verdicts;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a worker's commands, each at most as many times at once as its owner says. */
public final class Commands implements AutoCloseable {
  private static final int SHOWN_ERROR_CHARS = 380;
  private static final long EXIT_MILLIS = 1_000;
  private static final Logger LOG = LoggerFactory.getLogger(Commands.class);

  private final LongSupplier clock;
  private final Set<KeptPipes> kept = ConcurrentHashMap.newKeySet();
  private final Map<String, Runner> runners = new HashMap<>();

  /** No program inherits a variable of Forkline's, or one that holds the {@code token}. */
  public Commands(
      Map<String, CommandConfig> commands,
      Map<String, String> environment,
      String token,
      LongSupplier clock) {
    this.clock = clock;
    var inherited = new HashMap<>(environment);
    inherited
        .entrySet()
        .removeIf(it -> it.getKey().startsWith("FORKLINE_") || it.getValue().contains(token));
    commands.forEach((name, command) -> runners.put(name, new Runner(name, command, inherited)));
    if (!commands.isEmpty()) {
      ProcessSession.PIPES.execute(Linux::load);
    }
  }

  /** {@code sendBy} is asked once the call has its place, and may keep it waiting there. */
  public void run(CommandOrder order, LongSupplier sendBy) {
    requireNonNull(runners.get(order.verdicts().tool().command())).submit(order, sendBy);
  }

  /** Leaves the programs that run to their keepers, as the worker's death would. */
  @Override
  public void close() {
    kept.forEach(KeptPipes::leaveToKeeper);
  }

  /** Nothing has run. All but a missing program is this worker's trouble, which may pass. */
  static Outcome unstarted(Verdicts verdicts, IOException cause) {
    String why =
        "the command cannot be started: " + verdicts.quote(String.valueOf(cause.getMessage()));
    return cause instanceof NoSuchFileException
        ? new Outcome.Rejected(why, false)
        : new Outcome.NotApplied(why, 0, false);
  }

  static String describeExit(Verdicts verdicts, ProcessSession session, int code) {
    String errors = session.lastErrors();
    String said =
        verdicts.quote(errors.substring(Math.max(0, errors.length() - SHOWN_ERROR_CHARS)));
    return "the command exited with " + code + (said.isEmpty() ? "" : ": " + said);
  }

  /**
   * A leader takes a write's outcome for the end of its sender. A daemon, or an older process of a
   * server, may still be making it, but cannot be killed, since other writes may depend on it. Null
   * if the outcome is reported later, once those have {@code stopped}.
   */
  static @Nullable Outcome onceStopped(
      Outcome.Unknown unknown, CompletableFuture<Boolean> stopped, CommandOrder order) {
    if (stopped.copy().completeOnTimeout(false, EXIT_MILLIS, TimeUnit.MILLISECONDS).join()) {
      return unknown;
    }
    LOG.warn(
        "Step {} of {} is in doubt, and a process that its command has left may still be making it: {}",
        order.call().step(),
        order.call().workflow().id(),
        unknown.reason());
    order.sending().outlivedProgram(unknown.reason());
    Consumer<Outcome> report = order.report(); // The order's arguments are not kept.
    var _ = stopped.thenRun(() -> report.accept(unknown));
    return null;
  }

  /** Waits until the worker has room for so much more of the call's reply. */
  static void takeRoom(CommandOrder order, int bytes) {
    var taken = new CompletableFuture<Boolean>();
    if (!order.room().take(bytes, () -> taken.complete(true))) {
      taken.join();
    }
  }

  private final class Runner {
    private final CommandConfig command;
    private final Map<String, String> environment;
    private final StdioServers servers;
    private final ThreadPoolExecutor threads;
    private final AtomicInteger open = new AtomicInteger();

    Runner(String name, CommandConfig command, Map<String, String> inherited) {
      this.command = command;
      environment = new HashMap<>(inherited);
      // The launcher sets this for Java, and it would outrank the command's own locale.
      if (command.environment().keySet().stream().anyMatch(it -> it.matches("LANG|LC_.*"))
          && environment.remove("LC_ALL", "C.UTF-8")) {
        environment.put("LANG", "C.UTF-8");
      }
      environment.putAll(command.environment());
      servers = new StdioServers(command, environment, kept);
      threads =
          new ThreadPoolExecutor(
              command.atOnce(),
              command.atOnce(),
              1,
              TimeUnit.MINUTES,
              new LinkedBlockingQueue<>(),
              new DefaultThreadFactory("command-" + name, true));
      threads.allowCoreThreadTimeOut(true);
    }

    /**
     * Only a confirmed read waits here. A write does so at its leader, where a hold or a cancel
     * stops it, and a guess leaves a quarter of the places free.
     */
    void submit(CommandOrder order, LongSupplier sendBy) {
      boolean write = order.verdicts().write();
      int wanted = open.incrementAndGet();
      if (write
          ? wanted > command.atOnce()
          : order.call().speculative() && wanted > command.atOnce() * 3 / 4) {
        open.decrementAndGet();
        order
            .report()
            .accept(
                new Outcome.NotApplied(
                    "the command has no free place under its at_once", 0, write));
      } else {
        order.room().beginWait();
        threads.execute(
            () ->
                Optional.ofNullable(make(order.sendingBy(sendBy.getAsLong())))
                    .ifPresent(order.report()));
      }
    }

    private @Nullable Outcome make(CommandOrder order) {
      Linux.load();
      order.room().endWait();
      var time = new CommandTime(order, clock, () -> open.get() > command.atOnce());
      try {
        if (!time.mayBegin()) {
          return new Outcome.NotSent();
        }
        return command.mcpTools() != null
            ? servers.call(order, time)
            : new ProgramCall(command, order, time).make(environment, kept);
      } catch (InterruptedException | RuntimeException | StackOverflowError bug) {
        return Verdicts.unreadable(bug);
      } finally {
        open.decrementAndGet();
      }
    }
  }
}
