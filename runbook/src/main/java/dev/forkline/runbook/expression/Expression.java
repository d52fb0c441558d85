package dev.forkline.runbook.expression;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import dev.cel.common.ast.CelExpr;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelEvaluationListener;
import dev.cel.runtime.CelRuntime;
import dev.forkline.runbook.json.Masks;
import dev.forkline.runbook.json.TreePacker;
import dev.forkline.runbook.json.TreeSize;
import java.lang.ref.SoftReference;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One compiled CEL expression. Immutable, and safe to share between threads. */
public final class Expression {
  private static final int MAX_QUOTED_CHARS = 200;
  private static final int MAX_PINNED_SIZE = 64 << 10;

  private final String source;
  private final List<AccessPath> accesses;
  private final RoundLists lists;
  private volatile @Nullable IndirectQuestions indirectQuestions;

  /** Why it cannot mean what it says, if it cannot. */
  private final @Nullable String flaw;

  /** Null for a bare path, which is the commonest expression and needs no interpreter. */
  private final @Nullable Program program;

  /** The tariff is made first, because it refuses what would be too costly to plan. */
  private record Program(
      CelExpr tree,
      WorkCosts tariff,
      @Nullable Shortcut shortcut,
      MaskWatch masks,
      Supplier<Set<Long>> written,
      @Nullable Function<Dialect, CelRuntime.Program> withQuotients,
      CelRuntime.Program sorting,
      Supplier<Boolean> sortingMatters,
      Supplier<CelRuntime.Program> revised,
      Supplier<CelRuntime.Program> original) {
    static Program of(Hoisting hoisting) {
      var tariff = new WorkCosts(hoisting.rewritten());
      CelRuntime.Program sorting = plan(hoisting, Dialect.SORTING);
      Supplier<Boolean> sortingMatters =
          Suppliers.memoize(() -> differsWhenSorting(hoisting.rewritten().getExpr()));
      return new Program(
          hoisting.rewritten().getExpr(),
          tariff,
          Shortcut.of(hoisting),
          new MaskWatch(hoisting.rewritten()),
          Suppliers.memoize(() -> KeyBindings.writtenIn(hoisting.rewritten().getExpr())),
          QuotientLinker.dividesAndCompares(hoisting.rewritten()) ? withQuotients(hoisting) : null,
          sorting,
          sortingMatters,
          Suppliers.memoize(() -> sortingMatters.get() ? plan(hoisting, Dialect.REVISED) : sorting),
          Suppliers.memoize(() -> plan(hoisting, Dialect.ORIGINAL)));
    }

    private static Function<Dialect, CelRuntime.Program> withQuotients(Hoisting hoisting) {
      var planned = new ConcurrentHashMap<Dialect, CelRuntime.Program>();
      return dialect ->
          planned.computeIfAbsent(
              dialect, _ -> Language.plan(Linker.linkWithQuotients(hoisting, dialect), dialect));
    }

    private static CelRuntime.Program plan(Hoisting hoisting, Dialect dialect) {
      return Language.plan(Linker.link(hoisting, dialect), dialect);
    }

    CelRuntime.Program in(Dialect dialect) {
      return switch (dialect) {
        case SORTING -> sorting;
        case REVISED -> revised.get();
        case ORIGINAL -> original.get();
      };
    }
  }

  private Expression(
      String source,
      List<AccessPath> accesses,
      RoundLists lists,
      @Nullable Program program,
      @Nullable String flaw) {
    this.lists = lists;
    this.source = source;
    this.accesses = accesses;
    this.program = program;
    this.flaw = flaw;
  }

  Expression(String source, Hoisting hoisting) {
    this(
        source,
        hoisting.accesses(),
        hoisting.lists(),
        hoisting.isOnePath() ? null : Program.of(hoisting),
        null);
  }

  /** The expression that is just this path. */
  Expression(AccessPath path) {
    this(path.toString(), List.of(path), RoundLists.NONE, null, null);
  }

  /** The same, but in the revised dialect it fails for this reason. */
  public Expression flawed(String why) {
    return new Expression(source, accesses, lists, program, why);
  }

  /** Throws an {@link ExpressionException} if the source is not valid CEL. */
  public static Expression compile(String source) {
    return compile(source, RoundLists.NONE);
  }

  /** The same, for a place from which rounds can be read. */
  public static Expression compile(String source, RoundLists lists) {
    try {
      return new Expression(source.strip(), new Hoisting(Language.check(source), lists));
    } catch (ExpressionException e) {
      throw new ExpressionException(
          quote(source.strip()) + " is not valid CEL: " + shorten(e.getMessage()));
    }
  }

  public String source() {
    return source;
  }

