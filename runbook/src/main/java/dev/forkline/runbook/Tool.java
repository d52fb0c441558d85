package dev.forkline.runbook;

import com.fasterxml.jackson.core.JsonPointer;
import java.net.URI;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A tool's definition. */
@SuppressWarnings("DoNotCallSuggester") // Signatures only, until the next commit.
public interface Tool {
  static Tool of(Json source) {
    throw new UnsupportedOperationException("the compiler comes next");
  }

  /** Names of secrets that hold PEM text. */
  record Tls(@Nullable String ca, @Nullable String cert, @Nullable String key) {}

  Json source();

  String digest();

  String name();

  ToolEffect effect();

  URI url();

  long freshForMillis();

  long timeoutMillis();

  long retryForMillis();

  long deduplicatesMillis();

  boolean affects(String readTool);

  boolean notApplied(int status);

  /** 0: not declared. */
  int maxConcurrency();

  /** Calls a second. 0: not declared. */
  double maxRate();

  /** A second's worth unless declared. 0: no rate is declared. */
  int maxBurst();

  /** An argument's name. */
  @Nullable String maxRatePer();

  /** Arguments whose values must never rest on a guess. */
  Set<String> neverGuessArgs();

  /** Parts of the output that must never be guessed. The empty pointer is all of it. */
  List<JsonPointer> neverGuessOutputs();

  @Nullable Tls tls();

  /** The tool's name on the MCP server at {@link #url}, if it is one. */
  @Nullable String mcpTool();
}
