package dev.forkline.worker.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.tool.HostPattern;
import dev.forkline.transport.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** It judges addresses that it is handed. Nothing here looks one up or connects. */
class LinkLocalTest {
  private static final InetSocketAddress PLAIN = at("10.0.0.1");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "169.254.169.254",
        "169.254.0.1",
        "fe80::1",
        "::ffff:169.254.1.1",
        "fd00:ec2::254"
      })
  void aNameThatLeadsToOneIsBarred(String number) {
    assertThat(LinkLocal.BARRED.permitted(direct("innocent.example"), List.of(at(number))))
        .isEmpty();
  }

  @Test
  void aNameWithOtherAddressesKeepsThose() {
    assertThat(LinkLocal.BARRED.permitted(direct("both.example"), List.of(at("fe80::1"), PLAIN)))
        .containsExactly(PLAIN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"169.254.1.1", "2851995905", "0xa9fe0101", "0251.0376.1.1", "fe80::1%25eth0"})
  void aProxyIsNotAskedForOneHoweverItIsSpelt(String host) {
    assertThat(LinkLocal.BARRED.permitted(proxied(host), List.of(PLAIN))).isEmpty();
  }

  @Test
  void theProxyItselfMayBeAtOne() {
    assertThat(LinkLocal.BARRED.permitted(proxied("tool.example"), List.of(at("169.254.1.1"))))
        .hasSize(1);
  }

  @Test
  void theOwnerAllowsOnlyWhatIsListed() {
    var rule = new LinkLocal(List.of(requireNonNull(HostPattern.parse("169.254.10.0/24"))));

    assertThat(rule.permitted(direct("a"), List.of(at("169.254.10.5"), at("169.254.169.254"))))
        .containsExactly(at("169.254.10.5"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "0.0.0.0/0", "169.0.0.0/8", "metadata.internal"})
  void aWidePatternDoesNotNameOne(String pattern) {
    assertThat(requireNonNull(HostPattern.parse(pattern)).namesLinkLocal()).isFalse();
  }

  private static InetSocketAddress at(String number) {
    return new InetSocketAddress(InetAddress.ofLiteral(number), 80);
  }

  private static Origin direct(String host) {
    return new Origin(new Address(host, 80), host, null, null);
  }

  private static Origin proxied(String host) {
    var proxy = new Proxies.Proxy(new Address("proxy", 3128), null);
    return new Origin(new Address(host, 80), host, null, proxy);
  }
}
