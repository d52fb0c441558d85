package dev.forkline.worker.command;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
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

  private final Keeper keeper;
  private final List<Closeable> opened = new ArrayList<>();
  private final PipeEnd.Pipe outputPipe;
  private final PipeEnd.Pipe errorPipe;
  private final PipeEnd.@Nullable Pipe inputPipe;
  private @Nullable Will will;

  /** Returns once the keeper holds them too. */
  KeptPipes(Keeper keeper, boolean ofServer, Will.Wish wish) throws IOException {
    this.keeper = keeper;
    try {
      outputPipe = newPipe();
      errorPipe = newPipe();
      inputPipe = ofServer ? newPipe() : null;
      output = noted(outputPipe.reading().reader());
      errors = noted(errorPipe.reading().reader());
      input =
          inputPipe == null ? OutputStream.nullOutputStream() : noted(inputPipe.writing().writer());
      var first =
          new Will(
              outputPipe.reading().address(),
              errorPipe.reading().address(),
              inputPipe == null ? null : inputPipe.writing().address(),
              null,
              wish);
      keeper.entrust(first);
      will = first;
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
      return (in == null ? builder : builder.redirectInput(in.file())).start();
    }
  }

  synchronized void started(ProcessTree tree) {
    if (will != null) {
      bequeath(tree, will.wish());
    }
  }

  /** Tells the keeper what to do if the worker dies from now on. */
  synchronized void bequeath(@Nullable ProcessTree tree, Will.Wish wish) {
    if (will != null) {
      will = will.with(tree, wish);
      keeper.amend(will);
    }
  }

  /** Stops reading, and leaves alone what still runs. A server's input ends. */
  synchronized void letGo() {
    if (will == null) {
      return;
    }
    handOver(outputPipe.reading(), output);
    handOver(errorPipe.reading(), errors);
    bequeath(null, new Will.Forget());
    will = null;
    endInput();
    outputPipe.reading().close();
    errorPipe.reading().close();
  }

  /** The keeper closes its end too. */
  synchronized void endInput() {
    if (inputPipe != null) {
      if (will != null) {
        will = will.withoutInput();
        keeper.amend(will);
      }
      close(input);
      inputPipe.writing().close();
    }
  }

  /** For pipes that no program has got. */
  @Override
  public synchronized void close() {
    bequeath(null, new Will.Forget());
    will = null;
    opened.forEach(KeptPipes::close);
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
