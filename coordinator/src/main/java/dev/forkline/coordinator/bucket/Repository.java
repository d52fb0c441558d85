package dev.forkline.coordinator.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's backups under a prefix. Every method blocks.
 *
 * <pre>
 * owner                                the cluster's id
 * CLUSTER/backups/BACKUP               a {@link BackupIndex}
 * CLUSTER/groups/GROUP/CHUNK           a {@link Chunk}
 * CLUSTER/groups/GROUP/CHUNK.damaged   says that it was not read back as it was written
 * </pre>
 */
public record Repository(Bucket bucket, String cluster) {
  private static final String OWNER = "owner";
  private static final String DAMAGED = ".damaged";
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

  /** Null if it is missing or damaged. A cluster can read all that it has written itself. */
  @Nullable BackupIndex index(BackupId id) throws IOException {
    return indexIn(bucket.get(backupsFolder() + id.name()), id);
  }

  /** The same, but it fails for one that a later release seems to have written. */
  @Nullable BackupIndex indexToRestore(BackupId id) throws IOException {
    byte[] bytes = bucket.get(backupsFolder() + id.name());
    if (bytes != null && isOfALaterFormat(bytes)) {
      throw new IOException(
          "Backup %s in %s has format %d, and this version of Forkline reads format %d. Upgrade this node."
              .formatted(id.name(), bucket, Codec.formatOf(bytes), Formats.NEWEST));
    }
    return indexIn(bytes, id);
  }

  /** Nearly any first byte names a later format, but junk lacks the {@link Codec}'s second. */
  private static boolean isOfALaterFormat(byte[] bytes) {
    return bytes.length > 1 && Codec.formatOf(bytes) > Formats.NEWEST && bytes[1] == 'P';
  }

  /** An index has no hash, so its id is compared with its name. */
  private static @Nullable BackupIndex indexIn(byte @Nullable [] bytes, BackupId id) {
    try {
      BackupIndex index = bytes == null ? null : Codec.decode(bytes, BackupIndex.class);
      return index != null && id.equals(index.id()) ? index : null;
    } catch (UncheckedIOException | IllegalArgumentException damaged) {
      return null;
    }
  }

  /** Fails unless all that it names is here. Other nodes have uploaded that, maybe elsewhere. */
  public void publish(BackupIndex index) throws IOException {
    if (!new Stock(this).hasAllOf(index)) {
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

  /** The names of a group's chunks. To all but a restore, a damaged one is as good as missing. */
  record Listing(NavigableSet<String> sound, Set<String> damaged) {}

  Listing chunks(int group) throws IOException {
    var listing = new Listing(new TreeSet<>(), new TreeSet<>());
    for (String key : bucket.list(folderOf(group))) {
      String name = key.endsWith(DAMAGED) ? key.substring(0, key.length() - DAMAGED.length()) : key;
      if (Chunk.backupIn(name).isPresent()) {
        (name.equals(key) ? listing.sound() : listing.damaged()).add(name);
      }
    }
    listing.sound().removeAll(listing.damaged());
    return listing;
  }

  /** The chunk stays, since the fault may have been on the way. */
  void markDamaged(int group, String chunkName) throws IOException {
    bucket.put(folderOf(group) + chunkName + DAMAGED, new byte[0]);
  }

  void deleteDamaged(int group, String chunkName) throws IOException {
    delete(group, chunkName);
    delete(group, chunkName + DAMAGED);
  }

  /** Null if it is missing. */
  byte @Nullable [] getUnchecked(int group, String chunkName) throws IOException {
    return bucket.get(folderOf(group) + chunkName);
  }

  /** Null if it is missing or damaged. */
  byte @Nullable [] get(int group, Chunk chunk) throws IOException {
    byte[] bytes = getUnchecked(group, chunk.name());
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
