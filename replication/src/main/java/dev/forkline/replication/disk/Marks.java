package dev.forkline.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.sun.security.auth.module.UnixSystem;
import dev.forkline.replication.HostConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.apache.ratis.thirdparty.com.google.common.hash.Hashing;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that holds a node's {@link Mark}s. It is in the machine's memory, so it outlasts the
 * process, and no copy of a disk has it. Without it, a replica that crashes needs more answers.
 */
public final class Marks implements Closeable {
  public static final Marks NONE = new Marks(null, null);

  private static final Logger LOG = LoggerFactory.getLogger(Marks.class);
  private static final Path MEMORY = Path.of("/dev/shm");

  private final @Nullable Path path;

  /** An interrupt would close a channel for every replica. */
  private final @Nullable RandomAccessFile file;

  private Marks(@Nullable Path path, @Nullable RandomAccessFile file) {
    this.path = path;
    this.file = file;
  }

  /** None if this machine has no place for them that only this user can write. */
  public static Marks inMemory(HostConfig config) {
    try {
      String place = config.dataDir().toAbsolutePath().normalize().toString();
      String name = config.bind().getPort() + "-" + Hashing.sha256().hashString(place, UTF_8);
      return at(ownFolder().resolve(name));
    } catch (IOException e) {
      LOG.warn("After a crash, this node will wait for every other replica: {}", e.toString());
      return NONE;
    }
  }

  public static Marks at(Path path) throws IOException {
    var file = new RandomAccessFile(path.toFile(), "rw");
    if (file.getChannel().tryLock() == null) {
      file.close();
      throw new IOException("another node is using " + path);
    }
    return new Marks(path, file);
  }

  private static Path ownFolder() throws IOException {
    long user = new UnixSystem().getUid();
    var ownerOnly = PosixFilePermissions.fromString("rwx------");
    Path folder = MEMORY.toRealPath().resolve("forkline-" + user);
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(ownerOnly));
    if (!Files.getFileStore(folder).type().equals("tmpfs")
        || !Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS).equals((int) user)
        || !Files.getPosixFilePermissions(folder, NOFOLLOW_LINKS).equals(ownerOnly)) {
      throw new IOException(folder + " is not in memory, or not this user's alone");
    }
    return folder;
  }

  /** Leaves {@code into} as it is if the group has no mark. */
  synchronized void read(int group, byte[] into) throws IOException {
    if (file != null && offset(group) + Mark.BYTES <= file.length()) {
      file.seek(offset(group));
      file.readFully(into);
    }
  }

  /** A kill cannot tear it, since it is one write within one page. */
  synchronized void write(int group, byte[] mark) throws IOException {
    try {
      if (file != null) {
        file.seek(offset(group));
        file.write(mark);
      }
    } catch (IOException full) {
      delete(); // Having no mark is safe, and having an old one is not.
    }
  }

  /** The numbers of groups can be negative. */
  private static long offset(int group) {
    return Mark.BYTES * Integer.toUnsignedLong((group << 1) ^ (group >> 31));
  }

  /** No later start finds a mark, whatever is still written. */
  public void delete() throws IOException {
    if (path != null) {
      Files.deleteIfExists(path);
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
