package dev.forkline.cli.trial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.RequestBuilder;
import dev.forkline.runbook.call.RequestException;
import dev.forkline.runbook.call.ToolReply;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.tool.Endpoint;
import dev.forkline.runbook.tool.Job;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.worker.call.Paging;
import dev.forkline.worker.call.ToolCaller;
import dev.forkline.worker.call.Verdicts;
import dev.forkline.worker.http.RequestEnding;
import dev.forkline.worker.secret.Keyring;
import dev.forkline.worker.secret.Secrets;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Plays the tools and the approver, from a test's replies. */
final class MockTools {
  /** Ends a test that cannot go on. */
  static final class Stuck extends RuntimeException {
    private static final long serialVersionUID = 1;

    Stuck(String message) {
      super(message);
    }
  }

  /** Notices share one list of replies, under a name that no step can have. */
  private static final String NOTICES = "";

  /** A worker draws one for each attempt at a job. */
  private static final String JOB_KEY = "00000000-0000-4000-8000-000000000000";

  private final Scenario scenario;

  /** By step, the key of its latest write. Any read for such a step is that write's check. */
  private final Map<String, String> keys = new HashMap<>();

  private final Map<String, BitSet> used = new HashMap<>();
  private final BitSet checksUsed = new BitSet();

  MockTools(Scenario scenario) {
    this.scenario = scenario;
  }

  /** What a worker would report of this call. Each page of a list takes a reply. */
  Outcome answer(ToolCall call) {
    if (call.idempotencyKey() != null) {
      keys.put(call.step(), call.idempotencyKey());
    }
    Tool tool = Tool.of(call.tool());
    Dialect dialect = Dialect.of(call.rules());
    Job job = tool.endpoint().job();
    Endpoint fetch = job == null ? null : job.fetch();
    Tool answering = fetch == null ? tool : tool.through(fetch);
    Endpoint.Pages pages = answering.endpoint().pages();
    Json args = call.args();
    boolean write = tool.effect() == ToolEffect.WRITE;
    Keyring keyring = new Secrets(null, Map.of()).keyring("");
    var paging =
        new Paging(
            new Verdicts(answering, dialect, args, null, write, call.resend() != null, keyring));
    while (true) {
      try {
        // Only to learn whether the arguments can be sent at all.
        var _ =
            job == null
                ? ToolCaller.request(call, tool, args, _ -> "secret")
                : RequestBuilder.build(tool, dialect, call.args(), JOB_KEY, _ -> "secret");
      } catch (RequestException e) {
        return new Outcome.Rejected(String.valueOf(e.getMessage()), false);
      }
      String sought = write ? null : keys.get(call.step());
      MockReply.Answer reply = sought == null ? reply(call.step(), args) : checkReply(args, sought);
      Outcome ended = reply instanceof MockReply.Http http ? paging.endedBy(http.status()) : null;
      if (ended != null) {
        return ended;
      }
      Outcome outcome = judge(reply, paging.verdicts(), fetch != null);
      if (pages == null
          || !(reply instanceof MockReply.Http http)
          || !(outcome instanceof Outcome.Succeeded page)) {
        return outcome;
      }
      switch (paging.after(paging.verdicts().read(replied(http)), page.output(), pages)) {
        case Paging.End(var whole) -> {
          return whole;
        }
        case Paging.Again(var changed) -> args = changed;
        case Paging.Follow _ -> {}
      }
    }
  }

  private static RequestEnding.Replied replied(MockReply.Http reply) {
    return new RequestEnding.Replied(
        reply.status(), EmptyHttpHeaders.INSTANCE, reply.body(), false);
  }

  private static Outcome judge(MockReply.Answer reply, Verdicts verdicts, boolean fetched) {
    return switch (reply) {
      case MockReply.Output(var value) -> new Outcome.Succeeded(value, null);
      case MockReply.Failure(var reason) -> new Outcome.Rejected(reason, false);
      case MockReply.Http http -> judge(verdicts.read(replied(http)), verdicts, fetched);
      case MockReply.Silence _, MockReply.Decision _ -> verdicts.of(new RequestEnding.TimedOut());
    };
  }

  private static Outcome judge(ToolReply reply, Verdicts verdicts, boolean fetched) {
    if (verdicts.tool().mcpTool() == null || reply.status() != 500) {
      return fetched ? verdicts.ofFetch(reply) : verdicts.of(reply);
    }
    try {
      return verdicts.ofMcpError(reply);
    } catch (ExpressionException e) {
      return Verdicts.unreadable(e);
    }
  }

  /** The reply to an approval or a signal; null if the test gives none. */
  MockReply.@Nullable Answer decision(String step) {
    return next(step, Json.NULL);
  }

  private MockReply.Answer reply(String step, Json args) {
    if (!scenario.replies().containsKey(step)) {
      return requireNonNullElse(next(NOTICES, args), new MockReply.Output(Json.NULL));
    }
    MockReply.Answer answer = next(step, args);
    if (answer == null) {
      throw new Stuck("step \"%s\": no reply fits its call with %s".formatted(step, args));
    }
    return answer;
  }

  /** A test cannot know the write's key, so its reply may name that. */
  private MockReply.Answer checkReply(Json args, String key) {
    UnaryOperator<String> keyed = text -> text.replace("${{ idempotency_key }}", key);
    return switch (next(scenario.checks(), checksUsed, args)) {
      case null -> new MockReply.Failure("the test has no reply under \"checks\"");
      case MockReply.Output(var value) ->
          new MockReply.Output(Json.parse(keyed.apply(value.toString())));
      case MockReply.Http(int status, byte[] body) ->
          new MockReply.Http(status, keyed.apply(new String(body, UTF_8)).getBytes(UTF_8));
      case MockReply.Answer other -> other;
    };
  }

  private MockReply.@Nullable Answer next(String step, Json args) {
    List<MockReply> cues = scenario.replies().getOrDefault(step, scenario.notices());
    return next(cues, used.computeIfAbsent(step, _ -> new BitSet()), args);
  }

  /** Those that fit are given in order, and the last one for ever. */
  private static MockReply.@Nullable Answer next(List<MockReply> cues, BitSet given, Json args) {
    MockReply.Answer last = null;
    for (int i = 0; i < cues.size(); i++) {
      if (MockReply.fit(cues.get(i).args(), args)) {
        last = cues.get(i).answer();
        if (!given.get(i)) {
          given.set(i);
          break;
        }
      }
    }
    return last;
  }
}
