package dev.forkline.core.shard.workflow;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.OffThreadEvals;
import dev.forkline.core.shard.turns.LogRoom;
import dev.forkline.core.shard.writes.LostNotices;
import dev.forkline.core.state.Progress.OwedNotice;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.arguments.UnusedArgs;
import dev.forkline.runbook.model.Notice;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Undo;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Works out a loaded workflow's notices, and begins each as a write of its own. */
final class Notices implements Notifier {
  private final OffThreadEvals offThreadEvals;
  private final LogRoom room;
  private final RunParts parts;
  private final Context context;
  private final Prefix prefix;

  /** The last two wake the workflow. */
  Notices(RunParts parts, Prefix prefix, OffThreadEvals offThreadEvals, LogRoom room) {
    this.room = room;
    this.prefix = prefix;
    this.offThreadEvals = offThreadEvals;
    this.parts = parts;
    context = parts.context();
  }

  @Override
  public boolean isReady(OwedNotice news) {
    Notice notice = noticeOf(news);
    if (notice == null) {
      return true;
    }
    Evaluated args = room.isAwaited() ? null : args(notice, news);
    if (args != null && !room.admits(args.value())) {
      offThreadEvals.drop(Integer.MAX_VALUE, errand(notice, news));
      return false;
    }
    return args != null;
  }

  @Override
  public void giveBack() {
    room.giveBack();
  }

  @Override
  public void send(OwedNotice news, boolean cleared) {
    Notice notice = noticeOf(news);
    if (notice == null) {
      return;
    }
    boolean ofUndo = news.step().startsWith(Undo.PREFIX);
    String name =
        news.ending() != null
            ? WriteId.END_NOTICE
            : (ofUndo ? WriteId.UNDO_NOTICE_PREFIX : WriteId.NOTICE_PREFIX) + context.nextName();
    Evaluated ready = args(notice, news);
    Evaluated args = ready != null ? ready : evaluate(notice, prefix.scopeOfNotices(), news);
    offThreadEvals.drop(Integer.MAX_VALUE, errand(notice, news));
    room.giveBack();
    if (args.value() == null) {
      LostNotices.loseUnsent(
          context, prefix.writeId(name, 0), notice.tool(), requireNonNull(args.error()));
      return;
    }
    Tool tool = prefix.tool(notice.tool());
    String misspelt = UnusedArgs.misspeltIn(notice, tool, args.value(), prefix.dialect());
    if (misspelt != null) {
      LostNotices.loseUnsent(context, prefix.writeId(name, 0), notice.tool(), misspelt);
      return;
    }
    Write.Order order = prefix.order(name, 0, tool, args.value(), null);
    if (news.asking() != null) {
      order = order.within(prefix.runbook().includedAround(news.step()));
    }
    parts.writes().begin(order, true, cleared);
  }

  @Override
  public boolean isWanted(OwedNotice news) {
    return noticeOf(news) != null;
  }

  private @Nullable Notice noticeOf(OwedNotice news) {
    if (prefix.submission().dryRun()) {
      return null;
    }
    if (news.asking() != null) {
      Runbook runbook = prefix.runbook();
      return Runbook.termsOf(runbook.steps().get(runbook.indexOf(news.step()))).notice();
    }
    if (news.ending() != null) {
      return prefix.runbook().onEnd();
    }
    return news.ofFailure() ? prefix.runbook().onFailure() : prefix.runbook().onDoubt();
  }

  private @Nullable Evaluated args(Notice notice, OwedNotice news) {
    Scope scope = prefix.scopeOfNotices();
    // A step that has failed reads as null, as one that was not reached does.
    return offThreadEvals.get(
        Integer.MAX_VALUE,
        errand(notice, news),
        Evaluated.class,
        () -> evaluate(notice, scope, news));
  }

  private static Evaluated evaluate(Notice notice, Scope scope, OwedNotice news) {
    Status ending = news.ending();
    Scope seen = ending == null ? scope : scope.endedAs(ending.name().toLowerCase(Locale.ROOT));
    return ending == null || ending == Status.FAILED
        ? notice.args(seen, news.step(), news.reason())
        : notice.args(seen);
  }

  private static Object errand(Notice notice, OwedNotice news) {
    return List.of(notice, news.step(), news.reason(), String.valueOf(news.ending()));
  }
}
