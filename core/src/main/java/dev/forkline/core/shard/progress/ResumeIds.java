package dev.forkline.core.shard.progress;

import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.state.Migrations;
import dev.forkline.core.state.Submission;

/** The ids of resumed workflows. Each follows from that of the workflow that failed. */
public final class ResumeIds {
  private static final int MAX_STEM_CHARS = 160;
  private static final String MARK = ":r";

  private ResumeIds() {}

  /** "inc-1" becomes "inc-1:r1", and that "inc-1:r2". */
  public static String next(Submission from) {
    return next(from.key().id(), from.resumedFrom() != null);
  }

  /** The same for a workflow whose submission has gone, so that only its id tells what it was. */
  public static String likelyNext(String id) {
    return next(id, id.matches(".+" + MARK + "\\d{1,9}"));
  }

  private static String next(String id, boolean isResume) {
    if (isResume) {
      int number = id.lastIndexOf(MARK) + MARK.length();
      return id.substring(0, number) + (Integer.parseInt(id.substring(number)) + 1);
    }
    String stem = id.length() > MAX_STEM_CHARS ? id.substring(0, 128) + Digests.of(id) : id;
    return stem + MARK + 1;
  }

  /** Whether its {@code workflow} is that of a resume, as an earlier release made them. */
  public static boolean seesAResume(Submission it) {
    return it.resumedFrom() != null
        && Migrations.hasFirstRules(it)
        && ConfirmedValues.originOf(it).id().matches(".+" + MARK + "\\d+");
  }
}
