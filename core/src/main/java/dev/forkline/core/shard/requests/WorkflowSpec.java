package dev.forkline.core.shard.requests;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.port.RunbookVersion;
import dev.forkline.core.protocol.Particulars;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.progress.SubmissionCheck;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.model.Labels;
import dev.forkline.runbook.model.Runbook;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a new workflow runs, and by what it is found.
 *
 * @param version null below the sixth format
 * @param labels null if there are none
 */
record WorkflowSpec(
    Program program,
    @Nullable Integer rules,
    @Nullable Integer version,
    @Nullable Map<String, String> labels) {
  /** The submission cannot start. */
  static final class RefusedException extends Exception {
    private static final long serialVersionUID = 1;

    final transient Reply reply;

    RefusedException(Reply reply) {
      super(null, null, false, false);
      this.reply = reply;
    }
  }

  /** A resume keeps them all. */
  static WorkflowSpec of(Context context, Request.Inherit inherit) throws RefusedException {
    Submission from = inherit.from();
    check(context, inherit.submit(), inherit.program(), from.rules());
    return new WorkflowSpec(inherit.program(), from.rules(), from.version(), from.labels());
  }

  static WorkflowSpec of(Context context, Request.Submit submit) throws RefusedException {
    Particulars given = requireNonNullElse(submit.particulars(), Particulars.NONE);
    RunbookVersion.Fit version = version(context.node.catalog(), submit, given);
    Integer rules = Dialect.SORTING.rules();
    check(context, submit, version == null ? null : version.program(), rules);
    Program program = requireNonNull(version).program();
    return context.hasFormat(Formats.SIXTH)
        ? new WorkflowSpec(
            program, rules, version.number(), labels(context, submit, program, given))
        : new WorkflowSpec(program, rules, null, null);
  }

  private static void check(
      Context context, Request.Submit submit, @Nullable Program program, @Nullable Integer rules)
      throws RefusedException {
    Reply unfit =
        SubmissionCheck.refusal(
            context, submit.key(), submit.runbook(), program, submit.input(), rules);
    if (unfit != null) {
      throw new RefusedException(unfit);
    }
    // The node that was asked may hear of the upgrade's end a moment before this one.
    if (submit.particulars() != null && !context.hasFormat(Formats.SIXTH)) {
      throw refused(Reply.Cause.OVERLOADED, "The upgrade is just ending. Ask again.");
    }
  }

  private static RunbookVersion.@Nullable Fit version(
      Catalog catalog, Request.Submit submit, Particulars given) throws RefusedException {
    String namespace = submit.key().namespace();
    if (given.version() != null && !catalog.isCurrent()) {
      throw refused(Reply.Cause.OVERLOADED, "The runbook's versions may have changed. Ask again.");
    }
    RunbookVersion.Fit latest = catalog.latestVersion(namespace, submit.runbook());
    Integer wanted = given.version();
    if (latest == null || wanted == null || wanted == latest.number()) {
      return latest;
    }
    if (!given.byAdmin()) {
      throw refused(
          Reply.Cause.FORBIDDEN,
          "The latest version of runbook \"%s\" is %d. Only an admin may start another."
              .formatted(submit.runbook(), latest.number()));
    }
    return switch (catalog.olderVersion(namespace, submit.runbook(), wanted)) {
      case RunbookVersion.Fit fit -> fit;
      case RunbookVersion.Unfit(var reason) ->
          throw refused(
              Reply.Cause.INVALID,
              "Version %d of runbook \"%s\" %s".formatted(wanted, submit.runbook(), reason));
    };
  }

  private static @Nullable Map<String, String> labels(
      Context context, Request.Submit submit, Program program, Particulars given)
      throws RefusedException {
    Runbook runbook = Runbook.of(program.runbook());
    Set<String> declared = runbook.labels().names();
    if (declared.isEmpty() && given.labels().isEmpty()) {
      return null;
    }
    SortedMap<String, String> all =
        declared.isEmpty()
            ? new TreeMap<>()
            : context
                .node
                .quarantine()
                .surviving(
                    submit.key(), () -> Labels.of(runbook, submit.input()), _ -> new TreeMap<>());
    for (var label : new TreeMap<>(given.labels()).entrySet()) {
      boolean taken = declared.contains(label.getKey());
      if (!taken && all.size() < Labels.MAX_COUNT) {
        all.put(label.getKey(), label.getValue());
      } else if (!given.fromAlert()) {
        String why =
            taken
                ? "is set by the runbook. Choose another name."
                : "is one too many. A workflow has at most %d, with its runbook's."
                    .formatted(Labels.MAX_COUNT);
        throw refused(Reply.Cause.INVALID, "The label \"%s\" %s".formatted(label.getKey(), why));
      }
    }
    return all.isEmpty() ? null : Collections.unmodifiableMap(all);
  }

  private static RefusedException refused(Reply.Cause cause, String message) {
    return new RefusedException(new Reply.Refused(cause, message));
  }
}
