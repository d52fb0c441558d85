package dev.forkline.worker.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.transport.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ToolTlsTest {
  @Test
  void aHelloLeavesRoomForATicketInOnePacket() throws SSLException {
    assertThat(hello("pager.shop.test", false).length()).isLessThan(700);
    assertThat(hello("pager", false).length()).isLessThan(700);
  }

  @ParameterizedTest
  @CsvSource({"pager.shop.test., pager.shop.test", "pager., pager", "pager, pager"})
  void aNameIsAnnouncedWithoutItsLastDot(String host, String announced) throws SSLException {
    String withLength = Character.toString(announced.length()) + announced;

    assertThat(hello(host, false)).contains(withLength);
    assertThat(hello(host, true)).contains(withLength);
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1, true", "127.0.0.1, false", "::1, true", "fe80::1%lo, false"})
  void anAddressIsNot(String host, boolean hasCertificate) throws SSLException {
    assertThat(hello(host, hasCertificate))
        .doesNotContain("\0" + Character.toString(host.length()) + host);
  }

  @ParameterizedTest
  @CsvSource({"pager, true", "pager, false"})
  void aNameThatIsSetByHandIsStillLookedForInTheCertificate(String host, boolean hasCertificate)
      throws SSLException {
    var tls = new ToolTls(SslContextBuilder.forClient(), hasCertificate);

    assertThat(
            tls.newHandler(ByteBufAllocator.DEFAULT, new Address(host, 443))
                .engine()
                .getSSLParameters()
                .getEndpointIdentificationAlgorithm())
        .isEqualTo("HTTPS");
  }

  private static String hello(String host, boolean hasCertificate) throws SSLException {
    var tls = new ToolTls(SslContextBuilder.forClient(), hasCertificate);
    var channel =
        new EmbeddedChannel(tls.newHandler(ByteBufAllocator.DEFAULT, new Address(host, 443)));
    String hello = ((ByteBuf) channel.outboundMessages().element()).toString(ISO_8859_1);
    channel.releaseOutbound();
    return hello;
  }
}
