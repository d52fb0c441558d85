package dev.forkline.runbook.file;

import java.util.List;
import java.util.stream.Collectors;

/** A file cannot be read as a value. The message has one line for each problem. */
public final class InvalidFileException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final transient List<Problem> problems;

  public InvalidFileException(List<Problem> problems) {
    super(problems.stream().map(Problem::toString).collect(Collectors.joining("\n")));
    this.problems = List.copyOf(problems);
  }

  public List<Problem> problems() {
    return problems;
  }
}
