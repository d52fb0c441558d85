package dev.forkline.replication.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * A replica's term and vote, in the text that Ratis reads. It fills one sector, which is written in
 * place, so a vote costs one sync: journal/syncs-of-an-election.md.
 */
public final class VoteFile implements RaftStorageMetadataFile {
  private static final int SECTOR_BYTES = 512;
  private static final Pattern TEXT =
      Pattern.compile("(?:#.*\\n)*term=(\\d{1,18})\\nvotedFor=([\\w.-]*)\\n");

  private final Path file;
  private volatile RaftStorageMetadata synced = RaftStorageMetadata.getDefault();
  private volatile long lastWriteMillis;

  VoteFile(Path file) {
    this.file = file;
  }

  /**
   * Takes up what the file holds, or else no vote in the log's last term: the file may be damaged
   * like any other, and recovery does not rely on it. It is written anew either way, since the last
   * process may have died before its sync.
   */
  void repair(long lastTerm) throws IOException {
    String text = Files.exists(file) ? new String(Sectors.readable(file), ISO_8859_1) : "";
    var found = TEXT.matcher(text);
    boolean sound = found.matches() && Long.parseLong(found.group(1)) >= lastTerm;
    write(
        RaftStorageMetadata.valueOf(
            sound ? Long.parseLong(found.group(1)) : lastTerm,
            RaftPeerId.valueOf(sound ? found.group(2) : "")),
        sound);
  }

  /** Only what would outlast a power cut. */
  @Override
  public RaftStorageMetadata getMetadata() {
    return synced;
  }

  @Override
  public synchronized void persist(RaftStorageMetadata vote) throws IOException {
    if (!vote.equals(synced)) {
      long began = System.nanoTime();
      write(vote, true);
      lastWriteMillis = NANOSECONDS.toMillis(System.nanoTime() - began);
    }
  }

  /** How long the last term or vote took to save. */
  public long lastWriteMillis() {
    return lastWriteMillis;
  }

  private void write(RaftStorageMetadata vote, boolean mayOverwrite) throws IOException {
    String fields = "\nterm=" + vote.getTerm() + "\nvotedFor=" + vote.getVotedFor() + "\n";
    String padding = " ".repeat(Math.max(0, SECTOR_BYTES - 1 - fields.length()));
    byte[] bytes = ("#" + padding + fields).getBytes(ISO_8859_1);
    if (mayOverwrite && bytes.length == SECTOR_BYTES && file.toFile().length() == SECTOR_BYTES) {
      try (var channel = FileChannel.open(file, WRITE)) {
        for (var rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
          channel.write(rest);
        }
        channel.force(false);
      }
    } else {
      Disk.replace(file, bytes);
    }
    synced = vote;
  }
}
