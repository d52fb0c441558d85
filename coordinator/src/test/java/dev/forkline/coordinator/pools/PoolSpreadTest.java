package dev.forkline.coordinator.pools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.placement.Contact;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What gateway a0 does. A coordinator's id starts with its region, and w is the witness. */
class PoolSpreadTest {
  private static final String TOKEN = new PoolId("default", "site").holderOf("0".repeat(64));
  private static final int HOUR = 3_600;

  private long now;
  private List<String> live = List.of("a0", "a1", "b0", "w0");
  private List<String> gateways = List.of();
  private final PoolSpread spread =
      new PoolSpread(
          "a0",
          () -> live.stream().map(PoolSpreadTest::contact).toList(),
          _ -> linked().toList(),
          () -> now);

  @ParameterizedTest
  @CsvSource({
    "both are here,                 a0 a0,    a0 a1 b0 w0, true",
    "both are in this region,       a0 a1,    a0 a1 b0 w0, true",
    "the other is at the witness,   a0 w0,    a0 a1 b0 w0, true",
    "another gateway has the first, a1 a0,    a0 a1 b0 w0, false",
    "one is in the other region,    a0 a0 b0, a0 a1 b0 w0, false",
    "it is the only one,            a0,       a0 a1 b0 w0, false",
    "the other region is down,      a0 a1,    a0 a1 w0,    false"
  })
  void onlyTheFirstOfACrowdedPoolGoes(String story, String at, String up, boolean goes) {
    gateways = List.of(at.split(" "));
    live = List.of(up.split(" "));

    assertThat(sentAwayWithin(5)).as(story).isEqualTo(goes ? List.of("p0") : List.of());
  }

  @Test
  void aPoolThatKnowsOneRegionIsSoonLeftAloneUntilItHasBeenSpread() {
    gateways = List.of("a0", "a0");
    assertThat(sentAwayWithin(3)).isEmpty();
    assertThat(sentAwayWithin(HOUR)).hasSizeLessThan(10);
    assertThat(sentAwayWithin(3 * HOUR)).hasSize(3);

    gateways = List.of("b0", "a0");
    sentAwayWithin(1);
    gateways = List.of("a0", "a0");
    assertThat(sentAwayWithin(5)).hasSize(1);
  }

  private List<String> sentAwayWithin(int seconds) {
    List<WorkerId> here =
        linked()
            .filter(it -> it.gateway().equals("a0"))
            .map(it -> new WorkerId(it.id(), "1", TOKEN))
            .toList();
    var gone = new ArrayList<String>();
    for (int i = 0; i < seconds; i++, now += PoolSpread.EVERY_MILLIS) {
      spread.toSendAway(here).forEach(worker -> gone.add(worker.name()));
    }
    return gone;
  }

  private Stream<PoolRoster.Linked> linked() {
    return IntStream.range(0, gateways.size())
        .mapToObj(i -> new PoolRoster.Linked("p" + i, gateways.get(i), false));
  }

  private static Contact contact(String id) {
    return new Contact(id, "z", "h:1", "h:2", id.substring(0, 1), id.startsWith("w") ? true : null);
  }
}
