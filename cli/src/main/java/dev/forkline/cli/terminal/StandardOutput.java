package dev.forkline.cli.terminal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Java's standard output swallows its errors, though a token is shown only once. */
public final class StandardOutput {
  // The kinds of file in a mode, from stat(2).
  private static final int KIND = 0xF000;
  private static final int PIPE = 0x1000;
  private static final int SOCKET = 0xC000;

  private StandardOutput() {}

  /** The code to exit with. It says so if any of the result was lost. */
  public static int checked(int exit) {
    if (!System.out.checkError() || hasReader()) {
      return exit;
    }
    System.err.println(
        "The result could not be written to standard output. Any change has still been made.");
    return exit == Exit.OK ? Exit.REFUSED : exit;
  }

  /** A reader such as {@code head} may leave early, and has an exit code of its own. */
  private static boolean hasReader() {
    try {
      int kind = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & KIND;
      return kind == PIPE || kind == SOCKET;
    } catch (IOException closed) {
      return false;
    }
  }
}
