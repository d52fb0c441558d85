package dev.forkline.worker.call;

import static dev.forkline.worker.call.CallThreads.ASIDE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.core.job.JobMachine;
import dev.forkline.core.job.JobNews;
import dev.forkline.core.job.JobRequest;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.RequestBuilder;
import dev.forkline.runbook.call.ToolReply;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.tool.Job;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.Sending;
import dev.forkline.worker.secret.Keyring;
import dev.forkline.worker.secret.Secrets;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The shell of a {@link JobMachine}, which runs on the worker's thread. Each request is made and
 * signed afresh, since a job can outlast a token.
 */
final class JobCall implements JobMachine.Shell {
  private static final Outcome NO_OUTPUT = new Outcome.Succeeded(Json.NULL, null);

  /** What all of a worker's jobs use. */
  record Means(
      Secrets secrets,
      ScheduledExecutorService loop,
      LongSupplier clock,
      BiConsumer<CallPart, Consumer<Outcome>> sender) {}

  private final ToolCall call;
  private final Tool tool;
  private final Json args;
  private final Job job;
  private final ReplyRoom room;
  private final BarredReads.Pass pass;
  private final Means means;
  private final Keyring keyring;
  private final LongConsumer askedToWait;
  private final Consumer<Outcome> report;
  private final JobClock clock;
  private final JobMachine machine;
  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

  /** Of this attempt alone. An earlier attempt's job may be too old, or cancelled at any time. */
  private final String key = UUID.randomUUID().toString();

  private volatile JsonNode id = NullNode.getInstance();
  private boolean hasAsked;
  private Future<?> timer = CompletableFuture.completedFuture(true);

  JobCall(
      ToolCall call,
      Tool tool,
      ReplyRoom room,
      BarredReads.Pass pass,
      Means means,
      LongConsumer askedToWait,
      Consumer<Outcome> report) {
    this.call = call;
    this.tool = tool;
    this.room = room;
    this.pass = pass;
    this.means = means;
    this.askedToWait = askedToWait;
    this.report = report;
    args = call.args();
    job = requireNonNull(tool.endpoint().job());
    keyring = newKeyring();
    clock = new JobClock(means.clock(), room);
    machine = new JobMachine(tool, this, clock.now());
  }

  /** Completes {@code over} once it makes no more requests, which may be after its report. */
  void start(long deadline, CompletableFuture<Outcome> stopped, CompletableFuture<Boolean> over) {
    var _ = finished.thenAccept(over::complete);
    onLoop(() -> machine.start(deadline - room.waitedMillis()));
    var _ = stopped.thenAccept(outcome -> onLoop(() -> machine.stop(outcome, clock.now())));
  }

  private void onLoop(Runnable event) {
    means
        .loop()
        .execute(
            () -> {
              event.run();
              timer.cancel(false);
              long dueAt = machine.nextWakeAt();
              if (dueAt != JobMachine.NEVER) {
                timer = means.loop().schedule(() -> wake(dueAt), dueAt - clock.now(), MILLISECONDS);
              } else {
                finished.complete(true);
              }
            });
  }

  private void wake(long dueAt) {
    onLoop(
        () -> {
          if (dueAt == machine.nextRequestAt()) {
            clock.pausedUntil(dueAt);
          }
          machine.timePassed(clock.now());
        });
  }

  @Override
  public void report(Outcome outcome) {
    report.accept(outcome);
  }

  @Override
  public void send(JobRequest request, long sendBy, long timeoutAt) {
    room.setNeeded(request != JobRequest.FETCH);
    long deadline =
        sendBy == JobMachine.NEVER ? sendBy : clock.forRequest(sendBy) + clock.delayMillis();
    long dueAt = clock.forRequest(timeoutAt);
    boolean first = !hasAsked;
    hasAsked = true;
    ASIDE.of(call.line()).execute(() -> new RoundTrip(request).send(first, deadline, dueAt));
  }

  private Keyring newKeyring() {
    return means.secrets().keyring(call.workflow().namespace());
  }

  /** One request, and what its reply says of the job. */
  private final class RoundTrip {
    private final JobRequest request;
    private final long delayBeforeMillis = clock.delayMillis();
    private volatile @Nullable JobNews news;