  /** Whether it only names a value, which every dialect then gives alike. */
  public boolean isPlainPath() {
    return isPath()
        && !accesses.getFirst().isOptional()
        && accesses.getFirst().purpose() == AccessPath.Purpose.VALUE;
  }

  /** Whether {@link Dialect#SORTING} may give another value than the dialect before it. */
  public boolean differsWhenSorting() {
    return program != null && program.sortingMatters().get();
  }

  private static boolean differsWhenSorting(CelExpr tree) {
    return LoopOrder.mattersIn(tree) || TextPieces.maySplitFully(tree);
  }

  /** A race only makes them twice. */
  IndirectQuestions indirectQuestions() {
    IndirectQuestions known = indirectQuestions;
    if (known == null) {
      known = new IndirectQuestions(this);
      indirectQuestions = known;
    }
    return known;
  }

  public RoundLists lists() {
    return lists;
  }

  boolean isPath() {
    return program == null;
  }

  /** With a slot for each of its accesses. Null for a bare path. */
  @Nullable CelExpr tree() {
    return program == null ? null : program.tree();
  }

  /** Everything that it can read. */
  public List<AccessPath> accesses() {
    return accesses;
  }

  /**
   * Its value, which may share nodes with the bindings. An empty optional gives a missing node.
   * Masked parts are handed on as they are, so whoever uses the value calls {@link #refuseMasks}.
   *
   * @throws ExpressionException naming the expression and the cause
   */
  public JsonNode evaluate(Bindings bindings) {
    return evaluate(bindings, value -> Values.toJson(value, bindings.dialect()));
  }

  /** Its value for a place in a text, where NaN and the infinities can stand too. */
  JsonNode evaluateForText(Bindings bindings) {
    return evaluate(
        bindings,
        value -> Values.toJson(value instanceof Double number ? Numbers.text(number) : value));
  }

  private JsonNode evaluate(Bindings bindings, Function<Object, JsonNode> toJson) {
    if (flaw != null && bindings.dialect() != Dialect.ORIGINAL) {
      throw failure(flaw);
    }
    try {
      return program == null
          ? bindings.budget().hold(bindings.follow(accesses.getFirst()))
          : toJson.apply(run(program, bindings));
    } catch (WorkRation.RanOut e) {
      throw WorkRation.ranOut();
    } catch (ExpressionException e) {
      // The library's messages quote the operands.
      boolean secret = accesses.stream().anyMatch(access -> access.variable() == Variable.SECRETS);
      throw failure(
          secret ? "the cause is withheld, since it could show a secret" : shorten(e.getMessage()));
    }
  }

  /** Throws an {@link ExpressionException} if any part of a value, so named, is masked. */
  public static void refuseMasks(String name, JsonNode value) {
    String path = Masks.find(value);
    if (path != null) {
      throw new ExpressionException(shorten(name + path) + " has a value " + Masked.WHY);
    }
  }

  /** An error that names this expression. */
  public ExpressionException failure(String cause) {
    return new ExpressionException("cannot evaluate " + this + ": " + cause);
  }

  private Object run(Program program, Bindings bindings) {
    // Only the library's run watches for a null on its way into a key.
    Shortcut shortcut = bindings instanceof KeyBindings ? null : program.shortcut();
    Object plain = shortcut == null ? null : shortcut.evaluate(bindings);
    return plain != null ? plain : runInLibrary(bindings);
  }

  /** Not for a bare path. */
  Object runInLibrary(Bindings bindings) {
    Program program = requireNonNull(this.program);
    Budget budget = bindings.budget();
    var evaluation =
        new Evaluation(
            bindings,
            program.tariff().new Meter(budget),
            program.masks(),
            bindings instanceof KeyBindings ? program.written().get() : Set.of());
    try {
      Object value =
          ScopedValue.where(Budget.CURRENT, budget)
              .where(DecimalTexts.REFUSED, true)
              .call(() -> program.in(bindings.dialect()).trace(evaluation::resolve, evaluation));
      budget.checkSolvent(); // An || can swallow the meter's error.
      if (program.withQuotients() != null) {
        checkQuotients(program.withQuotients().apply(bindings.dialect()), program, evaluation);
      }
      return value;
    } catch (CelEvaluationException e) {
      budget.checkSolvent();
      throw new ExpressionException(cause(e));
    } catch (NodeFailure e) {
      throw e.failure;
    } catch (StackOverflowError e) {
      // RE2/J recurses once for each optional part. Thrown on, this would stop every next leader.
      throw new ExpressionException("it is nested too deeply");
    }
  }

