package dev.forkline.runbook;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An ordered list of steps. */
@SuppressWarnings("DoNotCallSuggester") // Signatures only, until the next commit.
public interface Runbook {
  static Runbook of(Json source) {
    throw new UnsupportedOperationException("the compiler comes next");
  }

  Json source();

  String digest();

  String name();

  List<Step> steps();

  Set<String> tools();

  long deadlineMillis();

  Json checkInput(Json input);

  Evaluated output(Scope scope);

  @Nullable Notice onFailure();

  @Nullable Notice onDoubt();
}
