package dev.forkline.worker.call;

import static dev.forkline.worker.call.CallThreads.ASIDE;
import static dev.forkline.worker.call.CallThreads.INLINE;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.RequestBuilder;
import dev.forkline.runbook.call.RequestException;
import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.tool.Destination;
import dev.forkline.runbook.tool.Endpoint;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolCredentials;
import dev.forkline.worker.auth.AccessTokens;
import dev.forkline.worker.auth.AwsSigner;
import dev.forkline.worker.auth.NoTokenException;
import dev.forkline.worker.auth.Signer;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import dev.forkline.worker.http.Origin;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.Sending;
import dev.forkline.worker.http.ValueRoom;
import dev.forkline.worker.secret.Keyring;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes calls. One that is a single request stays on the worker's thread while it proves quick. All
 * else goes to other threads, so that it holds up no heartbeat.
 */
public final class ToolCaller {
  private static final Logger LOG = LoggerFactory.getLogger(ToolCaller.class);
  private static final int MAX_PLAIN_TOOLS = 4_096;
  private static final int MAX_PLAIN_TOOL_BYTES = 8 << 20;

  /** Turns a call into the HTTP requests that carry it. */
  public interface Carrier {
    /** Reports one outcome, and maybe a late reply after it, from any thread. */
    void carry(Http http, Order order, Verdicts verdicts, Signer signer, Consumer<Outcome> report);
  }

  private final Http http;
  private final Secrets secrets;
  private final Carrier mcp;
  private final JobCall.Means jobs;
  private final AccessTokens tokens;
  private final BarredReads bars = new BarredReads();
  private final SecondChances secondChances = new SecondChances();
  private final SentDigests sentDigests;
  private final OwnersRules rules;
  private final Consumer<CommandOrder> commands;
  private final Set<Json> plainTools = ConcurrentHashMap.newKeySet();
  private final AtomicLong plainToolBytes = new AtomicLong();

  /** {@code loop} is the worker's own thread. */
  public ToolCaller(
      Http http,
      Secrets secrets,
      Carrier mcp,
      SentDigests sentDigests,
      OwnersRules rules,
      Consumer<CommandOrder> commands,
      ScheduledExecutorService loop) {
    this.rules = rules;
    this.commands = commands;
    this.sentDigests = sentDigests;
    this.jobs = new JobCall.Means(secrets, loop, http::now, this::send);
    this.http = http;
    this.secrets = secrets;
    this.mcp = mcp;
    this.tokens = new AccessTokens(http, ASIDE.ofNoCall());
  }

  /**
   * Reports one outcome, from any thread. If the read is a job, {@code stopped} cancels it, and
   * gives the outcome to report then. {@code askedToWait} hears each {@code Retry-After} that does
   * not end the read.
   */
  public void read(
      ToolCall call,
      long deadline,
      ReplyRoom room,
      CompletableFuture<Outcome> stopped,
      LongConsumer askedToWait,
      Consumer<Outcome> report) {
    start(
        call,
        room,
        report,
        tool -> {
          if (tool.endpoint().job() == null && tool.endpoint().pages() == null) {
            send(
                whole(
                    call,
                    tool,
                    false,
                    deadline,
                    room,
                    new Sending(null),
                    BarredReads.Pass.UNCHECKED,
                    askedToWait),
                report);
            return;
          }
          var over = new CompletableFuture<Boolean>();
          BarredReads.Pass pass = bars.take(call, over);
          if (tool.endpoint().job() == null) {
            send(
                whole(call, tool, false, deadline, room, new Sending(null), pass, askedToWait),
                report.andThen(_ -> over.complete(true)));
          } else {
            new JobCall(call, tool, room, pass, jobs, askedToWait, report)
                .start(deadline, stopped, over);
          }
        });
  }

