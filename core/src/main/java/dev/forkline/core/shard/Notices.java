package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.Progress.OwedNotice;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Notice;
import dev.forkline.runbook.Scope;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells someone, through a runbook's own tool, that a workflow has failed or is in doubt. The batch
 * of its cause logs the notice as a write of its own or, while that is being worked out, as owed.
 */
final class Notices {
  private final Run run;
  private final Services services;
  private final Context context;
  private final Prefix prefix;

  /** An inherited one may have been owed in a backup too, and sent by its cluster. */
  private boolean owedHere;

  Notices(Run run, Services services) {
    this.run = run;
    this.services = services;
    context = services.context();
    prefix = run.prefix();
  }

  /** Whether {@link #send} would be quick. If not, the workflow is woken once it would be. */
  boolean isReady(OwedNotice news) {
    Notice notice = noticeOf(news);
    return notice == null || args(notice, news) != null;
  }

  /** Returns false if the notice is owed instead. The workflow is then woken to {@link #pay} it. */
  boolean send(OwedNotice news) {
    boolean mayOwe = context.hasFormat(Formats.THIRD) && run.progress().owedNotice() == null;
    if (mayOwe && !isReady(news)) {
      owedHere = true;
      run.logbook().owe(news);
      return false;
    }
    begin(news, news.cleared());
    return true;
  }

  /** Sends the notice that is owed, if it has been worked out. */
  boolean pay(OwedNotice news) {
    boolean ready = isReady(news);
    if (ready) {
      payNow(news);
    }
    return ready;
  }

  /** The same, however long that holds the leader. */
  void payNow(OwedNotice news) {
    begin(news, run.isCleared() || (owedHere && news.cleared()));
    run.logbook().owe(null);
  }

  private void begin(OwedNotice news, boolean cleared) {
    Notice notice = noticeOf(news);
    if (notice == null) {
      return;
    }
    String name = WriteId.NOTICE_PREFIX + context.nextName();
    Evaluated ready = args(notice, news);
    Evaluated args =
        ready != null ? ready : notice.args(prefix.scopeOfNotices(), news.step(), news.reason());
    run.reads().errands().drop(Integer.MAX_VALUE, errand(notice, news));
    if (args.value() == null) {
      reportLost(context, prefix.writeId(name, 0), requireNonNull(args.error()));
      return;
    }
    services
        .writes()
        .begin(
            prefix.order(name, 0, prefix.tool(notice.tool()), args.value(), null), true, cleared);
  }

  private @Nullable Notice noticeOf(OwedNotice news) {
    if (prefix.submission().dryRun()) {
      return null;
    }
    return news.ofFailure() ? prefix.runbook().onFailure() : prefix.runbook().onDoubt();
  }

  private @Nullable Evaluated args(Notice notice, OwedNotice news) {
    Scope scope = prefix.scopeOfNotices();
    // A step that has failed reads as null, as one that was not reached does.
    return run.reads()
        .errands()
        .get(
            Integer.MAX_VALUE,
            errand(notice, news),
            Evaluated.class,
            () -> notice.args(scope, news.step(), news.reason()));
  }

  private static Object errand(Notice notice, OwedNotice news) {
    return List.of(notice, news.step(), news.reason());
  }

  static void reportLost(Context context, WriteId notice, String reason) {
    context.journal.eventually(
        notice.workflow().namespace(), () -> context.emit(new Effect.NoticeLost(notice, reason)));
  }
}
