package dev.forkline.coordinator.bucket;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.bucket.Recipe.Series;
import dev.forkline.coordinator.bucket.Recipe.SeriesFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A backup whose every chunk is in the bucket. Each is checked against its hash as it is read. */
public final class StoredBackup {
  /** No name that matches can lead out of the directory that it is unpacked into. */
  private static final Pattern FILE = Pattern.compile("\\w[\\w.-]*");

  private final Repository repository;
  private final BackupIndex index;
  private final Map<Integer, Recipe> recipes;
  private final List<BackupId> passedOver;

  private StoredBackup(
      Repository repository,
      BackupIndex index,
      Map<Integer, Recipe> recipes,
      List<BackupId> passedOver) {
    this.repository = repository;
    this.index = index;
    this.recipes = recipes;
    this.passedOver = passedOver;
  }

  /** The newest whole one among those that are {@code wanted}. */
  public static StoredBackup newest(Repository repository, Predicate<BackupId> wanted)
      throws IOException {
    var passedOver = new ArrayList<BackupId>();
    var present = new ConcurrentHashMap<Integer, Set<String>>();
    List<BackupId> all = repository.backups();
    for (BackupId id : all.reversed().stream().filter(wanted).toList()) {
      BackupIndex index = repository.index(id);
      var recipes = index == null ? null : recipesIfWhole(index, repository, present);
      if (index != null && recipes != null) {
        return new StoredBackup(repository, index, recipes, passedOver);
      }
      passedOver.add(id);
    }
    throw new IOException(
        all.isEmpty() || !passedOver.isEmpty()
            ? repository.bucket() + " holds no whole backup."
            : "%s has no such backup. It has %s to %s."
                .formatted(repository.bucket(), all.getFirst().name(), all.getLast().name()));
  }

  static boolean isWhole(BackupIndex index, Repository repository) throws IOException {
    return recipesIfWhole(index, repository, new ConcurrentHashMap<>()) != null;
  }

  private static @Nullable Map<Integer, Recipe> recipesIfWhole(
      BackupIndex index, Repository repository, Map<Integer, Set<String>> present)
      throws IOException {
    var whole = new ConcurrentHashMap<Integer, Recipe>();
    SideBySide.each(
        index.groups(),
        copy -> {
          int group = copy.group();
          if (!present.containsKey(group)) {
            present.put(group, repository.chunkNames(group));
          }
          Set<String> names = requireNonNull(present.get(group));
          Recipe recipe = repository.recipe(group, copy.recipe());
          if (recipe != null && recipe.chunks().map(Chunk::name).allMatch(names::contains)) {
            whole.put(group, recipe);
          }
        });
    return whole.size() == index.groups().size() ? whole : null;
  }

  public BackupIndex index() {
    return index;
  }

  /** The newer ones that lack something, newest first. */
  public List<BackupId> passedOver() {
    return passedOver;
  }

  /** One small file that is a series by itself. */
  public byte[] read(int group, String file) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (Chunk chunk : requireNonNull(recipes.get(group)).named(file).chunks()) {
      bytes.write(fetch(group, chunk));
    }
    return bytes.toByteArray();
  }

  /** Unpacks each wanted group into a new directory that has its number for a name. */
  public void unpack(Predicate<Integer> wanted, Path into) throws IOException {
    record Placed(int group, JoinedFiles files, long at, Chunk chunk) {}
    var all = new ArrayList<Placed>();
    for (int group : recipes.keySet().stream().filter(wanted).toList()) {
      Path directory = Files.createDirectories(into.resolve(Integer.toString(group)));
      for (Series series : requireNonNull(recipes.get(group)).series()) {
        JoinedFiles files = create(series.files(), directory);
        long at = 0;
        for (Chunk chunk : series.chunks()) {
          all.add(new Placed(group, files, at, chunk));
          at += chunk.length();
        }
      }
    }
    SideBySide.each(all, it -> it.files().write(it.at(), fetch(it.group(), it.chunk())));
  }

  private JoinedFiles create(List<SeriesFile> files, Path directory) throws IOException {
    for (SeriesFile file : files) {
      if (!FILE.matcher(file.name()).matches()) {
        throw new IOException(this + " is damaged: it names a file that no store has.");
      }
      Files.createFile(directory.resolve(file.name()));
    }
    return new JoinedFiles(directory, files);
  }

  private byte[] fetch(int group, Chunk chunk) throws IOException {
    byte[] bytes = repository.get(group, chunk);
    if (bytes == null) {
      throw new IOException(
          "%s is damaged: chunk %s of group %d is missing, or not as it was written. No backup with a number below %d has that chunk."
              .formatted(this, chunk.name(), group, chunk.backup()));
    }
    return bytes;
  }

  @Override
  public String toString() {
    return "backup %s in %s".formatted(index.id().name(), repository.bucket());
  }
}
