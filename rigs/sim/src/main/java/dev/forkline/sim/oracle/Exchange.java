package dev.forkline.sim.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.Glimpse;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.script.ScriptStep;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One request to a tool, and what truly became of it. */
public final class Exchange {
  /** Marks a value that a planner invented, and no tool ever gave. */
  public static final String INVENTED = "INVENTED";

  final int number;
  final ToolCall call;
  final Tool tool;
  final WorkerId worker;
  final long sentAt;
  final int step;

  /** When its worker took it on. Its leader could hold it back no longer. */
  long arrivedAt;

  /** Whether its worker was paused between its last look at the deadline and the sending. */
  boolean overdue;

  /** The body that the tool made, whether or not it arrived. For a write, its effect. */
  @Nullable Json body;

  /** What its worker first made of it. */
  @Nullable Outcome outcome;

  long answeredAt = Long.MAX_VALUE;

  /** When its worker had the outcome. */
  long endedAt = Long.MAX_VALUE;

  /** The running copy of its request for which its tool refused it, and when. */
  @Nullable Exchange turnedAwayFor;

  long turnedAwayAt;

  @Nullable Glimpse glimpse;

  /** Whether it only repeats a read, to learn of caches. */
  boolean probe;

  /** Whether a cache answered it, or its buster changed the answer. */
  boolean misled;

  boolean hung;
  boolean garbled;
  boolean doomed;

  Exchange(int number, ToolCall call, WorkerId worker, long sentAt) {
    this.number = number;
    this.call = call;
    this.tool = Tool.of(call.tool());
    this.worker = worker;
    this.sentAt = sentAt;
    step = ScriptStep.indexOf(call.step());
  }

  /** Names it in its reply, so that a committed output leads back to it. */
  public String name() {
    return "#" + number + "#";
  }

  public ToolCall call() {
    return call;
  }

  public Tool tool() {
    return tool;
  }

  public boolean isProbe() {
    return probe;
  }

  public void misled() {
    misled = true;
  }

  public void garbles() {
    garbled = true;
  }

  public void turnedAway(Exchange running, long now) {
    turnedAwayFor = running;
    turnedAwayAt = now;
  }

  /** Whether both are reads that are the same to their tool. */
  public boolean isCopyOf(Exchange other) {
    return call.idempotencyKey() == null
        && (tool.pool() == null
            || call.workflow().namespace().equals(other.call.workflow().namespace()))
        && call.args().equals(other.call.args())
        && isRequestOf(other.tool);
  }

  public void hangs() {
    hung = true;
  }

  /** The tool has finished with it, and will change nothing more for it. */
  public void answered(long now) {
    answeredAt = now;
  }

  public void ended(Outcome first, long now) {
    endedAt = now;
    outcome = first;
  }

  /** Whether the definition makes this request too, whatever its limits and times. */
  boolean isRequestOf(Tool other) {
    JsonNode ours = tool.source().tree();
    JsonNode theirs = other.source().tree();
    // One address in two pools names two servers.
    return Stream.of("name", "pool", "url", "query", "job")
        .allMatch(field -> ours.path(field).equals(theirs.path(field)));
  }

  public boolean isOpen(long now) {
    return answeredAt > now;
  }

  /** Whether it counts against its tool's limit, even if its worker is paused or dead. */
  boolean holdsAPlace(long now) {
    return !overdue && isOpen(now) && now < sentAt + tool.timeoutMillis();
  }

  /** Whether its worker knows that nothing happened. */
  boolean isKnownHarmless() {
    return outcome instanceof Outcome.NotApplied || outcome instanceof Outcome.Rejected;
  }

  @Override
  public String toString() {
    return name() + " " + call + " " + tool.name() + call.args();
  }
}
