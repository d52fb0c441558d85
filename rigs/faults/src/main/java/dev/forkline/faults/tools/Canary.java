package dev.forkline.faults.tools;

import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Recorder;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/**
 * Finds out whether the tools have read all that was sent to them. On a starved machine they fall
 * behind: a write can then wait unread in a socket long after its sender gave up, and an operator
 * who looked only at the {@link World} would wrongly say that it was not applied.
 */
public final class Canary {
  static final String PATH = "/canary";
  private static final long PROMPT_MICROS = 500_000;

  /** A call that was timed out during a delay is still served after it. */
  private static final long AFTERMATH_MICROS = 1_000_000;

  private final URI tools;
  private final Recorder recorder;
  private volatile long readUpTo;

  public Canary(String tools, Recorder recorder) {
    this.tools = URI.create(tools);
    this.recorder = recorder;
  }

  /** Makes one call on a new connection, which queues behind every earlier one. */
  public void sing() {
    long sent = Clock.now();
    boolean answered = call();
    if (answered && Clock.now() - sent < PROMPT_MICROS) {
      readUpTo = sent;
    } else {
      recorder.add(
          new Fault(Fault.SLOW_TOOLS, "tools", sent, Clock.now() + AFTERMATH_MICROS, false, false));
    }
  }

  /**
   * Whether the tools, within a few seconds, show that they have read all that was sent until now.
   */
  public boolean awaitCaughtUp() {
    long now = Clock.now();
    return Clock.await(Duration.ofSeconds(5), () -> readUpTo > now);
  }

  private boolean call() {
    try (var socket = new Socket(tools.getHost(), tools.getPort())) {
      socket.setSoTimeout(60_000);
      socket
          .getOutputStream()
          .write(("GET " + PATH + " HTTP/1.0\r\n\r\n").getBytes(StandardCharsets.US_ASCII));
      return socket.getInputStream().readAllBytes().length > 0;
    } catch (IOException e) {
      return false;
    }
  }
}
