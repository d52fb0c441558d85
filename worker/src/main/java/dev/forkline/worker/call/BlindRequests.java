package dev.forkline.worker.call;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.MediaType;
import dev.forkline.runbook.call.RequestException;
import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.worker.secret.Keyring;
import java.nio.charset.Charset;
import java.util.stream.IntStream;

/**
 * Makes a pool's requests so that no refusal tells of a secret's value. Each is first made with
 * stand-ins, since an argument that just fits a limit beside the real one would give its length.
 */
record BlindRequests(Tool tool, Keyring keyring, HttpCall.Maker maker) implements HttpCall.Maker {
  @Override
  public ToolRequest requestFor(Json args) throws RequestException {
    keyring.giveStandIns(true);
    try {
      requireWholeAscii(maker.requestFor(args));
    } finally {
      keyring.giveStandIns(false);
    }
    try {
      return maker.requestFor(args);
    } catch (RequestException e) {
      throw e.secretMissing() ? e : refusal("a secret has a character that cannot go in its place");
    }
  }

  /** Any other charset would test a secret for the characters that it lacks. */
  private void requireWholeAscii(ToolRequest request) throws RequestException {
    if (!tool.hasSecretInBytes() || request.body().length == 0) {
      return;
    }
    Charset charset = MediaType.of(request.headers().get("Content-Type")).knownCharset();
    if (charset != null && charset.canEncode()) {
      var encoder = charset.newEncoder();
      if (!IntStream.rangeClosed(' ', '~').allMatch(each -> encoder.canEncode((char) each))) {
        throw refusal("a pool's secret cannot be written in " + charset.name());
      }
    }
  }

  private RequestException refusal(String why) {
    return new RequestException("cannot make the request for " + tool + ": " + why, false);
  }
}
