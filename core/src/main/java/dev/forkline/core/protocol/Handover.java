package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import java.util.List;

/**
 * What a pending alert's preparation has read, on its way to the shard of the alert's workflow. Its
 * times are on the clock of the leader that prepared it.
 *
 * @param request a digest of the program and the input that it was prepared for
 */
@Since(Formats.SECOND)
public record Handover(String request, long preparedAt, List<Read> reads) {

  /**
   * A real, successful reply.
   *
   * @param shared whether the preparation had it from another workflow's call
   */
  @Since(Formats.SECOND)
  public record Read(Version version, Json output, long sentAt, long tookMillis, boolean shared) {}
}
