package dev.forkline.runbook.tool;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.document.NewerFields;
import dev.forkline.runbook.document.ParsedDefinition;
import dev.forkline.runbook.document.SourceCache;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of a tool's definition. */
public final class Tool extends ParsedDefinition {
  public static final List<String> FIELDS =
      List.of(
          "kind",
          "name",
          "description",
          "effect",
          "url",
          "fresh_for",
          "uncached",
          "share_for",
          "timeout",
          "retry_for",
          "max_concurrency",
          "max_rate",
          "max_burst",
          "max_rate_per",
          "deduplicates",
          "not_applied",
          "affects",
          "settle",
          "never_guess",
          "method",
          "path",
          "query",
          "headers",
          "body",
          "form",
          "output",
          "outcome",
          "replies",
          "pages",
          "job",
          "encode_slashes",
          "ignore_spare_args",
          "oauth",
          "aws",
          "tls",
          "mcp",
          "command",
          "pool");
  private static final int MAX_COUNT = 1_000_000_000;
  private static final long UNSHARED = -1;
  private static final SourceCache<Tool> CACHE = new SourceCache<>(8_192, Tool::compile);

  /** Names of secrets that hold PEM text: the CA to trust, and the client's certificate and key. */
  public record Tls(@Nullable String ca, @Nullable String cert, @Nullable String key) {}

  private final ToolEffect effect;
  private final long freshForMillis;

  /**
   * Null by default, since a cache could give an early reply to a later read: a GET then starts
   * early only on evidence, and a job never. True spares them that wait, which halved a new
   * runbook's first run. Set it where no cache ignores {@code no-store}. See journal/early-gets.md.
   */
  private final @Nullable Boolean uncached;

  /**
   * Off by default, because a shared reply may be another workflow's, and older. Turn it on for a
   * read that many workflows of one storm make alike. On {@code storm-moment} the median wait was
   * 1.52 to 1.62 times shorter than in {@code parallel} mode, at 0.51 of the serial run's calls.
   * See journal/shared-reads.md.
   */
  private final long shareForMillis;

  private final boolean sharesOnlyFresh;
  private final long timeoutMillis;
  private final long retryForMillis;

  /**
   * Lets an unknown write be resent, where it would wait for a person. It is 0 by default, since a
   * resend to a tool that ignores the key is a second effect. Declare it if the tool's API promises
   * to remember an {@code Idempotency-Key}. See journal/write-attempts.md.
   */
  private final long deduplicatesMillis;

  private final Set<Integer> notApplied;

  /**
   * Null, the default, has every later read wait for the write, since only the tool's owner knows
   * what it changes. Declare it for a notice, and the reads after that start early. See
   * journal/advice.md.
   */
  private final @Nullable Set<String> affects;

  private final @Nullable Settle settle;

  /** Null until it is asked for, which no worker does. Empty if there is none. */
  private volatile @Nullable String newerSyntax;

  private final int maxConcurrency;
  private final double maxRate;
  private final int maxBurst;
  private final @Nullable String maxRatePer;
  private final NeverGuess neverGuess;
  private final @Nullable String pool;

  /** Found on first use. A race only finds it twice. */
  private @Nullable Boolean secretInBytes;

  private final @Nullable String command;
  private final Endpoint endpoint;

  /**
   * Lets a step pass a whole object, of which the tool picks fields. It is off, since a misspelt
   * field would then be dropped from a write unseen. Turn it on where the objects come from data,
   * and are known to hold more. See journal/bugs/F63.md.
   */
  private final boolean ignoresSpareArgs;

  private final Usage argsSent;
  private final Usage argsUsed;
  private final @Nullable String flaw;

  private Tool(Json source, Field tool, @Nullable Endpoint given) {
    super("tool", FIELDS, source, tool);
    ToolEffect declared = readEffect(tool);
    effect = declared == null ? ToolEffect.WRITE : declared;

    freshForMillis = tool.get("fresh_for").millis(60_000);
    uncached = tool.get("uncached").present() ? readFlag(tool.get("uncached")) : null;
    sharesOnlyFresh = tool.get("share_for").node().asText().equals("fresh");
    shareForMillis = sharesOnlyFresh ? freshForMillis : tool.get("share_for").millis(UNSHARED);
    timeoutMillis = tool.get("timeout").positiveMillis(30_000);
    retryForMillis = tool.get("retry_for").millis(600_000);
    deduplicatesMillis = tool.get("deduplicates").positiveMillis(0);
    notApplied = readStatuses(tool.get("not_applied"));
    affects =
        tool.get("affects").present()
            ? tool.get("affects").setOf(each -> each.matching(Names.NAME))
            : null;

    settle = Settle.read(tool.get("settle"));
    maxConcurrency = tool.get("max_concurrency").integer(1, MAX_COUNT, 0);
    maxRate = readRate(tool.get("max_rate"));
    int burst = tool.get("max_burst").integer(1, MAX_COUNT, (int) Math.max(1, maxRate));
    String ratePer = tool.get("max_rate_per").text();
    // Without a rate there is no bucket: the limits are then learned, for the tool as a whole.
    maxBurst = maxRate == 0 ? 0 : burst;
    maxRatePer = maxRate == 0 ? null : ratePer;

    neverGuess = NeverGuess.read(tool.get("never_guess"));
    pool = tool.get("pool").matching(Names.NAME);
    command = tool.get("command").matching(Names.NAME);
    endpoint = given == null ? EndpointReader.read(tool, declared) : given;
    ignoresSpareArgs = readFlag(tool.get("ignore_spare_args"));
    argsSent = endpoint.argsSent();
    argsUsed = endpoint.argsReadWithReplies().map(AccessPath::usage).reduce(argsSent, Usage::and);
    flaw = tool.mistakes().stream().findFirst().map(Mistake::explained).orElse(null);
  }

