package dev.forkline.faults.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Json;
import java.time.Duration;
import java.util.Locale;

/** The tools of a fault run, and what is declared about each. */
public enum Tool {
  /** A read that always answers. */
  LOOKUP("read", 120),
  /** Slow enough to make an early call of {@link #BRIEF} too old. */
  SLOW("read", 500),
  /** Has a short {@code fresh_for}. */
  BRIEF("read", 20),
  /** Refuses any argument but the real one, so it fails on wrong guesses alone. */
  PICKY("read", 60),
  /** Hangs, hangs up, and answers 429 and 503. */
  FLAKY("read", 60),
  /** Refuses some workflows for good. */
  BROKEN("read", 40),
  /** Has a {@code max_concurrency}. */
  NARROW("read", 60),
  /** Lists the workflow's writes that have taken effect. */
  LEDGER("read", 30),
  /** Is ready after a few reads. */
  ROLLOUT("read", 20),
  /** Declares that its argument must not rest on a guess. */
  WARY("read", 60),
  /** Declares that its output's value is never guessed. */
  DISCREET("read", 200),
  /**
   * Has a {@code max_concurrency}, and runs its calls as jobs once the cluster has taken {@link
   * #asJob}.
   */
  SEARCH("read", 150),
  /** Is shared, once the cluster has taken {@link #optedIn}. */
  GAUGE("read", 300),
  /** The same, with {@code share_for: fresh}. */
  PULSE("read", 300),
  HEALTH("live-read", 30),
  /** Deduplicates. */
  TICKET("write", 60),
  /** Affects only {@link #LEDGER}. */
  NOTE("write", 60),
  RESTART("write", 80),
  PAGE("write", 60),
  /** Leaves many writes unknown, so that several of one group are in doubt at once. */
  ANNOUNCE("write", 60),
  /** Hears of failures and doubts. It deduplicates, and always answers. */
  NOTICE("write", 60);

  public static final Duration TIMEOUT = Duration.ofSeconds(3);
  public static final Duration SHARE_FOR = Duration.ofMillis(500);
  public static final int NARROW_CONCURRENCY = 5;
  private static final int SEARCH_CONCURRENCY = 10;

  /** Starts every value that can be guessed, and nothing else, so that a leak can be found. */
  public static final String GUESSABLE = "gv~";

  private final String effect;
  private final int meanMillis;

  Tool(String effect, int meanMillis) {
    this.effect = effect;
    this.meanMillis = meanMillis;
  }

  public static Tool named(String id) {
    return valueOf(id.toUpperCase(Locale.ROOT));
  }

  public String id() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int meanMillis() {
    return meanMillis;
  }

  public boolean writes() {
    return effect.equals("write");
  }

  public boolean isShared() {
    return this == GAUGE || this == PULSE;
  }

  public boolean deduplicates() {
    return this == TICKET || this == NOTICE;
  }

  public boolean affects(Tool read) {
    return writes() && (this != NOTE || read == LEDGER);
  }

  /** 0 if it declares none. */
  public int maxConcurrency() {
    return this == NARROW ? NARROW_CONCURRENCY : this == SEARCH ? SEARCH_CONCURRENCY : 0;
  }

  /** Its document with a {@code job}, which a cluster refuses until it is upgraded. */
  public ObjectNode asJob(String server) {
    var document = document(server).put("path", "/jobs").put("output", "body.result");
    document.put("uncached", true);
    var job = document.putObject("job").put("id", "body.id").put("done", "body.done");
    job.put("every", "50ms").putObject("poll").put("path", "/jobs/${{ job_id }}");
    job.putObject("cancel").put("method", "DELETE").put("path", "/jobs/${{ job_id }}");
    return document;
  }

  public Duration freshFor() {
    return this == BRIEF ? Duration.ofMillis(200) : Duration.ofMinutes(1);
  }

  /** Its document with {@code share_for}, which a cluster refuses until it is upgraded. */
  public ObjectNode optedIn(String server) {
    return document(server).put("share_for", this == PULSE ? "fresh" : SHARE_FOR.toMillis() + "ms");
  }

  public ObjectNode document(String server) {
    var document = Json.object().put("effect", effect).put("url", server + "/" + id());
    document.put("timeout", TIMEOUT.toMillis() + "ms");
    switch (this) {
      case BRIEF -> document.put("fresh_for", freshFor().toMillis() + "ms");
      case NARROW, SEARCH -> document.put("max_concurrency", maxConcurrency());
      case TICKET, NOTICE -> document.put("deduplicates", "5m");
      case NOTE -> document.putArray("affects").add(LEDGER.id());
      case WARY -> document.putObject("never_guess").putArray("args").add("of");
      case DISCREET -> document.putObject("never_guess").putArray("output").add("value");
      default -> {}
    }
    return document;
  }
}
