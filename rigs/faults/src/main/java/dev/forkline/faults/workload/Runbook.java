package dev.forkline.faults.workload;

import static dev.forkline.faults.workload.Tool.BRIEF;
import static dev.forkline.faults.workload.Tool.BROKEN;
import static dev.forkline.faults.workload.Tool.DISCREET;
import static dev.forkline.faults.workload.Tool.FLAKY;
import static dev.forkline.faults.workload.Tool.GAUGE;
import static dev.forkline.faults.workload.Tool.HEALTH;
import static dev.forkline.faults.workload.Tool.LEDGER;
import static dev.forkline.faults.workload.Tool.LOOKUP;
import static dev.forkline.faults.workload.Tool.NARROW;
import static dev.forkline.faults.workload.Tool.NOTE;
import static dev.forkline.faults.workload.Tool.PAGE;
import static dev.forkline.faults.workload.Tool.PICKY;
import static dev.forkline.faults.workload.Tool.RESTART;
import static dev.forkline.faults.workload.Tool.ROLLOUT;
import static dev.forkline.faults.workload.Tool.SEARCH;
import static dev.forkline.faults.workload.Tool.SLOW;
import static dev.forkline.faults.workload.Tool.TICKET;
import static dev.forkline.faults.workload.Tool.WARY;
import static dev.forkline.faults.workload.ToolStep.Trait.CARRIES_ON;
import static dev.forkline.faults.workload.ToolStep.Trait.CONDITIONAL;
import static dev.forkline.faults.workload.ToolStep.Trait.FOR_EACH;
import static dev.forkline.faults.workload.ToolStep.Trait.OPTIONAL_SOURCE;
import static dev.forkline.faults.workload.ToolStep.Trait.POLLS;
import static dev.forkline.faults.workload.ToolStep.call;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Json;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * A runbook of a fault run. Its output is its last step's.
 *
 * @param deadline zero if it has none
 * @param tellsDoubts whether it has an {@code on_doubt} notice
 */
public record Runbook(String name, List<Step> steps, Duration deadline, boolean tellsDoubts) {
  /** Races its deadline and an approval's time-out, and is redefined all the time. */
  public static final Runbook HURRY = hurry();

  /** Has values that must not be guessed. */
  static final Runbook CONFIDE = confide();

  /** Is prepared, once the cluster has taken {@link #optedIn}. */
  public static final Runbook FORESEE = foresee();

  /** Has writes that go side by side, which a cluster refuses until it is upgraded. */
  public static final Runbook DECLARE = declare();

  /** Undoes its writes, and waits for its group's lock. It needs the upgrade too. */
  public static final Runbook RENEW = renew("renew");

  /** The same, but it is skipped if that lock is held. */
  public static final Runbook REFRESH = renew("refresh");

  /** Most workflows run one of these. */
  static final List<Runbook> COMMON =
      List.of(triage(), mitigate(), escalate(), rollout(), survey());

  public static final List<Runbook> ALL =
      Stream.concat(COMMON.stream(), Stream.of(HURRY, CONFIDE, FORESEE, canvass(), investigate()))
          .toList();

  private Runbook(String name, List<Step> steps) {
    this(name, steps, Duration.ZERO, false);
  }

  public static Runbook named(String name) {
    return Stream.concat(ALL.stream(), Stream.of(DECLARE, RENEW, REFRESH))
        .filter(runbook -> runbook.name.equals(name))
        .findFirst()
        .orElseThrow();
  }

  public boolean locks() {
    return equals(RENEW) || equals(REFRESH);
  }

  public boolean isRevised() {
    return name.equals(HURRY.name);
  }

  /** If the runbook {@link #isRevised}, every step passes the edition's number to its tool. */
  public ObjectNode document(int edition) {
    var document = Json.object();
    var list = document.putArray("steps");
    for (Step step : steps) {
      ObjectNode written = step.document();
      if (isRevised() && step instanceof ToolStep) {
        written.withObjectProperty("args").put("edition", edition);
      }
      if (step instanceof ToolStep call && call.has(ToolStep.Trait.TOGETHER)) {
        JsonNode last = list.path(list.size() - 1);
        (last.has("together") ? last : list.addObject()).withArrayProperty("together").add(written);
      } else {
        list.add(written);
      }
    }
    document.putObject("output").put("last", "${{ steps." + steps.getLast().id() + " }}");
    document.set("on_failure", notice("step"));
    if (tellsDoubts) {
      document.set("on_doubt", notice("doubted"));
    }
    if (locks()) {
      document
          .putObject("lock")
          .put("key", "${{ input.group }}")
          .put("if_busy", equals(RENEW) ? "wait" : "skip");
    }
    if (!deadline.isZero()) {
      document.put("deadline", deadline.toMillis() + "ms");
    }
    return document;
  }

