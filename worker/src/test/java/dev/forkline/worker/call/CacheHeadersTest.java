package dev.forkline.worker.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CacheHeadersTest {
  @ParameterizedTest
  @CsvSource({
    "Age, 0, true",
    "Cache-Control, 'private, Max-Age=60', true",
    "Cache-Control, 'max-age=0, s-maxage=5', true",
    "Expires, 'Fri, 01 Jan 2100 00:00:00 GMT', true",
    "Strict-Transport-Security, max-age=31536000, false",
    "Cache-Control, 'max-age=0, private', false"
  })
  void aReplyShowsACacheByItsAgeOrItsLifetime(String name, String value, boolean may) {
    assertThat(CacheHeaders.allowCaching(Map.of(name, value)::get)).isEqualTo(may);
  }
}