  /**
   * The tool that a source defines. Cached.
   *
   * @throws IllegalArgumentException if {@link #check} would find a mistake
   */
  public static Tool of(Json source) {
    return CACHE.get(source);
  }

  /** A definition without what only a leader reads, for which an older worker would refuse it. */
  public static Json forWorkers(Json source) {
    return source.view().has("settle")
        ? Json.inOrder(((ObjectNode) source.tree()).without("settle"))
        : source;
  }

  private static Tool compile(Json source) {
    var mistakes = new ArrayList<Mistake>();
    var tool = new Tool(source, Field.root(source.tree(), "a tool", mistakes), null);
    Mistake.requireNone(mistakes);
    return tool;
  }

  /** Every mistake in a definition. */
  public static List<Mistake> check(JsonNode definition) {
    var mistakes = new ArrayList<Mistake>();
    var _ = new Tool(Json.NULL, Field.root(definition, "a tool", mistakes), null);
    return mistakes;
  }

  private static @Nullable ToolEffect readEffect(Field tool) {
    Field field =
        tool.required(
            "effect",
            "Add effect: read if it is harmless with any arguments, or else live-read or write.");
    ToolEffect effect =
        ToolEffect.named(
            field.oneOf(Stream.of(ToolEffect.values()).map(ToolEffect::word).toList()));
    if (effect == ToolEffect.WRITE) {
      tool.forbid("is for reads only", "pages", "job", "fresh_for", "uncached");
    } else if (effect != null) {
      tool.forbid(
          "is for writes only",
          "deduplicates",
          "not_applied",
          "affects",
          "settle",
          "ignore_spare_args");
    }
    if (effect != null && effect != ToolEffect.READ) {
      tool.forbid("is only for a tool with effect: read", "share_for");
    }
    return effect;
  }

  private static boolean readFlag(Field field) {
    return field.expect(field.node().isBoolean(), "true or false", "Write it without quotes.")
        && field.node().booleanValue();
  }

  private static Set<Integer> readStatuses(Field field) {
    return field.present()
        ? field.items().stream().map(each -> each.integer(300, 599, 0)).collect(Collectors.toSet())
        : Set.of(429);
  }

  private static double readRate(Field field) {
    double rate = field.node().doubleValue();
    return field.expect(
            rate > 0 && rate <= MAX_COUNT,
            "a number above 0",
            "Write calls a second, such as 20 or 0.5.")
        ? rate
        : 0;
  }

  public ToolEffect effect() {
    return effect;
  }

  public long freshForMillis() {
    return freshForMillis;
  }

  /** Whether only a cache could keep its calls to their turns. */
  public boolean isPlainRead() {
    return effect == ToolEffect.READ && freshForMillis > 0;
  }

  /** Whether it declares that no cache keeps its replies. */
  public boolean isUncached() {
    return Boolean.TRUE.equals(uncached);
  }

  /** Whether a cache may keep the reply to any early request, and give that to a later call. */
  public boolean mayBeCached() {
    return endpoint.job() != null ? !isUncached() : isGet() && Boolean.FALSE.equals(uncached);
  }

  /** Whether an early request is kept from caches by an added parameter, once that is proved. */
  public boolean needsCacheBuster() {
    return uncached == null && endpoint.job() == null && isGet();
  }

  private boolean isGet() {
    return endpoint.method().equals("GET") || endpoint.method().equals("HEAD");
  }

  /** Whether workflows may use one another's calls of it. */
  public boolean isShared() {
    return shareForMillis != UNSHARED;
  }

  /** For how long a reply may be given to other workflows, if it {@link #isShared is shared}. */
  public long shareForMillis() {
    return shareForMillis;
  }

  /** Whether a workflow may share only a call that was sent after its own submission. */
  public boolean sharesOnlyFresh() {
    return sharesOnlyFresh;
  }

  public long timeoutMillis() {
    return timeoutMillis;
  }

  public long retryForMillis() {
    return retryForMillis;
  }

  /** How long it remembers an idempotency key, or 0 if it does not. */
  public long deduplicatesMillis() {
    return deduplicatesMillis;
  }

  /** Whether a call of this write can change what a read tool answers. */
  public boolean affects(String readTool) {
    return affects == null || affects.contains(readTool);
  }