    RoundTrip(JobRequest request) {
      this.request = request;
    }

    void send(boolean first, long sendBy, long timeoutAt) {
      Tool asked =
          switch (request) {
            case SUBMIT -> tool;
            case POLL -> tool.through(job.poll());
            case FETCH -> tool.through(requireNonNull(job.fetch()));
            case CANCEL -> tool.through(requireNonNull(job.cancel()));
          };
      // A result may echo a secret of any earlier request, so those share a keyring. But a cancel
      // may be open beside a poll, and a keyring is for one thread at a time.
      Keyring used = request == JobRequest.CANCEL ? newKeyring() : keyring;
      Dialect dialect = Dialect.of(call.rules());
      means
          .sender()
          .accept(
              new CallPart(
                  call,
                  first,
                  room,
                  new Sending(null),
                  pass,
                  new Verdicts(asked, dialect, args, false, used),
                  ofPage -> RequestBuilder.build(asked, dialect, ofPage, key, id, used::get),
                  new Redirects(
                      request == JobRequest.CANCEL ? id.asText() : null,
                      request == JobRequest.SUBMIT && call.isEarly() && !tool.isUncached(),
                      target ->
                          request == JobRequest.SUBMIT
                              && JobAddresses.include(target, tool, dialect, args)),
                  request == JobRequest.FETCH ? Verdicts::fetched : this::read,
                  askedToWait,
                  sendBy,
                  timeoutAt),
              this::ended);
    }

    private void ended(Outcome outcome) {
      if (outcome.retryAfterMillis() > 0) {
        askedToWait.accept(outcome.retryAfterMillis());
      }
      JobNews heard = newsOf(outcome);
      // Otherwise the room of every poll's reply would be held until the job ends.
      room.hold(
          heard instanceof JobNews.Over(Outcome last) ? last.bytes() : 2L * id.asText().length());
      onLoop(
          () -> {
            if (heard instanceof JobNews.Running && request == JobRequest.SUBMIT) {
              clock.jobStarted();
            } else if (heard instanceof JobNews.Running) {
              clock.jobOutlasted(delayBeforeMillis);
            }
            machine.heard(request, heard, clock.now());
          });
    }

    private JobNews newsOf(Outcome outcome) {
      JobNews read = news;
      if (read != null) {
        return read;
      }
      return outcome instanceof Outcome.Succeeded
          ? new JobNews.Over(outcome)
          : new JobNews.Trouble(outcome);
    }

    private Outcome read(Verdicts verdicts, ToolReply reply) {
      try {
        if (request == JobRequest.SUBMIT) {
          news = submitted(verdicts, reply);
        } else if (request == JobRequest.POLL) {
          news = polled(verdicts, reply);
        }
        return NO_OUTPUT;
      } catch (ExpressionException e) {
        return rejected(
            verdicts.quote(String.valueOf(e.getMessage())) + "; " + verdicts.describe(reply));
      }
    }

    private JobNews submitted(Verdicts verdicts, ToolReply reply) {
      JsonNode named = verdicts.replies().jobId(job, reply);
      if (named != null) {
        id = named;
        return new JobNews.Running();
      }
      // Some tools answer a quick query at once, and keep no job for it.
      JobNews ended = job.fetch() == null ? polled(verdicts, reply) : null;
      return ended instanceof JobNews.Over
          ? ended
          : new JobNews.Over(rejected("the reply names no job; " + verdicts.describe(reply)));
    }

    private JobNews polled(Verdicts verdicts, ToolReply reply) {
      String failure = verdicts.replies().failure(job, reply);
      if (failure != null) {
        String why = failure.isEmpty() ? verdicts.describe(reply) : verdicts.quote(failure);
        return new JobNews.Over(rejected("the job failed: " + why));
      }
      if (!verdicts.replies().isDone(job, reply)) {
        return new JobNews.Running();
      }
      return job.fetch() == null ? new JobNews.Over(verdicts.success(reply)) : new JobNews.Ready();
    }
  }

  private static Outcome rejected(String reason) {
    return new Outcome.Rejected(reason, false);
  }
}
