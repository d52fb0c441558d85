package dev.forkline.worker.command;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pipes of one program. None ever breaks while a process has its other end: a script would die
 * at its next message, or take its request for failed and make it again.
 */
final class KeptPipes implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeptPipes.class);

  final InputStream output;
  final InputStream errors;

  /** It leads nowhere, unless the program is a server. */
  final OutputStream input;

  private final Set<KeptPipes> kept;
  private final List<Closeable> opened = new ArrayList<>();
  private final PipeEnd.Pipe outputPipe;
  private final PipeEnd.Pipe errorPipe;
  private final PipeEnd.@Nullable Pipe inputPipe;
  private @Nullable CleanupPlan cleanup;
  private PipeKeeper keeper;
  private @Nullable ProcessFile program;

  /** Returns once a keeper holds them too. They are among the {@code kept} until let go. */
  KeptPipes(Set<KeptPipes> kept, boolean ofServer, CleanupPlan.Wish wish) throws IOException {
    this.kept = kept;
    try {
      outputPipe = newPipe();
      errorPipe = newPipe();
      inputPipe = ofServer ? newPipe() : null;
      output = noted(outputPipe.reading().reader());
      errors = noted(errorPipe.reading().reader());
      input =
          inputPipe == null ? OutputStream.nullOutputStream() : noted(inputPipe.writing().writer());
      synchronized (this) {
        var first = new CleanupPlan(ofServer, null, wish);
        keeper = newKeeper(first);
        cleanup = first;
      }
      kept.add(this);
    } catch (IOException e) {
      opened.forEach(KeptPipes::close);
      throw e;
    }
  }

  Process start(ProcessBuilder builder) throws IOException {
    try (PipeEnd out = outputPipe.writing();
        PipeEnd error = errorPipe.writing();
        PipeEnd in = inputPipe == null ? null : inputPipe.reading()) {
      builder.redirectOutput(out.file()).redirectError(error.file());
      return OrphanReaper.start(in == null ? builder : builder.redirectInput(in.file()));
    }
  }

  synchronized void started(ProcessTree tree) {
    if (cleanup != null) {
      program = inputPipe == null ? ProcessFile.of(tree.leader()) : null;
      bequeath(tree, cleanup.wish());
    }
  }

  /** Tells the keeper what to do if the worker dies from now on. */
  synchronized void bequeath(@Nullable ProcessTree tree, CleanupPlan.Wish wish) {
    if (cleanup != null) {
      amend(cleanup.with(tree, wish));
    }
  }

  /** Whether a process holds the output open, and all that it has printed has left the pipe. */
  boolean isOutputIdle() {
    return outputPipe.reading().isIdle();
  }

  /** Stops reading, and leaves alone what still runs. A server's input ends. */
  synchronized void letGo() {
    if (cleanup == null) {
      return;
    }
    handOver(outputPipe.reading(), output);
    handOver(errorPipe.reading(), errors);
    forget(PipeKeeper::dismiss);
    endInput();
    outputPipe.reading().close();
    errorPipe.reading().close();
  }

  /** The keeper closes its end too. */
  synchronized void endInput() {
    if (inputPipe != null) {
      if (cleanup != null) {
        amend(cleanup.withoutInput());
      }
      close(input);
      inputPipe.writing().close();
    }
  }

  /** For pipes that no program has got. */
  @Override
  public synchronized void close() {
    forget(PipeKeeper::dismiss);
    opened.forEach(KeptPipes::close);
  }

  /** As the worker's death would. */
  synchronized void leaveToKeeper() {
    forget(PipeKeeper::leave);
  }

  private void forget(Consumer<PipeKeeper> parting) {
    cleanup = null;
    parting.accept(keeper);
    kept.remove(this);
    if (program != null) {
      program.close();
      program = null;
    }
  }

  private void amend(CleanupPlan next) {
    cleanup = next;
    try {
      keeper.tell(next, program);
    } catch (IOException gone) {
      replace(keeper);
    }
  }

  private PipeKeeper newKeeper(CleanupPlan first) throws IOException {
    var next =
        new PipeKeeper(
            PipeKeeper.JVM,
            outputPipe.reading(),
            errorPipe.reading(),
            inputPipe != null && first.hasInput() ? inputPipe.writing() : null);
    next.tell(first, program);
    next.whenGone(() -> replace(next));
    return next;
  }

  /** The program runs already, so it goes on even if no keeper can be had. */
  private synchronized void replace(PipeKeeper gone) {
    try {
      if (cleanup != null && gone.equals(keeper)) {
        keeper = newKeeper(cleanup);
      }
    } catch (IOException e) {
      LOG.warn("A command has no keeper: {}", e.getMessage());
    }
  }

  private PipeEnd.Pipe newPipe() throws IOException {
    PipeEnd.Pipe pipe = PipeEnd.newPipe();
    opened.add(pipe.reading()::close);
    opened.add(pipe.writing()::close);
    return pipe;
  }

  private <T extends Closeable> T noted(T stream) {
    opened.add(stream);
    return stream;
  }

  /** A reader that is not closed here goes on to the end, and closes itself. */
  private static void handOver(PipeEnd pipe, InputStream reader) {
    try {
      if (!pipe.isHungUp()) {
        pipe.discardTheRest();
        reader.close();
      }
    } catch (IOException e) {
      LOG.warn("What a command has left running can print only while this worker runs", e);
    }
  }

  private static void close(Closeable stream) {
    try {
      stream.close();
    } catch (IOException e) {
      LOG.warn("Cannot close a command's pipe", e);
    }
  }
}
