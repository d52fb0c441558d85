package dev.forkline.core.state;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * An unsettled write of a {@code together}, or of an {@code at_once}.
 *
 * @param index its place in the list of an {@code at_once}
 * @param numbering set once it has shown a doubt
 * @param keyWaitSince when it began to wait for another write's shared key
 * @param askAfter the id of the {@link Restore} whose old cluster may have made it. No word on
 *     another member covers it, since they leave at once.
 */
@Since(Formats.FOURTH)
public record GroupMember(
    String step,
    @Nullable Integer index,
    Progress.@Nullable Numbering numbering,
    @Nullable Long keyWaitSince,
    @Nullable String askAfter) {
  /** Begins the error of one that was stopped while it had yet to ask. It is stored. */
  public static final String UNASKED = "it was not sent by this cluster";

  public GroupMember(String step, @Nullable Integer index) {
    this(step, index, null, null, null);
  }

  /** Only the record of a stopped member has no arguments, so no tool has worded its error. */
  static boolean wasStoppedUnasked(StepRecord item) {
    return item.args() == null && item.error() != null && item.error().startsWith(UNASKED);
  }

  static boolean hadFailed(StepRecord item, Restore restore) {
    return item.item() != null
        && item.endsWorkflow()
        && item.timing().confirmedAt() <= restore.at();
  }

  /** As its {@link WriteId} has it. */
  public int item() {
    return index == null ? 0 : index;
  }

  public boolean is(String otherStep, int otherItem) {
    return item() == otherItem && step.equals(otherStep);
  }

  public GroupMember waitingSince(@Nullable Long since) {
    return new GroupMember(step, index, numbering, since, askAfter);
  }

  public GroupMember askingAfter(@Nullable String restore) {
    return new GroupMember(step, index, numbering, keyWaitSince, restore);
  }

  /** The same, with a number for this doubt. */
  public GroupMember doubting(Doubt doubt) {
    return new GroupMember(
        step, index, Progress.Numbering.next(numbering, doubt), keyWaitSince, askAfter);
  }

  /** Of the doubt that it has last been {@link #doubting}. */
  public ShownDoubt show(Doubt doubt) {
    int offset = requireNonNull(numbering).offset();
    return new ShownDoubt(step, index, doubt.plus(offset), offset);
  }
}
