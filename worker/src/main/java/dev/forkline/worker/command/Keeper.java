package dev.forkline.worker.command;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's side of the process that outlives it, {@link KeeperMain}. No byte passes through that
 * one, so its own death harms no call, and another takes its place.
 */
final class Keeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
  private static final long ANSWER_SECONDS = 20;
  private static final List<String> JVM_FLAGS =
      List.of(
          "-Xms2m",
          "-Xmx256m",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:ActiveProcessorCount=1",
          "-XX:-UsePerfData",
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable",
          "--enable-native-access=ALL-UNNAMED");

  private record Running(Process process, ObjectOutputStream to, BlockingQueue<Boolean> answers) {}

  private final Map<PipeEnd.Address, Will> wills = new HashMap<>();
  private @Nullable Running running;
  private boolean closed;

  /** Starts it before any call has to wait for that. */
  void warm() {
    ProcessSession.PIPES.execute(this::awaitStart);
  }

  /** If it cannot be started, the call will say so. */
  void awaitStart() {
    replace(null);
  }

  /** Returns once the keeper holds this program's pipes. */
  synchronized void entrust(Will will) throws IOException {
    tell(will);
    wills.put(will.output(), will);
  }

  /** Its program runs already, so it goes on even if no keeper can be had. */
  synchronized void amend(Will will) {
    if (will.wish() instanceof Will.Forget) {
      wills.remove(will.output());
    } else {
      wills.put(will.output(), will);
    }
    try {
      tell(will);
    } catch (IOException e) {
      warn(e);
    }
  }

  /** The keeper takes this for the worker's death. */
  @Override
  public synchronized void close() {
    closed = true;
    try {
      if (running != null) {
        running.to.close();
      }
    } catch (IOException gone) {
      // It has ended already.
    }
    running = null;
  }

  private void tell(Will will) throws IOException {
    if (running != null) {
      try {
        tell(running, will);
        return;
      } catch (IOException e) {
        warn(e);
      }
    }
    tell(start(), will);
  }

  private void tell(Running keeper, @Nullable Will will) throws IOException {
    boolean heard = false;
    try {
      keeper.to.reset();
      keeper.to.writeObject(will);
      keeper.to.flush();
      heard = Boolean.TRUE.equals(keeper.answers.poll(ANSWER_SECONDS, SECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      if (!heard) {
        running = null;
        keeper.process.destroyForcibly();
      }
    }
    if (!heard) {
      throw new IOException("the keeper of its worker's commands does not answer");
    }
  }

  private Running start() throws IOException {
    if (closed) {
      throw new IOException("its worker has stopped");
    }
    var words = new ArrayList<>(List.of("setsid", System.getProperty("java.home") + "/bin/java"));
    words.addAll(JVM_FLAGS);
    words.addAll(List.of("-cp", System.getProperty("java.class.path"), KeeperMain.class.getName()));
    var builder = new ProcessBuilder(words).redirectError(ProcessBuilder.Redirect.INHERIT);
    // They are meant for the worker, and may name an agent's port.
    builder.environment().keySet().removeIf(name -> name.matches(".*JAVA.*_OPTIONS"));
    Process process = builder.start();
    var keeper =
        new Running(
            process,
            new ObjectOutputStream(process.getOutputStream()),
            new LinkedBlockingQueue<>());
    running = keeper;
    ProcessSession.PIPES.execute(() -> listenTo(keeper));
    Linux.load();
    tell(keeper, null); // One that cannot start is not replaced until a call needs it.
    for (Will will : wills.values()) {
      tell(keeper, will);
    }
    return keeper;
  }

  private void listenTo(Running keeper) {
    try (InputStream answers = keeper.process.getInputStream()) {
      for (int next = answers.read(); next >= 0; next = answers.read()) {
        if (next == KeeperMain.HEARD) {
          keeper.answers.add(true);
        }
      }
    } catch (IOException gone) {
      // It is replaced all the same.
    }
    keeper.answers.add(false);
    replace(keeper);
  }

  private synchronized void replace(@Nullable Running gone) {
    try {
      if (Objects.equals(running, gone)) {
        running = null;
        start();
      }
    } catch (IOException e) {
      warn(e);
    }
  }

  private void warn(IOException cause) {
    if (!closed) {
      LOG.warn("Commands have no keeper: {}", cause.getMessage());
    }
  }
}
