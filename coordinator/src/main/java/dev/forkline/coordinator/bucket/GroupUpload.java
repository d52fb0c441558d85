package dev.forkline.coordinator.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.forkline.coordinator.bucket.Recipe.Series;
import dev.forkline.coordinator.bucket.Recipe.SeriesFile;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Uploads what the bucket lacks of one group's files, and their recipe. */
public final class GroupUpload {
  /** Files that do not change while they are uploaded. */
  public interface Source {
    Path directory();

    /** Tells this coordinator's files from another's. */
    String coordinator();

    /** Every file's name, by series. The last backup's bytes are sought only in their series. */
    Map<String, List<String>> series() throws IOException;

    /** Checks a file that the last backup did not have. It may wait, to leave room for others. */
    void admit(Path file) throws IOException;
  }

  private final Repository repository;
  private final int group;
  private final long backup;
  private final Set<String> inBucket;
  private final Map<String, Chunk> earlierByHash = new HashMap<>();
  private long uploadedBytes;

  private GroupUpload(Repository repository, int group, long backup) throws IOException {
    this.repository = repository;
    this.group = group;
    this.backup = backup;
    inBucket = new HashSet<>(repository.chunks(group).sound());
  }

  /**
   * Blocks until all is in the bucket.
   *
   * @param base the group's recipe in the {@link NextBackup#base}
   */
  public static BackupIndex.GroupCopy of(
      Source source, Repository repository, int group, long backup, @Nullable Chunk base)
      throws IOException {
    Recipe earlier = base == null ? null : repository.recipe(group, base);
    return new GroupUpload(repository, group, backup)
        .upload(source, earlier == null ? new Recipe(List.of()) : earlier);
  }

  private BackupIndex.GroupCopy upload(Source source, Recipe earlier) throws IOException {
    earlier.chunks().filter(this::isInBucket).forEach(it -> earlierByHash.put(it.sha256(), it));
    var all = new ArrayList<Series>();
    for (var series : source.series().entrySet()) {
      all.add(upload(source, series.getValue(), earlier.named(series.getKey())));
    }
    var recipe = new Recipe(all);
    Chunk stored = store(Codec.encode(recipe, Formats.SIXTH));
    long bytes = recipe.chunks().mapToLong(Chunk::length).sum();
    return new BackupIndex.GroupCopy(group, stored, bytes, uploadedBytes);
  }

  private Series upload(Source source, List<String> names, Series earlier) throws IOException {
    Set<SeriesFile> checked =
        earlier.chunks().stream().allMatch(this::isInBucket)
            ? Set.copyOf(earlier.files())
            : Set.of();
    var files = new ArrayList<SeriesFile>();
    for (String name : names) {
      files.add(describe(source, name));
      if (!checked.contains(files.getLast())) {
        source.admit(source.directory().resolve(name));
      }
    }
    var joined = new JoinedFiles(source.directory(), files);
    List<Chunk> chunks = new Chunker(joined, earlier, this::isInBucket).cover(this::store);
    return new Series(earlier.name(), files, chunks);
  }

  private static SeriesFile describe(Source source, String name) throws IOException {
    var its = Files.readAttributes(source.directory().resolve(name), BasicFileAttributes.class);
    String identity = source.coordinator() + its.fileKey() + its.lastModifiedTime();
    return new SeriesFile(name, its.size(), Hashing.sha256().hashString(identity, UTF_8).asLong());
  }

  private boolean isInBucket(Chunk chunk) {
    return inBucket.contains(chunk.name());
  }

  /** A try that failed may have left it there. */
  private Chunk store(byte[] bytes) throws IOException {
    Chunk fresh = Chunk.of(backup, bytes);
    Chunk chunk = earlierByHash.getOrDefault(fresh.sha256(), fresh);
    if (inBucket.add(chunk.name())) {
      repository.put(group, chunk, bytes);
      uploadedBytes += bytes.length;
    }
    return chunk;
  }
}
