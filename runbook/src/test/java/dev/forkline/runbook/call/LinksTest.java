package dev.forkline.runbook.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.runbook.tool.Destination;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinksTest {
  /** Section 5.4, for the base {@code http://a/b/c/d;p?q}. A request has no fragment. */
  private static final String RFC_3986 =
      """
      g /b/c/g | ./g /b/c/g | g/ /b/c/g/ | /g /g | ?y /b/c/d;p?y | g?y /b/c/g?y | #s /b/c/d;p?q
      g#s /b/c/g | g?y#s /b/c/g?y | ;x /b/c/;x | g;x /b/c/g;x | g;x?y#s /b/c/g;x?y | . /b/c/
      ./ /b/c/ | .. /b/ | ../ /b/ | ../g /b/g | ../.. / | ../../ / | ../../g /g | ../../../g /g
      ../../../../g /g | /./g /g | /../g /g | g. /b/c/g. | .g /b/c/.g | g.. /b/c/g..
      ..g /b/c/..g | ./../g /b/g | ./g/. /b/c/g/ | g/./h /b/c/g/h | g/../h /b/c/h
      g;x=1/./y /b/c/g;x=1/y | g;x=1/../y /b/c/y | g?y/./x /b/c/g?y/./x | g?y/../x /b/c/g?y/../x
      g#s/./x /b/c/g | g#s/../x /b/c/g | http:g /b/c/g
      """;

  private static final String OTHERS =
      """
      g//h /b/c/g//h | g//../h /b/c/g/h | //a / | //a?y /?y | HTTP://A:80/x/../g /g | ? /b/c/d;p?
      g%2Fh /b/c/g%2Fh | /.//g //g | ?at=1:2 /b/c/d;p?at=1:2 | ?p[n]=2 /b/c/d;p?p[n]=2
      """;

  private static String follow(String address) {
    var request = new ToolRequest("GET", "/b/c/d;p?q", Map.of(), new byte[0]);
    return Links.follow(request, address, Destination.of(URI.create("http://a"))).target();
  }

  @Test
  void anAddressIsResolvedByRfc3986() {
    assertThat(follow("")).isEqualTo("/b/c/d;p?q");
    for (String example : (RFC_3986 + OTHERS).strip().split(" \\| |\n", -1)) {
      String[] parts = example.split(" ", 2);
      assertThat(follow(parts[0])).as(parts[0]).isEqualTo(parts[1]);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"g:h", "//g", "https://a/g", "//a:81/g", "//a@g/h", "https:g"})
  void noAddressLeadsOutOfTheOrigin(String address) {
    assertThatThrownBy(() -> follow(address)).isInstanceOf(IllegalArgumentException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"next,last\"", "\"next, last\""})
  void commasMaySeparateRelations(String relations) {
    assertThat(LinkHeader.next("<?p=2>; rel=" + relations)).isEqualTo("?p=2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<?p=2>; type=x rel=next",
        "<?p=2>; rel:\"next\"",
        "<?p=2>; next",
        "<?p=2>; rel=&quot;next&quot;",
        "<?p=2>; rel=%22next%22",
        "<?p=2>; rel=\"nextPage\"",
        "<?p=2>; relation=\"next\"",
        "<?p=2>; title=\"a; rel=next, <?p=9>; title=\"",
        "<?p=2; rel=\"next\", <?p=9>; rel=\"last\"",
        "<?p=0; rel=\"prev\", <?p=2>; rel=\"next\""
      })
  void aNextPageThatCannotBeReadIsNotTheEnd(String header) {
    assertThatThrownBy(() -> LinkHeader.next(header)).hasMessageContaining("may name a next page");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "</repos/next.js/issues?next_token=1&rel=next>; rel=\"prev\"",
        "<?p=1>; rel=prev; title=\"What came next\"",
        "</_next/a.css>; rel=preload; as=style",
        "<?p=2>; rel=\"next\"; results=\"false\"; cursor=\"0:100:0\""
      })
  void theLastPageMayHoldTheWordElsewhere(String header) {
    assertThat(LinkHeader.next(header)).isNull();
  }
}
