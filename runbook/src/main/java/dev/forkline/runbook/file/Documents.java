package dev.forkline.runbook.file;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.ToolEffect;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads tools, runbooks and inputs. */
@SuppressWarnings("DoNotCallSuggester") // Signatures only, until the next commit.
public final class Documents {
  private Documents() {}

  /**
   * Reads files, whose runbooks may use any tool that the files define or {@code knownTools} names.
   * With null for that, a tool that the files do not define is taken on trust.
   */
  public static Reading read(List<SourceFile> files, @Nullable Map<String, ToolEffect> knownTools) {
    throw new UnsupportedOperationException("the reader comes next");
  }

  /** Reads a PUT's body: one document, whose kind and name may be left out. */
  public static Reading readBody(
      Document.Kind kind, String name, byte[] body, Map<String, ToolEffect> knownTools) {
    throw new UnsupportedOperationException("the reader comes next");
  }

  /**
   * Reads a file that holds one value, such as a workflow's input.
   *
   * @throws InvalidFileException with every problem
   */
  public static Json readValue(SourceFile file) {
    throw new UnsupportedOperationException("the reader comes next");
  }
}
