package dev.forkline.faults.record;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the record as gzipped JSON lines. Workflows are filed in cohorts that share no key, so
 * that the checker can take one file at a time, however long the run.
 */
public final class Recorder implements AutoCloseable {
  /** The file of all that belongs to no one workflow. */
  public static final String CLUSTER_FILE = "cluster.jsonl.gz";

  private static final int MAX_BUFFERED_BYTES = 16 << 20;

  private final Path directory;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private Map<String, ByteArrayOutputStream> buffers = new HashMap<>();
  private int bufferedBytes;
  private volatile @Nullable IOException failure;

  public Recorder(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  public void add(Entry entry) {
    String file =
        switch (entry) {
          case Call call -> fileOf(call.workflow());
          case Exchange exchange -> fileOf(exchange.workflow());
          case Edition _,
              Fault _,
              Hold _,
              JobEnd _,
              Metered _,
              PoolOutage _,
              Probe _,
              Retention _,
              Wait _ ->
              CLUSTER_FILE;
        };
    try {
      buffer(file, Json.MAPPER.writeValueAsBytes(entry));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void probe(Rule rule, boolean held, String detail) {
    add(new Probe(rule, Clock.now(), held, detail));
  }

  /** Makes requests that must succeed. One that does not is a finding, and ends the rest. */
  public void expectAnswers(Runnable requests) {
    try {
      requests.run();
    } catch (IllegalStateException e) {
      probe(Rule.KNOWN_ANSWERS, false, String.valueOf(e.getMessage()));
    }
  }

  public static List<Entry> read(Path file) {
    try (var in = new GZIPInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      return Json.MAPPER.readerFor(Entry.class).<Entry>readValues(in.readAllBytes()).readAll();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + file, e);
    }
  }

  private static String fileOf(String workflow) {
    return "cohort-%05d.jsonl.gz".formatted(WorkflowIds.number(workflow) / WorkflowIds.COHORT);
  }

  private synchronized void buffer(String file, byte[] line) {
    var buffer = buffers.computeIfAbsent(file, _ -> new ByteArrayOutputStream());
    buffer.writeBytes(line);
    buffer.write('\n');
    bufferedBytes += line.length;
    if (bufferedBytes > MAX_BUFFERED_BYTES) {
      flush();
    }
  }

  private synchronized void flush() {
    var full = buffers;
    buffers = new HashMap<>();
    bufferedBytes = 0;
    writer.execute(() -> full.forEach(this::append));
  }

  private void append(String file, ByteArrayOutputStream lines) {
    try (var out =
        new GZIPOutputStream(
            Files.newOutputStream(
                directory.resolve(file), StandardOpenOption.CREATE, StandardOpenOption.APPEND),
            1 << 16)) {
      lines.writeTo(out);
    } catch (IOException e) {
      failure = e;
    }
  }

  @Override
  public void close() throws IOException {
    flush();
    writer.close();
    if (failure != null) {
      throw new IOException("The record is incomplete.", failure);
    }
  }
}
