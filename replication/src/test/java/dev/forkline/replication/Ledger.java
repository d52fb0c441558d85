package dev.forkline.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A machine that lists the entries applied to it, and reports each to the cluster's checker. */
final class Ledger implements Machine {
  interface Hook {
    void run() throws IOException;
  }

  /** This entry adds a large file to the state, which snapshots link to as a store's do. */
  static final String BULK = "bulk";

  static final int BULK_BYTES = 26 << 20;

  /** A file of each snapshot that {@link #restore} does not read, as a store leaves its tables. */
  static final String TABLE = "1.sst";

  final Log log;
  final AtomicInteger snapshotsRestored = new AtomicInteger();
  volatile long term = -1;
  volatile Hook beforeApply = () -> {};
  volatile Hook duringSnapshot = () -> {};

  volatile Hook whenVerifying = () -> {};
  volatile Hook whenDiscarding = () -> {};
  volatile Runnable whenDeposed = () -> {};
  private final String node;
  private final History history;
  private final Path bulk;
  private final List<String> entries = new ArrayList<>();

  Ledger(String node, Log log, History history, Path bulk) {
    this.bulk = bulk;
    this.node = node;
    this.log = log;
    this.history = history;
  }

  synchronized List<String> entries() {
    return List.copyOf(entries);
  }

  @Override
  public synchronized void restore(@Nullable Path snapshot) throws IOException {
    entries.clear();
    Files.deleteIfExists(bulk);
    if (snapshot != null) {
      link(snapshot.resolve("bulk"), bulk);
      var lines = Files.readAllLines(snapshot.resolve("entries"), ISO_8859_1);
      if (!lines.getFirst().equals("ledger")) {
        throw new CorruptSnapshotException("not a ledger", null);
      }
      lines.subList(1, lines.size()).forEach(this::add);
      snapshotsRestored.incrementAndGet();
    }
  }

  @Override
  public void discard() throws IOException {
    whenDiscarding.run();
  }

  @Override
  public void apply(long index, ByteBuffer entry) throws IOException {
    beforeApply.run();
    String text = ISO_8859_1.decode(entry).toString();
    if (text.equals(BULK) && !Files.exists(bulk)) {
      Files.write(bulk, new byte[BULK_BYTES]);
    }
    add(text);
  }

  private static void link(Path file, Path link) throws IOException {
    if (Files.exists(file)) {
      Files.createLink(link, file);
    }
  }

  private synchronized void add(String entry) {
    history.applied(node, entries.size(), entry);
    entries.add(entry);
  }

  @Override
  public void snapshot(Path directory) throws IOException {
    Files.createDirectory(directory);
    Files.createFile(directory.resolve("empty"));
    Files.writeString(directory.resolve(TABLE), "table");
    link(bulk, directory.resolve("bulk"));
    duringSnapshot.run();
    var lines = new ArrayList<>(entries());
    lines.addFirst("ledger");
    Files.write(directory.resolve("entries"), lines, ISO_8859_1);
  }

  @Override
  public void verify(Path file) throws IOException {
    whenVerifying.run();
  }

  @Override
  public void leading(long newTerm) {
    history.check(term == -1, node + " leads twice without being deposed");
    history.led(node, log.generation(), newTerm);
    term = newTerm;
  }

  @Override
  public void deposed() {
    history.check(term != -1, node + " is deposed without leading");
    term = -1;
    whenDeposed.run();
  }

  @Override
  public void leaderChanged(@Nullable String leader) {}

  @Override
  public void close(boolean removed) {
    history.check(term == -1, node + " is closed while it leads");
  }
}
