package dev.forkline.runbook.tool;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostPatternTest {
  @ParameterizedTest
  @CsvSource({
    "*,                  http://any.test,            true",
    "*:443,              http://any.test,            false",
    "Shop.test,          https://SHOP.test./a,       true",
    "shop.test,          https://api.shop.test,      false",
    "*.shop.test,        https://a.b.shop.test,      true",
    "*.shop.test,        https://shop.test,          false",
    "*.shop.test,        https://workshop.test,      false",
    "*.shop.test,        https://a.shop.test.other,  false",
    "shop_cart:8080,     http://shop_cart:8080,      true",
    "shop.test:443,      https://shop.test,          true",
    "shop.test:443,      https://shop.test:444,      false",
    "192.0.2.0/25,       http://192.0.2.127,         true",
    "192.0.2.0/25,       http://192.0.2.128,         false",
    "192.0.2.0/25:80,    http://192.0.2.1:81,        false",
    "192.0.2.0/24,       http://192.0.2.1.shop.test, false",
    "*.1,                http://192.0.2.1,           false",
    "0.0.0.0/0,          http://[2001:db8::1],       false",
    "2001:db8::/32,      http://[2001:DB8::1],       true",
    "[2001:db8::1]:8080, http://[2001:db8:0::1]:8080, true"
  })
  void matchesAHostAsItIsSpelt(String pattern, URI url, boolean matches) {
    Destination to = Destination.of(url);
    assertThat(requireNonNull(HostPattern.parse(pattern)).matches(to.host(), to.port()))
        .isEqualTo(matches);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "http://a", "a*.test", "*.", "a:0", "a:65536", "a/8", "192.0.2.0/33", "a b"})
  void refusesWhatIsNoPattern(String text) {
    assertThat(HostPattern.parse(text)).isNull();
  }
}
