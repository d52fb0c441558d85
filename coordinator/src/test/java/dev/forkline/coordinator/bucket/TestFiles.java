package dev.forkline.coordinator.bucket;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One series of files, as a group would have. */
final class TestFiles implements GroupUpload.Source {
  static final int GROUP = 7;

  final List<String> names = new ArrayList<>();
  final List<Path> admitted = new ArrayList<>();
  private final Path directory;
  private int made;

  TestFiles(Path parent) throws IOException {
    directory = Files.createTempDirectory(parent, "files");
  }

  TestFiles add(byte[] bytes) throws IOException {
    names.add("f%04d".formatted(made++));
    Files.write(directory.resolve(names.getLast()), bytes);
    return this;
  }

  byte[] joined() throws IOException {
    return join(names.stream().map(directory::resolve).toList());
  }

  /** The group's files in a backup, joined. */
  static byte[] restored(StoredBackup backup, Path parent) throws IOException {
    Path into = Files.createTempDirectory(parent, "restored");
    backup.unpack(_ -> true, into);
    try (Stream<Path> files = Files.list(into.resolve("" + GROUP))) {
      return join(files.sorted().toList());
    }
  }

  private static byte[] join(List<Path> files) throws IOException {
    var all = new ByteArrayOutputStream();
    for (Path file : files) {
      Files.copy(file, all);
    }
    return all.toByteArray();
  }

  BackupIndex upload(NextBackup next, int tag, Repository to) throws IOException {
    var copy = GroupUpload.of(this, to, GROUP, next.number(), next.baseRecipeOf(GROUP));
    return new BackupIndex(next.id(tag, tag), List.of(copy));
  }

  @Override
  public Path directory() {
    return directory;
  }

  @Override
  public String coordinator() {
    return directory.toString();
  }

  @Override
  public Map<String, List<String>> series() {
    return Map.of("history", List.copyOf(names));
  }

  @Override
  public void admit(Path file) {
    admitted.add(file);
  }
}
