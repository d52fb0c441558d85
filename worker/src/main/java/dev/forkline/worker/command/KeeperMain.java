package dev.forkline.worker.command;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.forkline.worker.mcp.McpJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Does for one program what its dead worker would have done. Its {@link PipeKeeper} starts this.
 */
final class KeeperMain {
  private static final long LOOK_MILLIS = 20;
  private static final int MOST_LOOKS = 100;
  private static final long READING_NANOS = 1_000_000_000;

  // As keeper.sh has opened them.
  private static final PipeEnd OUTPUT = new PipeEnd(3);
  private static final PipeEnd ERRORS = new PipeEnd(4);
  private static final PipeEnd INPUT = new PipeEnd(5);
  private static final ProcessFile PROGRAM = new ProcessFile(6);

  private KeeperMain() {}

  public static void main(String[] args)
      throws ClassNotFoundException, IOException, InterruptedException {
    CleanupPlan cleanup = CleanupPlan.in(args[0]);
    ProcessTree tree = cleanup.tree() != null ? cleanup.tree() : findByPipes();
    if (tree != null) {
      end(cleanup, tree);
    }
  }

  private static void end(CleanupPlan cleanup, ProcessTree tree)
      throws IOException, InterruptedException {
    switch (cleanup.wish()) {
      case CleanupPlan.AwaitExit(long dueAt) -> {
        drain(OUTPUT);
        if (!tree.exitsBy(dueAt) || tree.leader().showsAFailure() || PROGRAM.showsAFailure()) {
          tree.kill();
        }
      }
      case CleanupPlan.AwaitAnswer(String request, long dueAt, ProcessTree onceAnswered) -> {
        OutputStream requests = INPUT.writer();
        var wire = new StdioWire(OUTPUT.reader(), requests);
        var ending = wire.expect(request, _ -> {}, McpJson::decode);
        wire.listen(() -> {});
        // An answer may have come in time, while this process was starting.
        ending.completeOnTimeout(
            new StdioWire.Ending.TimedOut(),
            Math.max(dueAt - System.nanoTime(), READING_NANOS),
            NANOSECONDS);
        if (ending.join() instanceof StdioWire.Ending.Answered answer && !answer.isError()) {
          requests.close();
          INPUT.close();
          onceAnswered.killOnceClosed();
        } else {
          tree.kill();
        }
      }
      case CleanupPlan.Close() -> {
        drain(OUTPUT);
        if (cleanup.hasInput() && cleanup.tree() == null) { // Or else its keeper has closed it.
          INPUT.close();
        }
        tree.killOnceClosed();
      }
      case CleanupPlan.Kill() -> tree.kill();
    }
  }

  /** For a worker that died just as it started the program. Null if it had not. */
  private static @Nullable ProcessTree findByPipes() throws IOException, InterruptedException {
    String output = OUTPUT.name();
    String errors = ERRORS.name();
    for (int looks = 0; looks < MOST_LOOKS && !(OUTPUT.isHungUp() && ERRORS.isHungUp()); looks++) {
      Optional<ProcessEntry.Identity> leader =
          ProcessEntry.allRunning().stream()
              .filter(it -> it.session() == it.id().pid())
              .filter(it -> it.opened(1).equals(output) || it.opened(2).equals(errors))
              .map(ProcessEntry::id)
              .min(
                  comparingLong(ProcessEntry.Identity::startedAt)
                      .thenComparing(ProcessEntry.Identity::pid));
      if (leader.isPresent()) {
        return ProcessTree.of(leader.get());
      }
      Thread.sleep(LOOK_MILLIS);
    }
    return null;
  }

  private static void drain(PipeEnd pipe) throws IOException {
    InputStream reader = pipe.reader();
    ProcessSession.PIPES.execute(
        () -> {
          try (reader) {
            reader.transferTo(OutputStream.nullOutputStream());
          } catch (IOException e) {
            System.err.println("The keeper cannot read a command's output: " + e);
          }
        });
  }
}
