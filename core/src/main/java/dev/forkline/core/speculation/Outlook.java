package dev.forkline.core.speculation;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.port.Admission;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Invocation;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.tool.Tool;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a planner may know of one workflow. */
public interface Outlook {
  Submission submission();

  Runbook runbook();

  /** The definition that a call of this step would use now. */
  Tool tool(Step step);

  /** The definition with which the workflow began. */
  Tool pinnedTool(Step step);

  /** The {@link dev.forkline.core.port.Catalog#edition} of the definitions. */
  long toolsEdition();

  /** The index of the first step that is not confirmed. Its own calls need no plan. */
  int turn();

  /** The input and the views of the confirmed steps. */
  Scope scope();

  /**
   * Names a read as if no barrier lay between the turn and it. If one does, the call is wasted. A
   * barrier is a wait, an approval, or a write that affects the tool, unless it is skipped. For a
   * live read, every earlier step is one.
   */
  Version version(Step step, Json args);

  /** The same for each of a step's items, in order. */
  default List<Version> versions(Step step, List<Invocation> items) {
    if (items.size() == 1) {
      return List.of(version(step, items.getFirst().args()));
    }
    var equal = new EqualItems();
    return items.stream()
        .map(item -> version(step, item.args()).inRound(equal.before(item.args())))
        .toList();
  }

  /** The call for a version; null if none was asked for. */
  @Nullable Call call(Version version);

  /** The call for the {@link #version} of these arguments. */
  default @Nullable Call call(Step step, Json args) {
    return call(version(step, args));
  }

  /** The calls of the steps that are not confirmed, refuted ones too. */
  Collection<? extends Call> calls();

  /** See {@link dev.forkline.core.guard.CallGate#busyness}. */
  double busyness(Tool tool);

  /** How much speculation the node has time for now. */
  Admission.Luxury luxury();

  /** Whether its expressions have proved too dear to be evaluated on guesses, or to learn from. */
  boolean isTooDear();

  /**
   * The result of an evaluation that may be dear; null while another thread is at it. Any other
   * evaluation fails once the plan has used up its ration.
   *
   * @param what equal only for work that gives the same result
   */
  <T> @Nullable T workOut(Step step, Object what, Class<T> type, Supplier<T> work);

  /** The attempts at one version. */
  interface Call {
    Version version();

    /** Whether its step's turn has come, and the step waits for this very call. */
    boolean isInTurn();

    /** Whether it has cost its tool nothing, since it only uses another workflow's call. */
    default boolean isFree() {
      return false;
    }

    /** How many attempts are at the tool now, with any of another workflow's that it has joined. */
    int open();

    /** How many workflows a hedge would help; 0 if another workflow has seen to one. */
    default int waiting() {
      return 1;
    }

    /** When the attempt that gave the result was sent, or else the oldest open one. */
    long sentAt();

    /** From when all its open attempts seem to have been dropped; the end of time if never. */
    long lostAt();

    /** How many attempts it has made. */
    int tries();

    /** Whether a cache may have kept its reply; null unless an attempt of its own has succeeded. */
    @Nullable Boolean cacheable();

    /** The tool's time for the result. */
    long tookMillis();

    /** The real output; null until it has arrived. */
    @Nullable Json output();

    /** The output, cut down by {@link Step#view}. Not for an item of a {@code for_each} step. */
    @Nullable JsonNode view();

    /** Whether the tool refused it for good. */
    boolean hasFailed();
  }
}
