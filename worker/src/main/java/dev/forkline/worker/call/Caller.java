package dev.forkline.worker.call;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.runbook.Endpoint;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.tool.Request;
import dev.forkline.runbook.tool.RequestException;
import dev.forkline.runbook.tool.Requests;
import dev.forkline.worker.http.Codings;
import dev.forkline.worker.http.Ending;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.secret.Keyring;
import dev.forkline.worker.secret.Secrets;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes calls. A plain tool's stay on the worker's thread. Expressions, secret files, certificates
 * and large bodies take longer, and go to other threads so that they hold up no heartbeat.
 */
public final class Caller {
  private static final Logger LOG = LoggerFactory.getLogger(Caller.class);
  private static final int MAX_INLINE_BYTES = 64 << 10;
  private static final int MAX_PLAIN_TOOLS = 4_096;
  private static final Executor INLINE = Runnable::run;
  private static final Executor ASIDE =
      Executors.newFixedThreadPool(4, new DefaultThreadFactory("calls", true));

  private static final int MAX_ASIDE_BYTES = 1 << 20;

  /** For replies that are large, or may turn out to be: their values take many times their size. */
  private static final Executor ONE_BY_ONE =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("large-replies", true));

  /** Turns a call into the HTTP requests that carry it. */
  public interface Carrier {
    /** Reports one outcome, and maybe a late success after it, from any thread. */
    void carry(Http http, Order order, Verdicts verdicts, Consumer<Outcome> report);
  }

  private final Http http;
  private final Secrets secrets;
  private final Carrier mcp;
  private final Set<Json> plainTools = ConcurrentHashMap.newKeySet();

  public Caller(Http http, Secrets secrets, Carrier mcp) {
    this.http = http;
    this.secrets = secrets;
    this.mcp = mcp;
  }

  /** Reports one outcome, from any thread. */
  public void read(ToolCall call, long deadline, Consumer<Outcome> report) {
    threadFor(call.tool()).execute(() -> start(call, false, deadline, report));
  }

  /** As {@link #read}, but a success may follow a time-out. */
  public void write(ToolCall call, long deadline, Consumer<Outcome> report) {
    threadFor(call.tool()).execute(() -> start(call, true, deadline, report));
  }

  /** Compiles the tool, and opens a connection to it. */
  public void warm(Json source) {
    threadFor(source)
        .execute(
            () -> {
              try {
                Tool tool = compile(source);
                // Certificates are a namespace's secrets, and no namespace is known yet.
                if (tool.tls() == null) {
                  http.warm(Origins.of(tool, secrets.keyring("")));
                }
              } catch (IOException | RuntimeException e) {
                LOG.debug("Cannot warm a connection; the call itself will say why");
              }
            });
  }

  private void start(ToolCall call, boolean write, long deadline, Consumer<Outcome> report) {
    Keyring keyring = secrets.keyring(call.workflow().namespace());
    Verdicts verdicts;
    Order order;
    try {
      Tool tool = compile(call.tool());
      verdicts = new Verdicts(tool, call.args(), write, keyring);
      Request request = Requests.build(tool, call.args(), call.idempotencyKey(), keyring::get);
      var origin = Origins.of(tool, keyring);
      long timeoutAt = http.now() + tool.timeoutMillis();
      order =
          new Order(
              origin,
              withIds(request, call),
              write,
              deadline,
              timeoutAt,
              ReplyRoom.SHARED.portion(verdicts.maxReplyBytes()));
    } catch (RequestException | IOException | RuntimeException e) {
      report.accept(unsent(e, keyring));
      return;
    }
    if (verdicts.tool().mcpTool() != null) {
      mcp.carry(http, order, verdicts, report);
    } else {
      http.send(order, new Judge(order, verdicts, threadFor(call.tool()), report));
    }
  }

  private static Outcome unsent(Exception cause, Keyring keyring) {
    String why = keyring.scrub(String.valueOf(cause.getMessage()));
    // Anything but bad arguments is this worker's trouble, which another may not have.
    return cause instanceof RequestException bad && !bad.secretMissing()
        ? new Outcome.Rejected(why, false)
        : new Outcome.NotApplied(why, 0, false);
  }

  private static Request withIds(Request request, ToolCall call) {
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
    return new Request(request.method(), request.target(), headers, request.body());
  }

  private Executor threadFor(Json tool) {
    return plainTools.contains(tool) ? INLINE : ASIDE;
  }

  private Tool compile(Json source) {
    Tool tool = Tool.of(source);
    if (!plainTools.contains(source) && isPlain(tool)) {
      if (plainTools.size() >= MAX_PLAIN_TOOLS) {
        plainTools.clear();
      }
      plainTools.add(source);
    }
    return tool;
  }

  private static boolean isPlain(Tool tool) {
    Endpoint endpoint = tool.endpoint();
    return endpoint.url().getScheme().equals("http")
        && endpoint.mcpTool() == null
        && endpoint.secrets().isEmpty()
        && endpoint.args() == null
        && endpoint.output() == null
        && endpoint.outcome() == null;
  }

  /** Judges the endings of one request, in their order. */
  private static final class Judge implements Consumer<Ending> {
    private final Order order;
    private final Verdicts verdicts;
    private final Executor thread;
    private final Consumer<Outcome> report;
    private boolean timedOut;

    Judge(Order order, Verdicts verdicts, Executor thread, Consumer<Outcome> report) {
      this.order = order;
      this.verdicts = verdicts;
      this.thread = thread;
      this.report = report;
    }

    @Override
    public void accept(Ending ending) {
      boolean late = timedOut;
      timedOut = ending instanceof Ending.TimedOut;
      // Only a reply leaves this thread, so a late one cannot overtake its time-out.
      Executor where =
          !(ending instanceof Ending.Replied reply)
              ? INLINE
              : reply.body().length > MAX_ASIDE_BYTES || !Codings.of(reply.headers()).isEmpty()
                  ? ONE_BY_ONE
                  : reply.body().length > MAX_INLINE_BYTES ? ASIDE : thread;
      where.execute(
          () -> {
            Outcome outcome = verdicts.of(ending);
            if (ending instanceof Ending.Replied) {
              order.portion().close();
            }
            if (!late || outcome instanceof Outcome.Succeeded) {
              report.accept(outcome);
            }
          });
    }
  }
}
