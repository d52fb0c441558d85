package dev.forkline.core.shard.prepare;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.progress.SubmissionCheck;
import dev.forkline.core.shard.reads.ReadCall;
import dev.forkline.core.shard.reads.ReadParts;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try at a read that the cluster makes for itself. It goes through a worker, which has the
 * tool's secrets, and counts against the tool's limits like a step's.
 */
public final class Lookup extends EarlyReader {
  private static final Json NO_ARGS = Json.parse("{}");

  private final Consumer<Reply> answer;

  private Lookup(ReadParts parts, Submission own, Program program, Consumer<Reply> answer) {
    super(parts, own, program);
    this.answer = answer;
  }

  /** It runs as the only step of a runbook that is named after the request's key. */
  public static void start(ReadParts parts, Request.Look look, Consumer<Reply> answer) {
    Context context = parts.context();
    Tool tool = context.node.catalog().tool(look.key().namespace(), look.tool());
    if (tool == null || tool.effect() == ToolEffect.WRITE) {
      answer.accept(SubmissionCheck.invalid("There is no read tool \"" + look.tool() + "\"."));
      return;
    }
    String name = look.key().id();
    var runbook = JsonNodeFactory.instance.objectNode().put("kind", "runbook").put("name", name);
    runbook.putArray("steps").addObject().put("id", "look").put("tool", tool.name());
    var program = Program.of(Json.of(runbook), Map.of(tool.name(), tool.source()));
    var own =
        Submission.unlogged(
            look.key(), context.nextName(), name, program, NO_ARGS, Mode.SERIAL, context.now());
    new Lookup(parts, own, program, answer).wake();
  }

  @Override
  protected void advance() {
    Step step = prefix.next();
    ReadCall call = reads.call(step, prefix.version(step, NO_ARGS, 0));
    Reply reply = result(call);
    if (reply == null) {
      call.takeTurn(Long.MIN_VALUE, Alarms.NEVER);
      wakeAt(turnAt() + Request.Look.MAX_MILLIS);
    } else {
      end(_ -> true);
      answer.accept(reply);
    }
  }

  @Override
  public void onBug(String cause) {
    if (!isOver()) {
      end(_ -> false);
      answer.accept(SubmissionCheck.bug(cause));
    }
  }

  private @Nullable Reply result(ReadCall call) {
    Reply.Retrying setback = call.retrying();
    String failure = setback != null ? setback.reason() : call.error();
    if (call.output() != null) {
      return new Reply.Looked(call.output());
    }
    if (failure == null && context.now() >= turnAt() + Request.Look.MAX_MILLIS) {
      failure = "no reply within " + Request.Look.MAX_MILLIS + " ms";
    }
    return failure == null ? null : SubmissionCheck.invalid(failure);
  }
}
