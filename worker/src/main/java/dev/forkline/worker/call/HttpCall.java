package dev.forkline.worker.call;

import static dev.forkline.worker.call.CallThreads.INLINE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.call.Links;
import dev.forkline.runbook.call.RequestException;
import dev.forkline.runbook.call.ToolReply;
import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.runbook.tool.Destination;
import dev.forkline.runbook.tool.Endpoint;
import dev.forkline.worker.auth.Signer;
import dev.forkline.worker.http.Codings;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.RequestEnding;
import dev.forkline.worker.http.ValueRoom;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at an HTTP tool. A write is one request. A read goes on through its redirects and
 * pages, one request after another, within the one time-out.
 */
final class HttpCall {
  private static final int MAX_REDIRECTS = 5;
  private static final long MIN_PAUSE_MILLIS = 500;

  /** Makes the call's request for other arguments. */
  interface Maker {
    ToolRequest requestFor(Json args) throws RequestException;
  }

  private final Http http;
  private final Order first;
  private final RequestRoom requests;
  private final BarredReads.Pass pass;
  private final Signer signer;
  private final Maker maker;
  private final Verdicts.AnswerReader reader;
  private final Executor thread;
  private final Consumer<Outcome> report;
  private final LongConsumer askedToWait;
  private final Paging paging;
  private final Redirects redirects;
  private final @Nullable CacheBuster buster;
  private int redirectsInARow;

  /** Whether those have led to something else than the page, such as a place to sign in. */
  private boolean ledAstray;

  /** Whether a submit has started its job, so that only the request after its 303 may repeat. */
  private boolean jobExists;

  private boolean timedOut;

  HttpCall(
      Http http,
      Order first,
      CallPart part,
      RequestRoom requests,
      Signer signer,
      Maker maker,
      Executor thread,
      Consumer<Outcome> report) {
    this.http = http;
    this.first = first;
    this.requests = requests;
    this.paging = new Paging(part.verdicts());
    this.redirects = part.redirects();
    this.pass = part.pass();
    this.signer = signer;
    this.maker = maker;
    this.reader = part.reader();
    this.askedToWait = part.askedToWait();
    this.thread = thread;
    Long busted = part.call().buster();
    CacheBuster own = busted == null ? null : CacheBuster.of(busted);
    this.buster = own;
    this.report = own == null ? report : outcome -> report.accept(own.unlessItsDoing(outcome));
  }

  void start() {
    try {
      send(first.request(), first.sendBy(), INLINE);
    } catch (RuntimeException e) {
      // The HTTP client throws nothing once it has the request.
      report.accept(failure("the request cannot be signed: " + e.getMessage()));
    }
  }

  private void send(ToolRequest request, long sendBy, Executor when) {

    when.execute(
        () -> {
          String barred = pass.whyBarred();
          if (barred == null) {
            ToolRequest whole = buster == null ? request : buster.on(request);
            Order order = first.then(signer.sign(whole), first.write(), sendBy, first.timeoutAt());
            http.send(order, ending -> ended(request, ending));
          } else {
            report.accept(failure(barred));
          }
        });
  }

  private void ended(ToolRequest request, RequestEnding ending) {
    boolean late = timedOut || first.sending().isOverdue();
    timedOut = ending instanceof RequestEnding.TimedOut;
    signer.heard(ending);
    // Only a reply leaves this thread, so a late one cannot overtake its time-out.
    if (!(ending instanceof RequestEnding.Replied reply)) {
      Outcome failure = paging.verdicts().of(ending);
      if (!jobExists || timedOut || !sendsAgain(request, failure)) {
        report.accept(failure);
      }
      return;
    }
    Consumer<Outcome> told =
        outcome -> {
          Outcome own = Verdicts.unlessOfACopy(outcome, reply);
          report.accept(late ? Verdicts.afterTimeOut(own) : own);
        };
    ReplyRoom room = first.room();
    Executor reading = CallThreads.forReply(reply, room.line(), thread);
    // Only a redirect has an effect, since a tool with pages is never read inline.
    if (reading.equals(INLINE) && !jobExists && !Redirects.STATUSES.contains(reply.status())) {
      Outcome quick = CallThreads.ifQuick(() -> requireNonNull(read(request, reply)));
      if (quick != null && (quick.bytes() <= ByteBudget.SMALL_BYTES || room.isAmple())) {
        told.accept(quick);
        return;
      }
    }
    readWhenThereIsRoom(
        reply,
        reading.equals(INLINE) ? CallThreads.ASIDE.of(room.line()) : reading,
        () -> Optional.ofNullable(read(request, reply)).ifPresent(told));
  }

  /** The call's outcome, or null if another request has been sent. */
  private @Nullable Outcome read(ToolRequest request, RequestEnding.Replied reply) {
    try {
      Outcome broken = paging.verdicts().brokenOff(reply);
      return broken != null ? broken : next(request, paging.verdicts().read(reply));
    } catch (RuntimeException | StackOverflowError e) {
      return Verdicts.unreadable(e);
    }
  }

