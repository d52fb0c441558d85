package dev.forkline.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.workload.Documents;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;

/** A line of JSON for each audited workflow, for the questions that the report does not answer. */
public final class Trace implements BiConsumer<String, Outcome>, AutoCloseable {
  private final Path file;
  private final PrintWriter out;
  private final double timeScale;

  private record Line(
      String id,
      String runbook,
      String mode,
      long due,
      long ended,
      long ceiling,
      boolean doubted,
      List<CallRecord> calls) {}

  public Trace(Path file, double timeScale) throws IOException {
    this.file = file;
    this.timeScale = timeScale;
    out = new PrintWriter(Files.newBufferedWriter(file));
  }

  @Override
  public void accept(String mode, Outcome outcome) {
    var line =
        new Line(
            outcome.arrival().id(),
            outcome.arrival().runbook().name(),
            mode,
            outcome.due(),
            outcome.ended(),
            Micros.of(outcome.verdict().expected().ceilingSeconds() * timeScale),
            outcome.doubted(),
            outcome.calls());
    out.println(new String(Documents.write(line), UTF_8));
  }

  @Override
  public void close() throws IOException {
    out.close();
    if (out.checkError()) {
      throw new IOException(file + " could not be written");
    }
  }
}