  /** Its document with {@code prepare: all}, which a cluster refuses until it is upgraded. */
  public ObjectNode optedIn() {
    return document(0).put("prepare", "all");
  }

  /** The ids of the steps that a preparation may call. */
  public List<String> preparable() {
    return steps.stream()
        .takeWhile(
            step ->
                step instanceof ToolStep call && !call.tool().affects(LOOKUP) && !call.has(POLLS))
        .filter(step -> !List.of(HEALTH, NOTE).contains(((ToolStep) step).tool()))
        .map(Step::id)
        .toList();
  }

  private static ObjectNode notice(String argument) {
    var notice = Json.object().put("tool", Tool.NOTICE.id());
    notice.putObject("args").put(argument, "${{ failure.step }}");
    return notice;
  }

  private static Runbook hurry() {
    return new Runbook(
        "hurry",
        List.of(
            call("scope", LOOKUP, ""),
            call("drain", RESTART, "scope"),
            new Step.Approval("assent", Duration.ofSeconds(1)),
            call("probe", SLOW, "scope"),
            call("mark", NOTE, "probe", CARRIES_ON),
            new Step.Wait("cool", Duration.ofMillis(200)),
            call("look", FLAKY, "probe"),
            call("tell", TICKET, "look"),
            call("close", RESTART, "look")),
        Duration.ofMillis(2500),
        true);
  }

  private static Runbook declare() {
    return new Runbook(
        "declare",
        List.of(
            call("errors", LOOKUP, ""),
            call("room", Tool.ANNOUNCE, "errors", ToolStep.Trait.TOGETHER),
            call("summon", PAGE, "errors", ToolStep.Trait.TOGETHER)
                .sharedFor(Duration.ofMinutes(10)),
            call("banner", Tool.ANNOUNCE, "errors", ToolStep.Trait.TOGETHER, CONDITIONAL),
            call("report", TICKET, "errors", ToolStep.Trait.TOGETHER),
            call("mail", Tool.ANNOUNCE, "errors", ToolStep.Trait.TOGETHER),
            call("teams", Tool.ANNOUNCE, "errors", FOR_EACH),
            call("after", LEDGER, "errors")));
  }

  private static Runbook renew(String name) {
    return new Runbook(
        name,
        List.of(
            call("errors", LOOKUP, ""),
            call("drain", RESTART, "errors", ToolStep.Trait.TOGETHER, ToolStep.Trait.UNDOABLE),
            call("report", TICKET, "errors", ToolStep.Trait.TOGETHER, ToolStep.Trait.UNDOABLE),
            call("teams", Tool.ANNOUNCE, "errors", FOR_EACH, ToolStep.Trait.UNDOABLE),
            call("after", LEDGER, "errors")),
        Duration.ofSeconds(5),
        true);
  }

  private static Runbook foresee() {
    return new Runbook(
        "foresee",
        List.of(
            call("errors", LOOKUP, ""),
            call("load", BRIEF, "errors"),
            call("traces", SLOW, "errors"),
            call("healthy", HEALTH, "errors"),
            call("pods", LOOKUP, "traces", FOR_EACH),
            call("deploys", FLAKY, "traces", CONDITIONAL),
            call("metrics", NARROW, "errors"),
            call("before", LEDGER, "errors"),
            call("remark", NOTE, "traces"),
            call("unaffected", LOOKUP, "errors"),
            call("bounce", RESTART, "metrics"),
            call("after", LEDGER, "errors")));
  }

  private static Runbook investigate() {
    return new Runbook(
        "investigate",
        List.of(
            call("errors", LOOKUP, ""),
            call("hosts", SEARCH, "errors"),
            call("causes", SEARCH, "hosts"),
            call("bounce", RESTART, "causes"),
            call("after", SEARCH, "hosts", CONDITIONAL),
            call("file", TICKET, "causes")));
  }

