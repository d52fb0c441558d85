package dev.forkline.worker.http;

import dev.forkline.runbook.call.MediaType;
import dev.forkline.runbook.call.Payload;
import dev.forkline.runbook.call.ReplyReader;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes the compression off a reply. That is too slow for the thread that sends heartbeats. */
public final class Codings {
  private static final int MAX_LAYERS = 3;
  private static final List<String> NO_CODING = List.of("", "identity", "chunked");

  private static final List<String> READ = List.of("gzip", "x-gzip", "deflate");

  /** The rest of IANA's lists of content and transfer codings. */
  private static final List<String> NOT_READ =
      List.of(
          "br", "zstd", "dcb", "dcz", "compress", "x-compress", "aes128gcm", "exi", "pack200-gzip");

  private Codings() {}

  /** Whether a body that is cut off would fail to be decoded. */
  public static boolean showTheEnd(HttpHeaders headers) {
    return of(headers).stream().anyMatch(READ::contains);
  }

  /** Those that the headers declare, in the order in which they were put on. */
  public static List<String> of(HttpHeaders headers) {
    if (!headers.contains("Content-Encoding") && !headers.contains("Transfer-Encoding")) {
      return List.of();
    }
    return Stream.of("Content-Encoding", "Transfer-Encoding")
        .flatMap(name -> headers.getAll(name).stream())
        .flatMap(value -> Stream.of(value.split(",")))
        .map(coding -> coding.strip().toLowerCase(Locale.ROOT))
        .filter(coding -> !NO_CODING.contains(coding))
        .toList();
  }

  /** Whether the body can be decoded, and is at most this large then. */
  public static boolean fit(RequestEnding.Replied reply, int maxBytes) {
    try {
      var _ = decoded(reply, maxBytes);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * @throws UndecodedException with a message for the user, if it is damaged or too large
   */
  public static byte[] decoded(RequestEnding.Replied reply, int maxBytes)
      throws UndecodedException {
    byte[] body = reply.body();
    List<String> codings = body.length == 0 ? List.of() : of(reply.headers());
    if (codings.size() > MAX_LAYERS) {
      throw new UndecodedException(
          "the reply has more than " + MAX_LAYERS + " content codings", null);
    }
    for (int layer = codings.size() - 1; layer >= 0; layer--) {
      try {
        body = decoded(codings.get(layer), body, maxBytes);
      } catch (UndecodedException e) {
        throw new UndecodedException(
            reply.tooLarge() ? ReplyReader.tooLarge(maxBytes) : String.valueOf(e.getMessage()),
            layer == 0 ? e.start() : null);
      }
    }
    if (reply.tooLarge() || body.length > maxBytes) {
      throw new UndecodedException(ReplyReader.tooLarge(maxBytes), body);
    }
    return body;
  }

  private static byte[] decoded(String coding, byte[] body, int maxBytes)
      throws UndecodedException {
    boolean mayBePlain =
        NOT_READ.contains(coding)
            ? Payload.isOneStructure(MediaType.of(null), body)
            : Payload.isUtf8Text(body);
    // Servers put other things here, such as their charset.
    if (mayBePlain && !READ.contains(coding) && !NOT_READ.contains(coding)) {
      return body;
    }
    var decompressor = new BodyDecompressor(body, maxBytes);
    try {
      if (!READ.contains(coding)) {
        throw new IOException("only gzip and deflate are supported");
      }
      decompressor.read(!coding.equals("deflate"));
    } catch (IOException e) {
      throw new UndecodedException(
          "the reply's coding " + coding + " cannot be decoded: " + e.getMessage(),
          mayBePlain && body.length > 1 ? body : startOf(coding, body, decompressor));
    }
    byte[] plain = decompressor.plain();
    if (plain.length > maxBytes) {
      throw new UndecodedException(ReplyReader.tooLarge(maxBytes), plain);
    }
    return plain;
  }

  private static byte @Nullable [] startOf(String coding, byte[] body, BodyDecompressor failed) {
    if (READ.contains(coding)) {
      return failed.plain();
    }
    return BodyPreviews.CODINGS.contains(coding) ? BodyPreviews.of(coding, body) : null;
  }
}
