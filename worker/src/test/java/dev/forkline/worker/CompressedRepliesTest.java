package dev.forkline.worker;

import static com.google.common.primitives.Bytes.concat;
import static dev.forkline.worker.ScriptedTool.gzip;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.forkline.worker.http.Codings;
import dev.forkline.worker.http.RequestEnding;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;

class CompressedRepliesTest {
  @Test
  void aLaterMemberThatIsCutOrDamagedIsNotTheEnd() throws IOException {
    byte[] second = gzip("FATAL");
    for (int length = 1; length < second.length; length++) {
      assertRefused("gzip", concat(gzip("ok"), Arrays.copyOf(second, length)));
    }
    for (int at : new int[] {0, 1, 2, 3, 11, second.length - 5, second.length - 1}) {
      byte[] damaged = second.clone();
      damaged[at] ^= 0x40;
      assertRefused("gzip", concat(gzip("ok"), damaged));
    }
  }

  @Test
  void deflateIsOneWholeStream() {
    for (boolean bare : new boolean[] {false, true}) {
      byte[] whole = deflate(new Deflater(6, bare));
      assertRefused("deflate", concat(whole, whole));
      assertRefused("deflate", Arrays.copyOf(whole, whole.length - 1));
    }
    var withDictionary = new Deflater();
    withDictionary.setDictionary("ok".getBytes(UTF_8));
    assertRefused("deflate", deflate(withDictionary));
  }

  @Test
  void soundRepliesAreReadWhole() throws IOException {
    byte[] plain = gzip("ok");
    // With an extra field, a name, a comment and a checksum.
    byte[] header = HexFormat.of().parseHex("1f8b081e0000000000ff020000016e006300686a");
    byte[] full = concat(header, Arrays.copyOfRange(plain, 10, plain.length));
    byte[] empties = concat(Collections.nCopies(50_000, gzip("")).toArray(byte[][]::new));

    assertThat(decoded("gzip", concat(full, empties, gzip("!")))).isEqualTo("ok!");
    assertThat(decoded("gzip", gzip("x".repeat(1 << 20)))).hasSize(1 << 20);
    assertThat(decoded("deflate", deflate(new Deflater(6, true)))).isEqualTo("ok");
    assertThat(decoded("deflate", deflate(new Deflater(6, false)))).isEqualTo("ok");
  }

  @Test
  void aLineBreakMayFollowTheEnd() throws IOException {
    byte[] lineBreak = "\r\n".getBytes(UTF_8);

    assertThat(decoded("gzip", concat(gzip("ok"), lineBreak))).isEqualTo("ok");
    assertThat(decoded("deflate", concat(deflate(new Deflater()), lineBreak))).isEqualTo("ok");
    assertRefused("gzip", concat(gzip("ok"), lineBreak, gzip("FATAL")));
    assertRefused("gzip", lineBreak);
  }

  private static void assertRefused(String coding, byte[] body) {
    assertThatIOException()
        .isThrownBy(() -> decoded(coding, body))
        .withMessageContaining("cannot be decoded");
  }

  private static String decoded(String coding, byte[] body) throws IOException {
    var headers = new DefaultHttpHeaders().set("Content-Encoding", coding);
    var reply = new RequestEnding.Replied(200, headers, body, false);
    return new String(Codings.decoded(reply, 1 << 20), UTF_8);
  }

  private static byte[] deflate(Deflater deflater) {
    try (deflater) {
      deflater.setInput("ok".getBytes(UTF_8));
      deflater.finish();
      byte[] coded = new byte[100];
      return Arrays.copyOf(coded, deflater.deflate(coded));
    }
  }
}
