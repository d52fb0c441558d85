package dev.forkline.runbook.file;

/** The rest of a file cannot be read. */
final class UnreadableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int line;
  private final String fix;

  UnreadableException(int line, String cause, String fix) {
    super(cause, null, false, false);
    this.line = line;
    this.fix = fix;
  }

  Problem in(String file) {
    return new Problem(file, line, "", null, String.valueOf(getMessage()), fix);
  }
}
