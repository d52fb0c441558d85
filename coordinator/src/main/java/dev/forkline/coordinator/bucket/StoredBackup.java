package dev.forkline.coordinator.bucket;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.bucket.Recipe.Series;
import dev.forkline.coordinator.bucket.Recipe.SeriesFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A backup to restore from. Each chunk is checked against its hash as it is read. */
public final class StoredBackup {
  /** No name that matches can lead out of the directory that it is unpacked into. */
  private static final Pattern FILE = Pattern.compile("\\w[\\w.-]*");

  private record Part(int group, Chunk chunk) {}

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

  /** The newest whole one among those that are {@code wanted}. It reads all of it to know. */
  public static StoredBackup newest(Repository repository, Predicate<BackupId> wanted)
      throws IOException {
    var passedOver = new ArrayList<BackupId>();
    var isSound = new ConcurrentHashMap<Part, Boolean>();
    List<BackupId> all = repository.backups();
    for (BackupId id : all.reversed().stream().filter(wanted).toList()) {
      StoredBackup backup = open(repository, id, passedOver);
      if (backup != null && backup.isWhole(isSound)) {
        return backup;
      }
      passedOver.add(id);
    }
    throw new IOException(
        all.isEmpty() || !passedOver.isEmpty()
            ? repository.bucket() + " holds no whole backup."
            : "%s has no such backup. It has %s to %s."
                .formatted(repository.bucket(), all.getFirst().name(), all.getLast().name()));
  }

  /** One that {@link #newest} has chosen elsewhere, and so is not read twice here. */
  public static StoredBackup named(Repository repository, BackupId id) throws IOException {
    StoredBackup backup = open(repository, id, List.of());
    if (backup == null) {
      throw new IOException("%s has no whole backup %s.".formatted(repository.bucket(), id.name()));
    }
    return backup;
  }

  /** Null if its index or a recipe is missing or damaged. */
  private static @Nullable StoredBackup open(
      Repository repository, BackupId id, List<BackupId> passedOver) throws IOException {
    BackupIndex index = repository.indexToRestore(id);
    if (index == null) {
      return null;
    }
    var recipes = new ConcurrentHashMap<Integer, Recipe>();
    SideBySide.each(
        index.groups(),
        copy -> {
          Recipe recipe = repository.recipe(copy.group(), copy.recipe());
          if (recipe != null) {
            recipes.put(copy.group(), recipe);
          }
        });
    return recipes.size() == index.groups().size()
        ? new StoredBackup(repository, index, recipes, passedOver)
        : null;
  }

  /** {@code isSound} has what is known, so that no chunk is read again for an older backup. */
  private boolean isWhole(Map<Part, Boolean> isSound) throws IOException {
    var parts = new LinkedHashSet<Part>();
    recipes.forEach((group, its) -> its.chunks().forEach(it -> parts.add(new Part(group, it))));
    if (parts.stream().allMatch(part -> isSound.getOrDefault(part, true))) {
      SideBySide.each(
          parts.stream().filter(part -> !isSound.containsKey(part)).toList(),
          part -> isSound.put(part, repository.get(part.group(), part.chunk()) != null));
    }
    return parts.stream().allMatch(part -> isSound.getOrDefault(part, false));
  }

  public BackupIndex index() {
    return index;
  }

  /** The newer ones that are not whole, newest first. */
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