  /** As {@link #read}, but unless it is watched, a reply may follow a time-out. */
  public void write(
      ToolCall call, long deadline, ReplyRoom room, Sending sending, Consumer<Outcome> report) {
    start(
        call,
        room,
        report,
        tool -> {
          sending.takeLimitsOf(tool, call.resend() != null);
          send(
              whole(call, tool, true, deadline, room, sending, BarredReads.Pass.UNCHECKED, _ -> {}),
              report);
        });
  }

  public BarredReads bars() {
    return bars;
  }

  /** Compiles the tool, and opens a connection to it. */
  public void warm(Json source) {
    (plainTools.contains(source) ? INLINE : ASIDE.ofNoCall())
        .execute(
            () -> {
              try {
                Tool tool = compile(source);
                // Certificates are a namespace's secrets, and no namespace is known yet.
                if (tool.tls() == null && tool.command() == null && rules.objection(tool) == null) {
                  http.warm(Origins.of(tool.url(), null, secrets.keyring("")));
                }
              } catch (IOException | RuntimeException e) {
                LOG.debug("Cannot warm a connection; the call itself will say why");
              }
            });
  }

  /** The wait for a thread, and the work before the request is handed on, are not the tool's. */
  private void start(ToolCall call, ReplyRoom room, Consumer<Outcome> report, Consumer<Tool> make) {
    Executor thread = threadFor(call);
    if (thread.equals(INLINE)) {
      prepare(call, report, make);
      return;
    }
    room.beginWait();
    thread.execute(
        () -> {
          prepare(call, report, make);
          room.endWait();
        });
  }

  private void prepare(ToolCall call, Consumer<Outcome> report, Consumer<Tool> make) {
    if (call.refusal() != null) {
      report.accept(new Outcome.Rejected(call.refusal(), false));
      return;
    }
    Tool tool;
    try {
      tool = compile(call.tool());
    } catch (RuntimeException e) {
      report.accept(unsent(e, secrets.keyring(call.workflow().namespace())));
      return;
    }
    String objection = rules.objection(tool);
    if (objection != null) {
      report.accept(new Outcome.Rejected(objection, false));
      return;
    }
    make.accept(tool);
  }

  /** The request of a call that is no job, or of one of its pages. */
  public static ToolRequest request(
      ToolCall call, Tool tool, Json args, Function<String, @Nullable String> secrets)
      throws RequestException {
    Dialect dialect = Dialect.of(call.rules());
    return call.step().startsWith(WriteId.NOTICE_PREFIX)
        ? RequestBuilder.ofNotice(tool, dialect, args, call.idempotencyKey(), secrets)
        : RequestBuilder.build(tool, dialect, args, call.idempotencyKey(), secrets);
  }

  private CallPart whole(
      ToolCall call,
      Tool tool,
      boolean write,
      long deadline,
      ReplyRoom room,
      Sending sending,
      BarredReads.Pass pass,
      LongConsumer askedToWait) {
    Keyring keyring = secrets.keyring(call.workflow().namespace());
    Dialect dialect = Dialect.of(call.rules());
    return new CallPart(
        call,
        true,
        room,
        sending,
        pass,
        new Verdicts(tool, dialect, call.args(), null, write, call.resend() != null, keyring),
        args -> request(call, tool, args, keyring::get),
        new Redirects(null, call.isEarly() && !tool.isUncached(), _ -> false),
        Verdicts::success,
        askedToWait,
        deadline,
        // What it has waited so far will be added again.
        http.now() + tool.timeoutMillis() - room.waitedMillis());
  }

  private void send(CallPart part, Consumer<Outcome> report) {
    var room = new RequestRoom(part.room());
    make(part, room, report.andThen(_ -> room.giveBack()));
  }

