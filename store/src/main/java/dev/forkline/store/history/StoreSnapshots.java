package dev.forkline.store.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.forkline.core.codec.Codec;
import dev.forkline.store.failure.CorruptStoreException;
import dev.forkline.store.rocks.BlobFile;
import dev.forkline.store.tables.Keys;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * A snapshot's directory: a RocksDB checkpoint, the history files, and a label with the format and
 * each file's size. RocksDB checksums what it reads, but takes a manifest that was cut short for an
 * older state.
 */
public final class StoreSnapshots {
  /** Covers {@link Keys} and this label. Each value also carries {@link Codec#formatOf its own}. */
  private static final int ROWS_ONLY = 1;

  /** Of a snapshot with an {@link Inventory}, which no cluster has before its fourth format. */
  static final int WITH_FILES = 2;

  public static final String LABEL = "FORKLINE";

  private StoreSnapshots() {}

  public static void label(Path snapshot) throws IOException {
    var label = new Properties();
    for (Path file : files(snapshot)) {
      label.setProperty(file.getFileName().toString(), Long.toString(Files.size(file)));
    }
    label.setProperty("files", Integer.toString(label.size()));
    int format = label.containsKey(Inventory.NAME) ? WITH_FILES : ROWS_ONLY;
    label.setProperty("format", Integer.toString(format));
    try (Writer out = Files.newBufferedWriter(snapshot.resolve(LABEL))) {
      label.store(out, null);
    }
  }

  /** Checks a snapshot, and fills an empty directory with a database that equals it. */
  public static void link(Path snapshot, Path database) throws IOException {
    try {
      Properties label = readLabel(snapshot);
      for (String name : label.stringPropertyNames()) {
        Path file = snapshot.resolve(name);
        if (!label.getProperty(name).equals(Long.toString(Files.size(file)))) {
          throw new CorruptStoreException(file + " has the wrong size", null);
        }
        if (name.endsWith(".sst") || name.endsWith(".blob")) {
          Files.createLink(database.resolve(name), file);
        } else {
          Files.copy(file, database.resolve(name)); // RocksDB may append to these.
        }
      }
    } catch (NoSuchFileException e) {
      throw new CorruptStoreException(e.getFile() + " is missing", e);
    }
  }

  /**
   * Every file's name, by series. The history files are one, in the order of their addresses:
   * joined so, they are the same bytes on every replica, wherever each has ended its files. Any
   * other file is a series by itself.
   */
  public static Map<String, List<String>> series(Path snapshot) throws IOException {
    var series = new TreeMap<String, List<String>>();
    var history = new LinkedHashSet<String>();
    for (HistoryFile file : Inventory.in(snapshot).files()) {
      history.add(HistoryFile.in(snapshot, file.number).getFileName().toString());
    }
    series.put("history", List.copyOf(history));
    for (Path file : files(snapshot)) {
      String name = file.getFileName().toString();
      if (!history.contains(name)) {
        series.put(name, List.of(name));
      }
    }
    return series;
  }

  /** Reads all of a table or a blob file. Any other is small, and was written with the snapshot. */
  public static void verify(Path file) throws IOException, RocksDBException {
    if (HistoryFile.isOne(file)) {
      RecordScan.of(file, (_, _) -> {});
    } else if (file.toString().endsWith(".blob")) {
      BlobFile.verify(file);
    } else if (file.toString().endsWith(".sst")) {
      try (var options = new Options();
          var table = new SstFileReader(options)) {
        table.open(file.toString());
        table.verifyChecksum();
      }
    }
  }

  /** The label's sizes, by file name. */
  private static Properties readLabel(Path snapshot) throws IOException {
    Path file = snapshot.resolve(LABEL);
    var label = new Properties();
    int format;
    try (Reader in = Files.newBufferedReader(file, ISO_8859_1)) {
      label.load(in);
      format = Integer.parseInt(String.valueOf(label.remove("format")));
    } catch (IllegalArgumentException e) {
      throw new CorruptStoreException(file + " is unreadable", e);
    }
    if (format > WITH_FILES) {
      throw new IOException(
          "%s has store format %d, and this version of Forkline reads up to %d. Upgrade this node."
              .formatted(snapshot, format, WITH_FILES));
    }
    if (!String.valueOf(label.remove("files")).equals(Integer.toString(label.size()))) {
      throw new CorruptStoreException(file + " is incomplete", null);
    }
    return label;
  }

  public static void delete(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> tree = Files.walk(directory)) {
        for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private static List<Path> files(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
