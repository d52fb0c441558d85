package dev.forkline.coordinator.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's backups under a prefix. Every method blocks.
 *
 * <pre>
 * owner                        the cluster's id
 * CLUSTER/backups/BACKUP       a {@link BackupIndex}
 * CLUSTER/groups/GROUP/CHUNK   a {@link Chunk}
 * </pre>
 */
public record Repository(Bucket bucket, String cluster) {
  private static final String OWNER = "owner";
  private static final Pattern CLUSTER = Pattern.compile("[\\w-]{1,64}");

  /** That of the cluster which the prefix belongs to. */
  public static Repository in(Bucket bucket) throws IOException {
    String owner = ownerOf(bucket);
    if (owner == null) {
      throw new IOException(bucket + " holds no Forkline backup.");
    }
    return new Repository(bucket, owner);
  }

  /** Takes the prefix if it is nobody's, and fails if it is another cluster's. */
  public void claim() throws IOException {
    String owner = ownerOf(bucket);
    if (owner == null) {
      bucket.putIfAbsent(OWNER, cluster.getBytes(UTF_8));
      owner = ownerOf(bucket);
    }
    if (!cluster.equals(owner)) {
      throw new IOException(
          "%s belongs to another cluster, %s. Give this one a prefix of its own."
              .formatted(bucket, owner));
    }
  }

  private static @Nullable String ownerOf(Bucket bucket) throws IOException {
    byte[] bytes = bucket.get(OWNER);
    String owner = bytes == null ? null : new String(bytes, UTF_8);
    if (owner != null && !CLUSTER.matcher(owner).matches()) {
      throw new IOException(
          "%s/%s is not Forkline's. Use another prefix.".formatted(bucket, OWNER));
    }
    return owner;
  }

  /** Oldest first. Not all need be whole. */
  List<BackupId> backups() throws IOException {
    return bucket.list(backupsFolder()).stream()
        .map(BackupId::parse)
        .flatMap(Optional::stream)
        .sorted(BackupId.OLDEST_FIRST)
        .toList();
  }

  /** Null if it is missing or damaged. */
  @Nullable BackupIndex index(BackupId id) throws IOException {
    byte[] bytes = bucket.get(backupsFolder() + id.name());
    if (bytes == null || bytes.length == 0) {
      return null;
    }
    try {
      return Codec.decode(bytes, BackupIndex.class);
    } catch (UncheckedIOException damaged) {
      return null;
    } catch (IllegalArgumentException newer) {
      throw new IOException(
          "Backup %s in %s cannot be read. %s".formatted(id.name(), bucket, newer.getMessage()),
          newer);
    }
  }

  /** Fails unless all that it names is here. Other nodes have uploaded that, maybe elsewhere. */
  public void publish(BackupIndex index) throws IOException {
    if (!StoredBackup.isWhole(index, this)) {
      throw new IOException(
          "%s lacks what has just been uploaded. Check that every coordinator reaches the same server."
              .formatted(bucket));
    }
    put(index);
  }

  void put(BackupIndex index) throws IOException {
    bucket.put(backupsFolder() + index.id().name(), Codec.encode(index, Formats.SIXTH));
  }

  void delete(BackupId id) throws IOException {
    bucket.delete(backupsFolder() + id.name());
  }

  Set<String> chunkNames(int group) throws IOException {
    return bucket.list(folderOf(group));
  }

  /** Null if it is missing or damaged. */
  byte @Nullable [] get(int group, Chunk chunk) throws IOException {
    byte[] bytes = bucket.get(folderOf(group) + chunk.name());
    return bytes != null && chunk.holds(bytes) ? bytes : null;
  }

  /** Null if it is missing or damaged. */
  @Nullable Recipe recipe(int group, Chunk chunk) throws IOException {
    byte[] bytes = get(group, chunk);
    return bytes == null ? null : Codec.decode(bytes, Recipe.class);
  }

  void put(int group, Chunk chunk, byte[] bytes) throws IOException {
    bucket.put(folderOf(group) + chunk.name(), bytes);
  }

  void delete(int group, String chunkName) throws IOException {
    bucket.delete(folderOf(group) + chunkName);
  }

  private String backupsFolder() {
    return cluster + "/backups/";
  }

  private String folderOf(int group) {
    return cluster + "/groups/" + group + "/";
  }
}