  private void make(CallPart part, RequestRoom room, Consumer<Outcome> report) {
    String barred = part.pass().whyBarred();
    if (barred != null) {
      report.accept(new Outcome.Rejected(barred, false));
      return;
    }
    Outgoing outgoing =
        threadFor(part.call()).equals(INLINE)
            ? CallThreads.ifQuick(() -> outgoing(part))
            : outgoing(part);
    if (outgoing != null) {
      send(part, outgoing, room, report);
      return;
    }
    part.room().beginWait();
    ASIDE
        .of(part.call().line())
        .execute(
            () -> {
              send(part, outgoing(part), room, report);
              part.room().endWait();
            });
  }

  private sealed interface Outgoing {
    record Ready(ToolRequest request, Origin origin) implements Outgoing {}

    record Unmade(Exception cause) implements Outgoing {}
  }

  private Outgoing outgoing(CallPart part) {
    Tool tool = part.verdicts().tool();
    Keyring keyring = part.verdicts().keyring();
    Json args = part.verdicts().args();
    Usage parsed = tool.endpoint().args();
    try (var _ = ValueRoom.take(parsed == null ? 0 : args.size(), part.room())) {
      if (parsed != null && !ValueRoom.fits(parsed, args.bytes())) {
        throw new RequestException(ValueRoom.tooMany("the arguments have"), false);
      }
      ToolRequest request = withIds(part.maker().requestFor(part.verdicts().args()), part.call());
      keyring.rememberCarriers(tool.endpoint(), request);
      return new Outgoing.Ready(request, origin(tool.url(), tool.tls(), keyring));
    } catch (RequestException | IOException | RuntimeException e) {
      return new Outgoing.Unmade(e);
    }
  }

  private void send(CallPart part, Outgoing outgoing, RequestRoom room, Consumer<Outcome> report) {
    switch (outgoing) {
      case Outgoing.Ready(var request, var origin) -> {
        if (room.admits(request, () -> make(part, room, report))) {
          send(part, request, origin, room, report);
        }
      }
      case Outgoing.Unmade(var cause) -> report.accept(unsent(cause, part.verdicts().keyring()));
    }
  }

  private void send(
      CallPart part,
      ToolRequest request,
      Origin origin,
      RequestRoom room,
      Consumer<Outcome> report) {
    ToolCall call = part.call();
    Verdicts verdicts = part.verdicts();
    if (verdicts.tool().command() != null) {
      room.giveBack(); // It gets only the arguments, and a daemon may put off its report for ever.
      commands.accept(
          new CommandOrder(call, verdicts, part.room(), part.sending(), part.sendBy(), report));
      return;
    }
    Keyring keyring = verdicts.keyring();
    boolean write = verdicts.write();
    HttpCall.Maker maker = args -> withIds(part.maker().requestFor(args), call);
    Order order;
    CompletableFuture<Signer> signing;
    try {
      sentDigests.check(call, request);
      order =
          new Order(
              origin,
              request,
              write,
              part.sendBy(),
              part.timeoutAt(),
              verdicts.maxReplyBytes(),
              part.room(),
              part.sending());
      signing = signer(call, verdicts);
    } catch (RequestException | IOException | RuntimeException e) {
      report.accept(unsent(e, keyring));
      return;
    }
    // A job runs on at its tool while a later request waits.
    boolean waits = !signing.isDone() && part.isFirst();
    if (waits) {
      part.room().beginWait();
    }
    signing.whenComplete(
        (signer, failure) -> {
          // A wait in which a call fails stays open, and is charged to it.
          if (waits && failure == null) {
            part.room().endWait();
          }
          if (failure != null) {
            report.accept(unsent(requireNonNullElse(failure.getCause(), failure), keyring));
            return;
          }
          Consumer<Outcome> told =
              outcome -> report.accept(afterRefusedToken(call, write, outcome, signer));
          if (verdicts.tool().mcpTool() != null) {
            mcp.carry(http, order, verdicts, signer, told);
          } else {
            new HttpCall(http, order, part, room, signer, maker, threadFor(call), told).start();
          }
        });
  }

