package dev.forkline.runbook.tool;

import dev.forkline.runbook.tool.Endpoint.OnReply;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one read follows a query that its tool runs in the background. The tool's own request submits
 * the query.
 *
 * @param id picks the job's id from the reply to that
 * @param done whether a poll's reply says that the job has succeeded
 * @param failed whether, or why, it says that the job has failed
 * @param fetch null if the last poll's reply is the result
 * @param everyMillis the pause between polls, or 0 to let it grow with the job's age
 * @param deduplicates whether a submit carries a key, so that sending it again starts no other job
 */
public record Job(
    OnReply id,
    Endpoint poll,
    OnReply done,
    @Nullable OnReply failed,
    @Nullable Endpoint fetch,
    @Nullable Endpoint cancel,
    long everyMillis,
    boolean deduplicates) {
  public Stream<Endpoint> requests() {
    return Stream.of(poll, fetch, cancel).filter(Objects::nonNull);
  }

  Stream<OnReply> expressions() {
    return Stream.of(id, done, failed).filter(Objects::nonNull);
  }
}