  private static Runbook confide() {
    return new Runbook(
        "confide",
        List.of(
            call("alert", LOOKUP, ""),
            call("suspect", LOOKUP, "alert"),
            call("account", WARY, "suspect"),
            call("customer", DISCREET, "alert"),
            call("orders", SLOW, "customer"),
            call("reset", RESTART, "orders"),
            call("session", DISCREET, "account"),
            call("visits", SLOW, "session"),
            call("report", TICKET, "visits")),
        Duration.ZERO,
        true);
  }

  private static Runbook triage() {
    return new Runbook(
        "triage",
        List.of(
            call("errors", LOOKUP, ""),
            call("culprit", LOOKUP, "errors"),
            call("owner", PICKY, "culprit"),
            call("upstream", LOOKUP, "owner", CONDITIONAL),
            call("deploys", FLAKY, "upstream", OPTIONAL_SOURCE),
            call("traces", SLOW, "deploys"),
            call("load", BRIEF, "errors"),
            call("pods", LOOKUP, "owner", FOR_EACH),
            call("file", TICKET, "traces"),
            call("filed", LEDGER, "owner")));
  }

  private static Runbook mitigate() {
    return new Runbook(
        "mitigate",
        List.of(
            call("errors", LOOKUP, ""),
            call("metrics", NARROW, "errors"),
            call("before", LEDGER, "metrics"),
            call("bounce", RESTART, "metrics"),
            call("after", LEDGER, "metrics"),
            call("healthy", HEALTH, "after"),
            call("remark", NOTE, "healthy"),
            call("unaffected", LOOKUP, "errors"),
            call("affected", LEDGER, "errors"),
            call("config", BROKEN, "unaffected"),
            call("again", RESTART, "config", CONDITIONAL),
            call("verify", PICKY, "config")));
  }

  private static Runbook escalate() {
    return new Runbook(
        "escalate",
        List.of(
            call("errors", LOOKUP, ""),
            call("owner", PICKY, "errors"),
            call("wake", PAGE, "owner").sharedFor(Duration.ofMinutes(10)),
            call("history", BROKEN, "owner", CARRIES_ON),
            call("related", LOOKUP, "history", OPTIONAL_SOURCE),
            call("nudge", PAGE, "related").sharedFor(Duration.ofMillis(150)),
            call("file", TICKET, "related").sharedFor(Duration.ofMinutes(10)),
            call("summary", LOOKUP, "related")));
  }

  /** Asks one shared query again after each kind of barrier, while its neighbours ask it too. */
  private static Runbook survey() {
    return new Runbook(
        "survey",
        List.of(
            call("level", GAUGE, ""),
            call("trend", GAUGE, "level"),
            call("fix", RESTART, "trend"),
            call("fixed", GAUGE, ""),
            call("rouse", PAGE, "fixed").sharedFor(Duration.ofMinutes(10)),
            call("roused", GAUGE, ""),
            new Step.Wait("rest", Duration.ofMillis(200)),
            call("rested", GAUGE, ""),
            call("outlook", GAUGE, "rested")));
  }

  /** Asks a query that only a call from after its submission may answer, first and later. */
  private static Runbook canvass() {
    return new Runbook(
        "canvass",
        List.of(
            call("pulse", Tool.PULSE, ""),
            call("rhythm", Tool.PULSE, "pulse"),
            call("fix", RESTART, "rhythm")));
  }

  private static Runbook rollout() {
    return new Runbook(
        "rollout",
        List.of(
            call("errors", LOOKUP, ""),
            call("version", LOOKUP, "errors"),
            call("diff", FLAKY, "version", CONDITIONAL),
            new Step.Approval("consent", Duration.ZERO),
            call("current", LOOKUP, "version"),
            call("revert", RESTART, "current"),
            new Step.Wait("settle", Duration.ofMillis(200)),
            call("load", BRIEF, "errors"),
            call("rolled", ROLLOUT, "version", POLLS),
            call("healthy", HEALTH, "load"),
            call("remark", NOTE, "healthy", CARRIES_ON),
            call("cause", LOOKUP, "healthy"),
            call("owner", PICKY, "cause"),
            call("file", TICKET, "owner"),
            call("summary", LOOKUP, "owner")));
  }
}
