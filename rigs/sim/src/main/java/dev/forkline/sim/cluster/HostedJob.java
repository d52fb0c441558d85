package dev.forkline.sim.cluster;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.job.JobNews;
import dev.forkline.core.job.JobRequest;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Job;
import dev.forkline.sim.oracle.Exchange;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.World;
import org.jspecify.annotations.Nullable;

/** One call at a tool that runs it in the background. Any request about it may go wrong. */
final class HostedJob {
  /** What a cancelled job had found. No tool ever gave this as a whole result. */
  private static final Outcome PART =
      new Outcome.Succeeded(Json.parse("{\"value\":\"" + Exchange.INVENTED + "\"}"), null);

  private final World world;
  private final ToolServer tools;
  private final Exchange exchange;
  private final Job job;
  private boolean started;
  private @Nullable Outcome result;

  HostedJob(World world, ToolServer tools, Exchange exchange) {
    this.world = world;
    this.tools = tools;
    this.exchange = exchange;
    job = requireNonNull(exchange.tool().endpoint().job());
  }

  boolean isRunning() {
    return started && result == null;
  }

  /** Null if the request hangs. */
  @Nullable JobNews answer(JobRequest request) {
    String about = exchange.name() + " " + request;
    if (world.strikes(Fault.TOOL_ERROR)) {
      return new JobNews.Trouble(
          world.dice().chance(0.5)
              ? new Outcome.Unknown(about + " got 500", 0)
              : new Outcome.NotApplied(about + " got 429", world.dice().oneOf(0, 1_500), true));
    } else if (world.strikes(Fault.TOOL_REFUSAL)) {
      return new JobNews.Trouble(new Outcome.Rejected(about + " got 403", false));
    }
    JobNews news = perform(request);
    if (world.strikes(Fault.LOST_REPLY)) {
      return new JobNews.Trouble(new Outcome.Unknown(about + " lost its connection", 0));
    }
    return world.strikes(Fault.TOOL_HANG) ? null : news;
  }

  private JobNews perform(JobRequest request) {
    return switch (request) {
      case SUBMIT -> submit();
      case POLL -> {
        if (result == null) {
          yield new JobNews.Running();
        }
        boolean fetched = job.fetch() != null && result instanceof Outcome.Succeeded;
        yield fetched ? new JobNews.Ready() : new JobNews.Over(result);
      }
      case FETCH -> new JobNews.Over(requireNonNull(result));
      case CANCEL -> {
        finish(PART);
        yield new JobNews.Over(PART);
      }
    };
  }

  private JobNews submit() {
    require(!started || job.deduplicates(), "one attempt starts one job", exchange);
    if (!started) {
      started = true;
      tools.serve(exchange, this::finish);
    }
    return new JobNews.Running();
  }

  private void finish(Outcome outcome) {
    if (result == null) {
      result = outcome;
      exchange.answered(world.now());
    }
  }
}
