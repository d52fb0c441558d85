package dev.forkline.faults.cluster;

import dev.forkline.faults.record.Clock;
import java.nio.file.Path;

/** A coordinator's own file system, in an image file, which can fill up, stall and lose power. */
final class Volume {
  private static final String SIZE = "16G";

  private final Path image;
  private final Path mount;

  /**
   * Every fault is aimed at this directory. It exists only inside the image, so with nothing
   * mounted a fault fails, and cannot strike the machine's own disk.
   */
  private final Path inside;

  Volume(Path mount) {
    this.mount = mount;
    this.image = Path.of(mount + ".img");
    this.inside = mount.resolve("inside");
    Shell.run("mkdir", "-p", mount.toString());
    Shell.run("mkfs.ext4", "-q", "-m0", image.toString(), SIZE);
    mount();
    Shell.run("mkdir", inside.toString());
  }

  Path data() {
    return inside.resolve("data");
  }

  void sync() {
    Shell.run("sync", "--file-system", inside.toString());
  }

  /** Takes all the free space but about {@code spare} bytes, for a time. */
  void fill(long spare, long millis) {
    String filler = inside.resolve("filler").toString();
    long length = Math.max(1, inside.toFile().getUsableSpace() - spare);
    // It fails if the node took some of that space first, and the disk is then just as full.
    Shell.run("sh", "-c", "fallocate -l $1 \"$0\" || test -s \"$0\"", filler, "" + length);
    Clock.sleep(millis);
    Shell.run("rm", filler);
  }

  /** Blocks every write for a time. One shell does it all, so the thaw outlives this process. */
  void stall(long millis) {
    String script = "fsfreeze -f \"$0\" && { sleep $1; fsfreeze -u \"$0\"; }";
    Shell.run("sh", "-c", script, inside.toString(), "" + millis / 1000.0);
  }

  /** Lets writes through only a few times a second. */
  void crawl(long millis) {
    for (long until = Clock.now() + 1000 * millis; Clock.now() < until; ) {
      stall(400);
    }
  }

  /** From now on nothing reaches the image, so whatever was not synced is lost. */
  void cutPower() {
    Shell.run("xfs_io", "-x", "-c", "shutdown", inside.toString());
  }

  /** Its node must have exited. */
  void restorePower() {
    Shell.run("umount", mount.toString());
    mount();
  }

  private void mount() {
    Shell.run("mount", "-o", "loop,discard", image.toString(), mount.toString());
  }
}