  /** The names under {@code affects}, if it has any. */
  public Set<String> affectedTools() {
    return affects == null ? Set.of() : affects;
  }

  /** What a worker of the last release could not load of it, if anything. */
  public @Nullable String newerSyntax() {
    String found = newerSyntax;
    if (found == null) {
      found = NewerFields.in(forWorkers(source())).orElse("");
      newerSyntax = found;
    }
    return found.isEmpty() ? null : found;
  }

  /** Null unless a read can find its writes. */
  public @Nullable Settle settle() {
    return settle;
  }

  /** Whether this status means that nothing happened, and the call may be made again. */
  public boolean notApplied(int status) {
    return notApplied.contains(status);
  }

  /** 0 if it is not declared. */
  public int maxConcurrency() {
    return maxConcurrency;
  }

  /** Calls a second, or 0 if it is not declared. */
  public double maxRate() {
    return maxRate;
  }

  /** A second's worth unless it is declared, or 0 if there is no rate. */
  public int maxBurst() {
    return maxBurst;
  }

  /** The argument that has a token bucket for each of its values. */
  public @Nullable String maxRatePer() {
    return maxRatePer;
  }

  /** Arguments whose values must never rest on a guess. */
  public Set<String> neverGuessArgs() {
    return neverGuess.args();
  }

  public boolean marksArgument(String argument) {
    return neverGuess.marksArgument(argument);
  }

  /** Whether these parts of an output stay clear of all that is marked never_guess. */
  public boolean allowsGuessAt(Usage parts) {
    return neverGuess.allows(parts);
  }

  /** What a new definition would be refused for, if it was stored before that was known. */
  public @Nullable String flaw() {
    return flaw;
  }

  /** Whether a write may leave without the fields that came with data and that it does not send. */
  public boolean ignoresSpareArgs() {
    return ignoresSpareArgs;
  }

  /** What its requests hold of the arguments. */
  public Usage argsSent() {
    return argsSent;
  }

  /** That, and what its replies are read with. */
  public Usage argsUsed() {
    return argsUsed;
  }

  /** Whether something other than a request asks for this part of the arguments by its name. */
  public boolean names(List<String> path) {
    return (path.size() == 1 && path.getFirst().equals(maxRatePer))
        || endpoint
            .argsReadWithReplies()
            .map(
                access ->
                    access.hops().stream().map(AccessPath.Hop::key).limit(path.size()).toList())
            .anyMatch(path::equals);
  }

  public boolean deletes() {
    return endpoint.method().equals("DELETE");
  }

  /** Whether a secret is part of a request's path, query or body, and not only of its headers. */
  public boolean hasSecretInBytes() {
    Boolean known = secretInBytes;
    if (known == null) {
      known = findSecretInBytes();
      secretInBytes = known;
    }
    return known;
  }

  private boolean findSecretInBytes() {
    return requestParts().anyMatch(each -> !each.usage(Variable.SECRETS).parts().isEmpty());
  }

  /**
   * Whether its pool may have a worker of format 4, which would send such a loop unsorted, or a
   * {@code split} short.
   */
  public boolean maySendALoopUnsorted() {
    return pool() != null
        && requestParts()
            .flatMap(each -> each.expressions().stream())
            .anyMatch(Expression::differsWhenSorting);
  }

  private Stream<Template> requestParts() {
    Template body =
        switch (endpoint.body()) {
          case Endpoint.Body.Given(var value) -> value;
          case Endpoint.Body.AsForm(var fields) -> fields;
          case Endpoint.Body.None _, Endpoint.Body.Args _ -> null;
        };
    return Stream.of(endpoint.path(), endpoint.query(), body).filter(Objects::nonNull);
  }

  /** Whether the workers of different releases may send other bytes for the same call. */
  public boolean isSentDifferentlyByOlderWorkers() {
    return mcpTool() != null
        || (endpoint.body() instanceof Endpoint.Body.Given(var body)
            && endpoint.headers().containsKey("Content-Type")
            && !(body instanceof Template.Members || body instanceof Template.Items));
  }

  /** The pool whose workers alone call it, or null for the cluster's own workers. */
  public @Nullable String pool() {
    return pool;
  }

  /** The program that its pool's workers run for it, or null if they call its {@link #url}. */
  public @Nullable String command() {
    return command;
  }

  public Endpoint endpoint() {
    return endpoint;
  }

  /** This tool as it makes one of its {@link Job}'s requests. */
  public Tool through(Endpoint request) {
    return new Tool(source(), Field.root(source().tree(), "a tool", new ArrayList<>()), request);
  }

  public URI url() {
    return endpoint.url();
  }

  public boolean usesTls() {
    return "https".equalsIgnoreCase(url().getScheme());
  }

  public @Nullable Tls tls() {
    return endpoint.tls();
  }

  /** Its name on the MCP server at {@link #url}, or null for a plain HTTP tool. */
  public @Nullable String mcpTool() {
    return endpoint.mcpTool();
  }
}
