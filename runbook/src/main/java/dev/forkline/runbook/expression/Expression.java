package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One compiled CEL expression. Immutable, and safe to share between threads. */
public final class Expression {
  private static final int MAX_QUOTED_CHARS = 200;

  private final String source;
  private final List<Access> accesses;

  /** Null for a bare path, which is the commonest expression and needs no interpreter. */
  private final @Nullable Program program;

  /** The tariff is made first, because it refuses what would be too costly to plan. */
  private record Program(Tariff tariff, CelRuntime.Program cel) {}

  private Expression(String source, Hoisting hoisting) {
    this.source = source;
    this.accesses = hoisting.accesses();
    this.program =
        hoisting.isOnePath()
            ? null
            : new Program(new Tariff(hoisting.rewritten()), Language.plan(hoisting.rewritten()));
  }

  /** The expression that is just this path. */
  Expression(Access path) {
    source = path.toString();
    accesses = List.of(path);
    program = null;
  }

  /** Throws an {@link ExpressionException} if the source is not valid CEL. */
  public static Expression compile(String source) {
    try {
      return new Expression(source.strip(), new Hoisting(Language.check(source)));
    } catch (ExpressionException e) {
      throw new ExpressionException(
          quote(source.strip()) + " is not valid CEL: " + shorten(e.getMessage()));
    }
  }

  public String source() {
    return source;
  }

  /** Everything that it can read. */
  public List<Access> accesses() {
    return accesses;
  }

  /**
   * Its value, which may share nodes with the bindings. An empty optional gives a missing node.
   *
   * @throws ExpressionException naming the expression and the cause
   */
  public JsonNode evaluate(Bindings bindings) {
    try {
      return program == null ? accesses.getFirst().follow(bindings) : run(program, bindings);
    } catch (ExpressionException e) {
      // The library's messages quote the operands.
      boolean secret = accesses.stream().anyMatch(access -> access.variable() == Variable.SECRETS);
      throw failure(
          secret ? "the cause is withheld, since it could show a secret" : shorten(e.getMessage()));
    }
  }

  /** An error that names this expression. */
  public ExpressionException failure(String cause) {
    return new ExpressionException("cannot evaluate " + this + ": " + cause);
  }

  private JsonNode run(Program program, Bindings bindings) {
    Object[] slots = new Object[accesses.size()];
    Budget budget = bindings.budget();
    Tariff.Meter meter = program.tariff().new Meter(budget);
    try {
      Object value =
          ScopedValue.where(ExtractAll.BUDGET, budget)
              .call(
                  () ->
                      program
                          .cel()
                          .trace(name -> resolve(Hoisting.slot(name), slots, bindings), meter));
      budget.checkSolvent(); // An || can swallow the meter's error.
      return Values.toJson(value);
    } catch (CelEvaluationException e) {
      budget.checkSolvent();
      throw new ExpressionException(cause(e));
    } catch (StackOverflowError e) {
      // RE2/J recurses once for each optional part. Thrown on, this would stop every next leader.
      throw new ExpressionException("it is nested too deeply");
    }
  }

  private Optional<Object> resolve(int slot, Object[] slots, Bindings bindings) {
    if (slot < 0) {
      return Optional.empty();
    }
    if (slots[slot] == null) {
      slots[slot] = operand(accesses.get(slot), bindings);
    }
    return Optional.of(slots[slot]);
  }

  private static Object operand(Access access, Bindings bindings) {
    JsonNode end = access.follow(bindings);
    if (access.purpose() == Access.Purpose.PRESENCE) {
      return !end.isMissingNode();
    }
    if (end.isMissingNode()) {
      return Optional.empty();
    }
    boolean anyValueWillDo = access.purpose() == Access.Purpose.NULLNESS && !end.isNull();
    Object value = anyValueWillDo ? true : Values.toCel(end);
    return access.isOptional() ? Optional.of(value) : value;
  }

  private static String cause(CelEvaluationException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof ExpressionException ours) {
        return ours.getMessage();
      }
    }
    return String.valueOf(failure.getMessage())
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

  private static String shorten(String text) {
    String line = text.replaceAll("\\s+", " ");
    return line.length() <= MAX_QUOTED_CHARS ? line : line.substring(0, MAX_QUOTED_CHARS) + "...";
  }

  @Override
  public String toString() {
    return quote(source);
  }
}
