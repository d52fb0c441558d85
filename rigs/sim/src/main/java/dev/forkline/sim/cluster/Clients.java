package dev.forkline.sim.cluster;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.core.protocol.Particulars;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.Dice;
import dev.forkline.sim.world.World;
import java.util.Map;
import java.util.function.Consumer;

/** Submits workflows, and then reads, watches, cancels and resumes them. */
public final class Clients {
  private static final int MAX_RESUMES = 2;

  private final Cluster cluster;
  private final World world;
  private final Dice dice;
  private final FrontDesk desk;
  private final double cancelling;
  private int busy;

  public Clients(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    dice = world.dice();
    desk = new FrontDesk(cluster);
    cancelling = dice.oneOf(0.0, 0.15, 0.5);
  }

  public void start() {
    cluster.onCommit = new People(cluster)::onCommit;
    var forewarnings = new Forewarnings(cluster);
    int span = (int) ((world.calmAt() - world.now()) * dice.oneOf(0.1, 0.6, 0.9));
    for (int number = 0; number < cluster.setting.workflows(); number++) {
      Request.Submit submit = submission(number);
      busy++;
      world.after(dice.between(0, span), () -> forewarnings.precede(submit, this::submit));
    }
  }

  /** How many have not yet seen their workflow end. */
  public int busy() {
    return busy;
  }

  private Request.Submit submission(int number) {
    return new Request.Submit(
            new WorkflowKey(dice.among(cluster.setting.namespaces()), "i" + number),
            dice.among(cluster.setting.scripts()).name(),
            input(dice.oneOf("a", "a", "a", "c", ScriptStep.RARE)),
            dice.chance(0.8) ? Mode.SPECULATIVE : dice.oneOf(Mode.SERIAL, Mode.PARALLEL),
            dice.chance(0.05),
            People.NAME,
            null)
        .withPriority(dice.oneOf(Priority.values()))
        .with(
            new Particulars(
                number % 2 == 0 ? Map.of("ticket", "T-" + number) : Map.of(), false, null, false));
  }

  static Json input(String service) {
    return Json.of(JsonNodeFactory.instance.objectNode().put("service", service));
  }

  private void submit(Request.Submit submit) {
    WorkflowKey key = submit.key();
    if (dice.chance(0.1)) {
      var rival =
          new Request.Submit(
              key, submit.runbook(), input("d"), submit.mode(), submit.dryRun(), "rival", null);
      world.after(dice.millis(1, 2_000), () -> desk.ask(rival, _ -> {}));
      busy++;
      world.after(30_000, () -> busy--);
    }
    new Signallers(cluster).follow(submit);
    insist(submit, _ -> follow(key, 0));
  }

  /** Repeats a request until it gets an answer that is not "ask again". */
  private void insist(Request request, Consumer<Reply> onAnswer) {
    desk.ask(
        request,
        reply -> {
          if (reply == null
              || (reply instanceof Reply.Refused r && r.cause() == Reply.Cause.OVERLOADED)) {
            world.after(dice.millis(50, 1_000), () -> insist(request, onAnswer));
          } else {
            onAnswer.accept(reply);
          }
        });
  }

  private void follow(WorkflowKey key, int resumes) {
    for (int reads = dice.between(0, 3); reads > 0; reads--) {
      world.after(dice.millis(20, 10_000), () -> desk.ask(Request.Get.now(key), _ -> {}));
    }
    if (dice.chance(cancelling)) {
      var cancel = new Request.Cancel(key, People.NAME);
      world.after(dice.millis(20, 10_000), () -> insist(cancel, _ -> {}));
    }
    boolean undoes =
        cluster.setting.scripts().stream().anyMatch(it -> !it.safeguards().undos().isEmpty());
    while (undoes && dice.chance(0.25)) {
      var cancel = new Request.Cancel(key, People.NAME, true);
      world.after(dice.millis(200, 15_000), () -> insist(cancel, _ -> {}));
    }
    watch(key, Status.RUNNING, 0, resumes);
  }

  private void watch(WorkflowKey key, Status status, int seen, int resumes) {
    int after = dice.chance(0.5) ? seen : Integer.MAX_VALUE;
    insist(
        new Request.Get(key, dice.oneOf(0, seen), dice.oneOf(1_000, 10_000), status, after),
        reply -> {
          Progress progress = ((Reply.Found) reply).progress();
          if (!progress.status().isEnded()) {
            watch(key, progress.status(), progress.committed(), resumes);
          } else if (progress.status() == Status.FAILED
              && resumes < MAX_RESUMES
              && dice.chance(0.5)) {
            insist(
                new Request.Resume(key, People.NAME),
                resumed -> {
                  if (resumed instanceof Reply.Refused
                      && (mayHideAWrite(progress) || !progress.undone().isEmpty())) {
                    busy--;
                  } else {
                    follow(((Reply.Found) resumed).submission().key(), resumes + 1);
                  }
                });
          } else {
            busy--;
          }
        });
  }

  private static boolean mayHideAWrite(Progress progress) {
    return progress.phase() instanceof Phase.Ended end
        && (end.setAside() != null
            ? end.hidesWrites()
            : String.valueOf(end.error()).contains("may have made writes"));
  }
}