  private Origin origin(URI url, Tool.@Nullable Tls tls, Keyring keyring) throws IOException {
    Origin origin = Origins.of(url, tls, keyring);
    http.secretsFor(origin).forEach(keyring::remember);
    http.passwordFor(origin).ifPresent(keyring::rememberForErrors);
    return origin;
  }

  private CompletableFuture<Signer> signer(ToolCall call, Verdicts verdicts) throws IOException {
    Tool tool = verdicts.tool();
    Keyring keyring = verdicts.keyring();
    return switch (tool.endpoint().credentials()) {
      case null -> CompletableFuture.completedFuture(Signer.NONE);
      case ToolCredentials.Aws aws ->
          CompletableFuture.completedFuture(
              new AwsSigner(aws, Destination.of(tool.url()), keyring));
      case ToolCredentials.OAuth client -> {
        var origin = origin(client.tokenUrl(), client.tls(), keyring);

        yield tokens.signer(
            call.workflow().namespace(),
            client,
            origin,
            keyring,
            verdicts.write(),
            tool.timeoutMillis(),
            requireNonNullElse(call.overdueMillis(), tool.timeoutMillis()));
      }
    };
  }

  /**
   * A read that met a revoked token is retried, and then has a new one. Even that may have been
   * revoked, by another worker's, but the second in a row is a refusal. A write is retried only if
   * its token should have been renewed for it.
   */
  private Outcome afterRefusedToken(ToolCall call, boolean write, Outcome outcome, Signer signer) {
    if (outcome instanceof Outcome.Succeeded && !signer.equals(Signer.NONE)) {
      secondChances.giveBack(call);
    }
    return outcome instanceof Outcome.Rejected rejected
            && signer.wasRefused()
            && (write ? signer.wasOverdue() : signer.wasKept() || secondChances.take(call))
        ? new Outcome.NotApplied(rejected.reason(), 0, false)
        : outcome;
  }

  private static Outcome unsent(Throwable cause, Keyring keyring) {
    String why = Verdicts.quote(String.valueOf(cause.getMessage()), keyring);
    return switch (cause) {
      case RequestException bad when !bad.secretMissing() -> new Outcome.Rejected(why, false);
      case NoTokenException none when none.refused() -> new Outcome.Rejected(why, false);
      case NoTokenException none -> new Outcome.NotApplied(why, none.retryAfterMillis(), false);
      // This worker's trouble, which another may not have.
      default -> new Outcome.NotApplied(why, 0, false);
    };
  }

  private static ToolRequest withIds(ToolRequest request, ToolCall call) {
    var headers = new LinkedHashMap<>(request.headers());
    headers.put("Forkline-Workflow", call.workflow().id());
    headers.put("Forkline-Step", call.step());
    if (call.speculative()) {
      headers.put("Forkline-Speculative", "true");
    }
    if (call.idempotencyKey() != null) {
      headers.put("Idempotency-Key", '"' + call.idempotencyKey() + '"');
    }
    if (call.traceParent() != null) {
      headers.put("traceparent", call.traceParent());
    }
    return new ToolRequest(request.method(), request.target(), headers, request.body());
  }

  private Executor threadFor(ToolCall call) {
    return call.args().size() <= ByteBudget.SMALL_BYTES && plainTools.contains(call.tool())
        ? INLINE
        : ASIDE.of(call.line());
  }

  private Tool compile(Json source) {
    Tool tool = Tool.of(source);
    if (!plainTools.contains(source) && isPlain(tool)) {
      if (plainToolBytes.addAndGet(source.size()) > MAX_PLAIN_TOOL_BYTES
          || plainTools.size() >= MAX_PLAIN_TOOLS) {
        plainTools.clear();
        plainToolBytes.set(source.size());
      }
      plainTools.add(source);
    }
    return tool;
  }

  private static boolean isPlain(Tool tool) {
    Endpoint endpoint = tool.endpoint();
    return endpoint.mcpTool() == null
        && endpoint.credentials() == null
        && endpoint.pages() == null
        && endpoint.job() == null;
  }
}
