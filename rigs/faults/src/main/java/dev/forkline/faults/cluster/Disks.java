package dev.forkline.faults.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Random;

/** Damages the data directory of a coordinator that is not running. */
final class Disks {
  private static final int FILES_CORRUPTED = 6;

  private Disks() {}

  static void wipe(Node node) {
    Shell.run("rm", "-rf", node.data().toString());
  }

  /** A machine that loses power loses the node's marks too. */
  static void clearMemory(Node node) {
    try {
      byte[] place = node.data().resolve("replication").toString().getBytes(UTF_8);
      String name = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(place));
      Shell.run("sh", "-c", "rm -f /dev/shm/forkline-$(id -u)/*-" + name);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }

  static void keepCopy(Node node) {
    Shell.run("rm", "-rf", copyOf(node).toString());
    Shell.run("cp", "-a", node.data().toString(), copyOf(node).toString());
  }

  static boolean hasCopy(Node node) {
    return Files.exists(copyOf(node));
  }

  static void rollBack(Node node) {
    wipe(node);
    Shell.run("mv", copyOf(node).toString(), node.data().toString());
  }

  /** Overwrites a few bytes of some files, and cuts others short. Returns what it did. */
  static String corrupt(Node node, Random random) {
    try (var tree = Files.walk(node.data())) {
      var files =
          new ArrayList<>(
              tree.filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
                  .sorted()
                  .toList());
      Collections.shuffle(files, random);
      var damage = new ArrayList<String>();
      for (Path file : files.subList(0, Math.min(FILES_CORRUPTED, files.size()))) {
        damage.add(node.data().relativize(file) + corrupt(file, random));
      }
      return damage.toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String corrupt(Path path, Random random) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      long offset = random.nextLong(file.length());
      if (random.nextBoolean()) {
        file.setLength(offset);
        return " cut at " + offset;
      }
      byte[] noise = new byte[(int) Math.min(8, file.length() - offset)];
      random.nextBytes(noise);
      file.seek(offset);
      file.write(noise);
      return " overwritten at " + offset;
    }
  }

  private static Path copyOf(Node node) {
    return Path.of(node.data() + ".older");
  }
}