  /** The real run has paid for the same work, so this one has a budget of its own. */
  private static void checkQuotients(CelRuntime.Program second, Program program, Evaluation first) {
    var budget = new Budget();
    try {
      var _ =
          ScopedValue.where(Budget.CURRENT, budget)
              .where(DecimalTexts.REFUSED, false)
              .call(() -> second.trace(first::resolve, program.tariff().new Meter(budget)));
    } catch (CelEvaluationException e) {
      // Any other failure shows only that a quotient went where it cannot be followed.
      if (Throwables.getRootCause(e) instanceof Quotient.Misread) {
        throw new ExpressionException(Quotient.Misread.WHY);
      }
    }
  }

  /** One run of the program: it fills the slots, and sees each value that is worked out. */
  private final class Evaluation implements CelEvaluationListener {
    private final Object[] slots = new Object[accesses.size()];
    private final Bindings bindings;
    private final WorkCosts.Meter meter;
    private final MaskWatch masks;
    private final Set<Long> notNull;
    private boolean hasMasks;
    private boolean quotesMasks;

    Evaluation(Bindings bindings, WorkCosts.Meter meter, MaskWatch masks, Set<Long> notNull) {
      this.bindings = bindings;
      this.meter = meter;
      this.masks = masks;
      this.notNull = notNull;
    }

    Optional<Object> resolve(String name) {
      int slot = Hoisting.slot(name);
      if (slot < 0) {
        return Optional.empty();
      }
      Object value = slots[slot] instanceof SoftReference<?> large ? large.get() : slots[slot];
      if (value == null) {
        JsonNode end = bindings.budget().read(follow(accesses.get(slot)));
        hasMasks |= Masks.find(end) != null;
        quotesMasks |=
            bindings.dialect() != Dialect.ORIGINAL
                && Masks.isShownIn(end)
                && bindings.quotesMask(accesses.get(slot));
        value = operand(accesses.get(slot), end);
        // One expression may read, one after another, more outputs than the heap holds as trees.
        slots[slot] = TreeSize.isWithin(end, MAX_PINNED_SIZE) ? value : new SoftReference<>(value);
      }
      return Optional.of(value);
    }

    private JsonNode follow(AccessPath access) {
      try {
        return bindings.follow(access);
      } catch (ExpressionException e) {
        throw e;
      } catch (RuntimeException e) {
        throw new NodeFailure(e);
      }
    }

    @Override
    public void callback(CelExpr node, Object value) {
      meter.callback(node, value);
      if (!notNull.isEmpty() && notNull.contains(node.id()) && KeyBindings.holdsNull(value)) {
        throw new ExpressionException(KeyBindings.WHY);
      }
      if (hasMasks) {
        masks.check(node, value);
      }
      if (quotesMasks) {
        masks.checkQuotation(node, value);
      }
    }
  }

  public static Object operand(AccessPath access, JsonNode end) {
    if (access.purpose() == AccessPath.Purpose.PRESENCE) {
      return !end.isMissingNode();
    }
    if (end.isMissingNode()) {
      return Optional.empty();
    }
    boolean anyValueWillDo = access.purpose() == AccessPath.Purpose.NULLNESS && !end.isNull();
    boolean anyItemsWillDo = access.purpose() == AccessPath.Purpose.SIZE && end.isArray();
    Object value =
        anyValueWillDo
            ? true
            : anyItemsWillDo
                ? Collections.nCopies(end.size(), true)
                : Values.toCel(TreePacker.detached(end));
    return access.isOptional() ? Optional.of(value) : value;
  }

  static String cause(CelEvaluationException failure) {
    Throwable root = Throwables.getRootCause(failure);
    if (root instanceof ExpressionException ours) {
      return ours.getMessage();
    }
    String message = String.valueOf(failure.getMessage());
    if (message.contains("failed with arg(s)") && root instanceof IllegalArgumentException) {
      return String.valueOf(root.getMessage());
    }
    return message
        .replace(Functions.PREFIX, "")
        .replaceFirst("^evaluation error( at \\S+)?: ", "")
        .replaceFirst(
            "No matching overload for function '_?(.*?)_?'.*",
            "'$1' does not apply to values of these types");
  }

  /** A value's kind, for a message: "a list", "null". */
  public static String kindOf(JsonNode value) {
    return switch (value.getNodeType()) {
      case OBJECT -> "an object";
      case ARRAY -> "a list";
      case STRING -> "a string";
      case NUMBER -> "a number";
      case BOOLEAN -> "a boolean";
      case NULL -> "null";
      case MISSING, BINARY, POJO -> "nothing";
    };
  }

  private static String quote(String source) {
    return "`" + shorten(source) + "`";
  }

  public static String shorten(String text) {
    String line = text.replaceAll("\\s+", " ");
    return line.length() <= MAX_QUOTED_CHARS ? line : line.substring(0, MAX_QUOTED_CHARS) + "...";
  }

  @Override
  public String toString() {
    return quote(source);
  }
}
