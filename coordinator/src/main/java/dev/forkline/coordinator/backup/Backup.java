package dev.forkline.coordinator.backup;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.Peers;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletionException;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Streams a {@link Cut} into one zip file. */
public final class Backup {
  private Backup() {}

  /** Blocks until all is written. It leaves {@code out} open, and unfinished after a failure. */
  public static void write(
      Peers peers, MetadataCopy metadata, String token, ClusterClock clock, OutputStream out)
      throws IOException {
    try (Cut cut = Cut.take(peers, metadata, clock)) {
      // By bytes, since one file may take longer than leaders keep an unwanted checkpoint.
      var zip = new ZipOutputStream(new ProgressStream(out, cut::isStillWanted));
      zip.putNextEntry(new ZipEntry(Manifest.ENTRY));
      zip.write(cut.manifest(token));
      zip.closeEntry();
      zip.setLevel(Deflater.NO_COMPRESSION); // The stores' files are compressed already.
      zip.putNextEntry(new ZipEntry(Manifest.VOLUMES_ENTRY));
      cut.metadata().catalog().volumes().writeTo(new BufferedOutputStream(zip), metadata.shelf());
      for (SendingOrder.Entry file : SendingOrder.of(cut.checkpoints())) {
        zip.putNextEntry(new ZipEntry("shard-" + file.checkpoint().shard() + "/" + file.name()));
        copy(peers, file.checkpoint(), file.name(), file.size(), zip);
      }
      zip.finish();
    } catch (CompletionException e) {
      throw Cut.failed(e);
    }
  }

  private static void copy(
      Peers peers, Checkpoints.Taken taken, String file, long size, OutputStream out)
      throws IOException {
    for (long offset = 0; offset < size; ) {
      var read = new Checkpoints.Read(taken.checkpoint(), file, offset);
      byte[] piece =
          peers
              .ask(taken.coordinator(), Checkpoints.READ, read, Cut.PATIENCE_MILLIS)
              .join()
              .bytes();
      if (piece.length == 0) {
        throw new IOException(file + " on " + taken.coordinator() + " has been cut short.");
      }
      out.write(piece);
      offset += piece.length;
    }
  }
}