  /** Inflating, expressions and pages can make an output much larger than the reply that came. */
  private void readWhenThereIsRoom(RequestEnding.Replied reply, Executor reader, Runnable work) {
    ReplyRoom room = first.room();
    Runnable read =
        () -> {
          try (var _ = ValueRoom.take(bytesToParse(reply), room)) {
            work.run();
          }
        };
    boolean mayGrow =
        paging.verdicts().tool().endpoint().output() != null
            || paging.pages() > 0
            || !Codings.of(reply.headers()).isEmpty();
    room.beginWait();
    reader.execute(
        () -> {
          room.endWait();
          int more = Math.max(0, Limits.MAX_OUTPUT_BYTES - reply.body().length);
          if (!mayGrow
              || room.isAmple()
              || paging.verdicts().staysSmall(reply, paging.bytes())
              || room.take(more, () -> reader.execute(read))) {
            read.run();
          }
        });
  }

  private long bytesToParse(RequestEnding.Replied reply) {
    long body =
        Codings.of(reply.headers()).isEmpty() ? reply.body().length : Limits.MAX_OUTPUT_BYTES;
    return body + paging.verdicts().args().size() + paging.cursorBytes();
  }

  private @Nullable Outcome next(ToolRequest request, ToolReply reply) {
    if (buster != null && buster.hasMetACache(reply)) {
      return Outcome.metACache();
    }
    String location =
        Redirects.STATUSES.contains(reply.status()) ? reply.headers().apply("Location") : null;
    if (location != null && !first.write() && !paging.verdicts().isJudged(reply)) {
      return redirect(request, reply.status(), location);
    }
    redirectsInARow = 0;
    Outcome whole = ledAstray ? null : paging.endedBy(reply.status());
    ledAstray = false;
    if (whole != null) {
      return whole;
    }
    Outcome outcome = paging.verdicts().of(reply, reader);
    Endpoint.Pages pages = paging.verdicts().tool().endpoint().pages();
    if (pages != null && outcome instanceof Outcome.Succeeded page) {
      return turnPage(request, paging.after(reply, page.output(), pages));
    }
    return sendsAgain(request, outcome) ? null : outcome;
  }

  /** To start afresh would meet the same limit at the same page, or start a second job. */
  private boolean sendsAgain(ToolRequest request, Outcome outcome) {
    boolean mayPass =
        outcome instanceof Outcome.NotApplied
            ? jobExists || paging.pages() > 0
            : jobExists && outcome instanceof Outcome.Unknown;
    long pause = Math.max(outcome.retryAfterMillis(), MIN_PAUSE_MILLIS);
    if (!mayPass || http.now() + pause >= first.dueAt()) {
      return false;
    }
    askedToWait.accept(outcome.retryAfterMillis());
    send(request, Long.MAX_VALUE, CompletableFuture.delayedExecutor(pause, MILLISECONDS, INLINE));
    return true;
  }

  private @Nullable Outcome redirect(ToolRequest request, int status, String location) {
    if (++redirectsInARow > MAX_REDIRECTS) {
      return failure("the tool redirects more than " + MAX_REDIRECTS + " times");
    }
    if (buster != null || redirects.mustAwaitItsTurn(request, status)) {
      return Outcome.awaitingItsTurn();
    }
    try {
      ToolRequest there = redirects.follow(request, status, location, home());
      jobExists |= status == 303 && redirects.namesItsJob().test(there.target());
      ledAstray |= paging.pages() > 0 && !Redirects.asksForTheSame(there, request);
      send(there, Long.MAX_VALUE, INLINE);
      return null;
    } catch (IllegalArgumentException e) {
      return failure("HTTP " + status + " is not followed: " + e.getMessage());
    }
  }

  private @Nullable Outcome turnPage(ToolRequest request, Paging.Next next) {
    first.room().hold(paging.heldBytes());
    try {
      switch (next) {
        case Paging.End(var outcome) -> {
          return outcome;
        }
        case Paging.Again(var args) -> {
          return askAgain(args);
        }
        case Paging.Follow(var address) -> {
          first.room().hold(paging.heldBytes() + address.length());
          send(Links.follow(request, address, home()), Long.MAX_VALUE, INLINE);
        }
      }
      return null;
    } catch (IllegalArgumentException e) {
      return paging.failure(String.valueOf(e.getMessage()));
    }
  }

  private @Nullable Outcome askAgain(Json args) {
    Runnable later =
        () -> {
          try (var _ = ValueRoom.take(args.size(), first.room())) {
            Optional.ofNullable(askAgain(args)).ifPresent(report);
          }
        };
    try {
      ToolRequest request = maker.requestFor(args);
      if (requests.admits(request, later)) {
        send(request, Long.MAX_VALUE, INLINE);
      }
      return null;
    } catch (RequestException | RuntimeException e) {
      return paging.failure(String.valueOf(e.getMessage()));
    }
  }

  private Destination home() {
    return Destination.of(paging.verdicts().tool().url());
  }

  private Outcome failure(String why) {
    return new Outcome.Rejected(paging.verdicts().quote(why), false);
  }
}
