package org.apache.ratis.server.storage;

import java.io.File;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.util.SizeInBytes;
import org.jspecify.annotations.NullMarked;

/**
 * Ratis's storage, without two syncs that each change of leader would wait for. It is in this
 * package because the constructor that it needs is not public.
 */
@NullMarked
public final class ForklineStorage extends RaftStorageImpl {
  private final RaftStorageMetadataFile vote;

  private ForklineStorage(File dir, RaftStorageMetadataFile vote) {
    super(dir, SizeInBytes.ZERO, StartupOption.RECOVER, CorruptionPolicy.getDefault());
    this.vote = vote;
  }

  /** The directory must hold a log that has been repaired. */
  public static RaftStorageImpl open(File dir, RaftStorageMetadataFile vote) throws IOException {
    var storage = new ForklineStorage(dir, vote);
    storage.initialize();
    return storage;
  }

  @Override
  public RaftStorageMetadataFile getMetadataFile() {
    return vote;
  }

  /** Only a start reads that file, and each start first makes it anew from the snapshot. */
  @Override
  public void writeRaftConfiguration(LogEntryProto members) {}
}
