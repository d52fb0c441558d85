package dev.forkline.replication.ratis;

import dev.forkline.replication.disk.LogFiles;
import java.io.IOException;
import java.util.OptionalLong;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the term and the vote, and meanwhile makes the segment that a new term needs. Ratis would
 * make it for the term's first entry, which would then wait for three more syncs.
 */
record TermOpener(RaftServer.Division division, LogFiles files) implements RaftStorageMetadataFile {
  private static final Logger LOG = LoggerFactory.getLogger(TermOpener.class);

  @Override
  public RaftStorageMetadata getMetadata() {
    return files.vote().getMetadata();
  }

  @Override
  public void persist(RaftStorageMetadata vote) throws IOException {
    if (vote.getTerm() > getMetadata().getTerm()) {
      // A vote must not wait for the log's lock.
      Thread.ofPlatform().daemon().name("next-segment").start(() -> openSegment(vote.getTerm()));
    }
    files.vote().persist(vote);
  }

  /** Nothing rests on this: the term's first entry does what is left, or meets the failure. */
  private void openSegment(long term) {
    try {
      OptionalLong first = RatisInternals.rollSegment(division.getRaftLog(), term);
      if (first.isPresent()) {
        files.syncSegmentNameOnceMade(first.getAsLong());
      }
    } catch (IOException e) {
      LOG.debug("{} has no segment for term {} yet", division.getMemberId(), term, e);
    }
  }
}
