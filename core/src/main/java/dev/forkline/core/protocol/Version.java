package dev.forkline.core.protocol;

import dev.forkline.core.state.Glimpse;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * Names one read's output by its content, so the name is the same under every leader.
 *
 * @param nonce the workflow's {@link Submission#nonce}
 * @param round counts the polls of an {@code until} step; below 0 for a {@link Glimpse}
 * @param tool the digest of the tool's definition
 * @param args canonical; they may rest on a guess, so {@link #toString} leaves them out
 * @param after the last step that must be committed before the read is sent, or -1
 */
public record Version(
    WorkflowKey workflow, String nonce, int step, int round, String tool, Json args, int after) {
  /** No turn has a round below 0, so no step can ever be confirmed on this version. */
  public Version as(Glimpse kind) {
    return inRound(kind == Glimpse.SCOUT ? -1 : -2);
  }

  /** Null if it names a read that may be committed. */
  public @Nullable Glimpse glimpse() {
    return round >= 0 ? null : round == -1 ? Glimpse.SCOUT : Glimpse.HINT;
  }

  public Version withArgs(Json other) {
    return new Version(workflow, nonce, step, round, tool, other, after);
  }

  public Version withTool(String other) {
    return new Version(workflow, nonce, step, round, other, args, after);
  }

  public Version inRound(int other) {
    return new Version(workflow, nonce, step, other, tool, args, after);
  }

  @Override
  public String toString() {
    return workflow + " step " + step;
  }
}
