package dev.forkline.core.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the next leader must know of the turn in hand, besides its {@link Phase} and its writes. It
 * ends with the turn.
 */
public sealed interface TurnState {
  None NONE = new None();

  /** Nothing, as for a wait or an approval, whose phase tells all. */
  record None() implements TurnState {}

  /** A read that has been retried, or that polls. */
  record Reading(@Nullable List<Progress.Retry> retries, Progress.@Nullable Round round)
      implements TurnState {}

  /** Writes that go one at a time, once a doubt has been shown. */
  record Writing(Progress.@Nullable Numbering numbering, Progress.@Nullable KeyWait keyWait)
      implements TurnState {}

  /** Writes that go side by side, until the last of their steps is confirmed. */
  record Grouped(List<GroupMember> members) implements TurnState {}
}
