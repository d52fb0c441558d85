package dev.forkline.worker.command;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One program as its keeper has it. The pipes are held, and read only once the worker has gone. */
final class Ward implements AutoCloseable {
  private static final long LOOK_MILLIS = 20;
  private static final int MOST_LOOKS = 100;

  private final PipeEnd output;
  private final PipeEnd errors;
  private final @Nullable PipeEnd input;
  private Will will;

  Ward(Will will) throws IOException {
    this.will = will;
    output = will.output().open();
    errors = will.errors().open();
    input = will.input() == null ? null : will.input().open();
  }

  void amend(Will next) {
    will = next;
    if (next.input() == null) {
      closeInput();
    }
  }

  /** Does what the worker would have done. */
  void seeOut() {
    try {
      drain(errors);
      if (!(will.wish() instanceof Will.AwaitAnswer)) {
        drain(output);
      }
      ProcessTree tree = will.tree() != null ? will.tree() : findByPipes();
      if (tree != null) {
        end(tree);
      }
      for (PipeEnd pipe : List.of(output, errors)) {
        if (!pipe.isHungUp()) {
          pipe.discardTheRest();
        }
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("The keeper has lost a command: " + e);
    }
  }

  @Override
  public void close() {
    output.close();
    errors.close();
    closeInput();
  }

  private void end(ProcessTree tree) throws IOException, InterruptedException {
    switch (will.wish()) {
      case Will.AwaitExit(long dueAt) -> {
        // Only a parent learns the code, so what the program leaves may be a success's.
        if (!tree.exitsBy(dueAt)) {
          tree.kill();
        }
      }
      case Will.AwaitAnswer(String request, long dueAt, ProcessTree onceAnswered) -> {
        OutputStream requests = requireNonNull(input).writer();
        var wire = new StdioWire(output.reader(), requests);
        var ending = wire.expect(request, _ -> {});
        wire.listen(() -> {});
        ending.completeOnTimeout(
            new StdioWire.Ending.TimedOut(), dueAt - System.nanoTime(), NANOSECONDS);
        if (ending.join() instanceof StdioWire.Ending.Answered) {
          requests.close();
          closeInput();
          onceAnswered.killOnceClosed();
        } else {
          tree.kill();
        }
      }
      case Will.Close() -> {
        closeInput();
        tree.killOnceClosed();
      }
      case Will.Kill() -> tree.kill();
      case Will.Forget() -> {}
    }
  }

  /** For a worker that died just as it started the program. Null if it had not. */
  private @Nullable ProcessTree findByPipes() throws InterruptedException {
    for (int looks = 0; looks < MOST_LOOKS && !(output.isHungUp() && errors.isHungUp()); looks++) {
      Optional<ProcessEntry.Identity> leader =
          ProcessEntry.allRunning().stream()
              .filter(it -> it.session() == it.id().pid())
              .filter(
                  it ->
                      it.opened(1).equals(will.output().pipe())
                          || it.opened(2).equals(will.errors().pipe()))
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

  private void closeInput() {
    if (input != null) {
      input.close();
    }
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
