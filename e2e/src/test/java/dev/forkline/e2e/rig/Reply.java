package dev.forkline.e2e.rig;

import java.util.Map;

/** What a scripted tool does with a call. */
public record Reply(int status, Map<String, String> headers, String body) {
  /** Closes the connection without a word. */
  public static final Reply HANG_UP = status(0);

  /** Says nothing for as long as the server lives. */
  public static final Reply SILENCE = status(-1);

  public static Reply ok(String terse, Object... values) {
    return text(Terse.json(terse, values).toString());
  }

  public static Reply text(String body) {
    return new Reply(200, Map.of("Content-Type", "application/json"), body);
  }

  public static Reply status(int status) {
    return new Reply(status, Map.of(), "");
  }

  public Reply with(String header, Object value) {
    return new Reply(status, Map.of(header, value.toString()), body);
  }
}
