package dev.forkline.core.shard.progress;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.core.history.StoredValues;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.TreeSize;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a workflow's expressions can read: its input and its confirmed outputs. It holds a large one
 * only until the store does, and can drop even the small ones.
 */
public final class ConfirmedValues {
  /** The trees that it keeps, together, as {@link TreeSize} measures them. */
  private static final int MAX_KEPT_SIZE = 16 << 10;

  /** A tree this small is not counted. To fetch it again would save little. */
  private static final int TINY_SIZE = 64;

  final StoredValues stored;
  private final Runbook runbook;
  private final Submission.Origin origin;
  private final @Nullable String pages;
  private final Dialect dialect;
  private final int inputBytes;

  /** By step; 0 if the output reads as null. */
  private final int[] outputBytes;

  private final AtomicLong keptSize = new AtomicLong();

  /** The steps that have no entry. */
  private final BitSet passed = new BitSet(0);

  private int length;

  /** Null while the store has every value, and none has been asked for. */
  private @Nullable Scope scope;

  /** With {@code committed}, the store has the input, and it is not read now. */
  ConfirmedValues(Store store, Submission submission, Program program, boolean committed) {
    runbook = Runbook.of(program.runbook());
    stored = new StoredValues(store, submission);
    origin = originOf(submission);
    pages = submission.pages();
    dialect = Dialect.of(submission.rules());
    inputBytes = submission.input().size();
    outputBytes = new int[runbook.steps().size()];
    if (!committed) {
      scope = start(LazyView.of(Usage.whole(), runbook.checkInput(submission.input()).bytes()));
    }
  }

  /** Adds the next step's output, and says whether it now holds that text. */
  boolean add(Step step, @Nullable Json output, @Nullable JsonNode known) {
    JsonNode view =
        output == null ? NullNode.getInstance() : known != null ? known : step.view(output);
    Usage usage = step.usage();
    if (output != null && usage != null && !mayKeep(view)) {
      view = LazyView.of(usage, output.size(), output::bytes, this::mayKeep);
    }
    scope = scope().withNext(view);
    note(output);
    return LazyView.in(view) != null;
  }

  private boolean mayKeep(JsonNode tree) {
    int size = MAX_KEPT_SIZE - TreeSize.roomAfter(tree, MAX_KEPT_SIZE);
    return size <= TINY_SIZE || keptSize.addAndGet(size) <= MAX_KEPT_SIZE;
  }

  /** Adds an output that the store has, without reading it. It may be a stand-in. */
  void addCommitted(@Nullable Json output) {
    scope = null;
    note(output);
  }

  /** Adds a step of a round that does not run. */
  void pass() {
    scope = scope == null ? null : scope.withNext(Scope.PASSED);
    passed.set(length++);
  }

  int lastWithEntry() {
    return passed.previousClearBit(length - 1);
  }

  boolean hasEntry(int step) {
    return !passed.get(step);
  }

  /** The place among the entries of the last step up to this one that has any. */
  int entryOf(int step) {
    return passed.isEmpty() ? step : step - passed.get(0, step + 1).cardinality();
  }

  private void note(@Nullable Json output) {
    outputBytes[length++] = output == null || output.equals(Json.NULL) ? 0 : output.size();
  }

  Scope scope() {
    if (scope == null) {
      keptSize.set(0);
      Scope fresh = start(LazyView.of(Usage.whole(), inputBytes, this::inputText));
      scope = fresh.withFirst(length, this::storedView);
    }
    return scope;
  }

  boolean holdsAny() {
    return scope != null;
  }

  boolean holdsInputText() {
    return scope != null && LazyView.in(scope.input()) != null;
  }

  /** Lets go of the input's text, which the store now has. */
  void onInputCommitted() {
    release(scope == null ? null : scope.input(), this::inputText);
  }

  /** Lets go of a step's text, which the store now has. */
  void onCommitted(int step) {
    release(scope == null ? null : scope.view(step), outputText(step));
  }

  private static void release(@Nullable JsonNode view, Supplier<byte[]> source) {
    LazyView lazy = view == null ? null : LazyView.in(view);
    if (lazy != null) {
      lazy.fetchFrom(source);
    }
  }

  /** Only when the store has every value. */
  void dropAll() {
    scope = null;
  }

  private Scope start(JsonNode input) {
    return runbook.firstScope(origin.id(), origin.at(), input).linkedUnder(pages).in(dialect);
  }

  /** What a workflow's steps see as {@code workflow}: the same in every resume of it. */
  public static Submission.Origin originOf(Submission submission) {
    return requireNonNullElseGet(
        submission.origin(),
        () -> new Submission.Origin(submission.key().id(), submission.pinnedAt()));
  }

  /** A notice names the workflow that a person must look at, even if that is a resume. */
  Scope scopeOfNotices() {
    Scope steps = scope();
    return runbook
        .firstScope(stored.key().id(), origin.at(), steps.input())
        .linkedUnder(pages)
        .in(dialect)
        .withFirst(length, step -> requireNonNull(steps.view(step)));
  }

  private JsonNode storedView(int step) {
    if (!hasEntry(step)) {
      return Scope.PASSED;
    }
    Usage usage = runbook.steps().get(step).usage();
    return usage == null || outputBytes[step] == 0
        ? NullNode.getInstance()
        : LazyView.of(usage, outputBytes[step], outputText(step), this::mayKeep);
  }

  private byte[] inputText() {
    return runbook.checkInput(stored.input()).bytes();
  }

  private Supplier<byte[]> outputText(int step) {
    int entry = entryOf(step);
    return () -> stored.output(entry).bytes();
  }
}
