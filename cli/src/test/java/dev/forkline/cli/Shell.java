package dev.forkline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** Runs the command in this JVM. */
final class Shell {
  record Result(int exit, String out, String err) {
    /** Fails, with all that was printed, on any other exit code. */
    Result exits(int expected) {
      assertThat(exit).as("exit code, after printing:%n%s%s", out, err).isEqualTo(expected);
      return this;
    }

    JsonNode json() {
      return Json.parse(out).tree();
    }
  }

  private Shell() {}

  static Result forkline(Object... words) {
    String[] args = Stream.of(words).map(Object::toString).toArray(String[]::new);
    var out = new StringWriter();
    var err = new StringWriter();
    int exit =
        Forkline.commandLine(args)
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(args);
    return new Result(exit, out.toString(), err.toString());
  }
}
