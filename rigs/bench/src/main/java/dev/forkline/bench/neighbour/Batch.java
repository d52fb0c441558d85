package dev.forkline.bench.neighbour;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Workflows of one runbook that are all submitted at once. */
final class Batch implements HeavyLoad {
  /** The answers are large, and this process shares the machine. */
  private static final int READERS = 2;

  /** The batch's one tool, which is called {@code tool}. */
  record Tool(String effect, int status, int replyBytes) {
    static final int MILLIS = 20;
  }

  /** {@code needs} is for one workflow. */
  record Job(
      Tool tool,
      List<Map<String, Object>> steps,
      @Nullable String output,
      Map<String, ?> input,
      Function<String, Ending> serialRun,
      Needs needs) {}

  /** What is done once no workflow runs any more. */
  interface Sequel {
    void follow(Tenant tenant, List<String> ids, Terms terms) throws IOException;
  }

  private final int workflows;
  private final Job job;
  private final Sequel sequel;
  private final Queue<String> accepted = new ConcurrentLinkedQueue<>();

  Batch(int workflows, Job job) {
    this(workflows, job, (_, _, _) -> {});
  }

  Batch(int workflows, Job job, Sequel sequel) {
    this.workflows = workflows;
    this.job = job;
    this.sequel = sequel;
  }

  @Override
  public void run(Tenant tenant, Terms terms) throws IOException {
    Tool tool = job.tool();
    tenant.defineTool(
        "tool", tool.effect(), tenant.tools.url(tool.status(), tool.replyBytes(), Tool.MILLIS));
    tenant.defineRunbook(job.steps(), job.output());
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < workflows; i++) {
        var id = "h" + i;
        threads.execute(
            () -> {
              if (tenant.submit(id, job.input(), terms.askAgainUntil())) {
                accepted.add(id);
              }
            });
      }
    }
    tenant.awaitNone("running", terms.deadline());
    sequel.follow(tenant, List.copyOf(accepted), terms);
  }

  @Override
  public void check(Tenant tenant, long deadline) {
    try (var threads = Executors.newFixedThreadPool(READERS)) {
      for (var id : accepted) {
        threads.execute(() -> tenant.check(id, job.serialRun().apply(id), deadline));
      }
    }
  }

  @Override
  public Needs needs() {
    return new Needs(accepted.size() * job.needs().calls(), accepted.size() * job.needs().bytes());
  }
}
