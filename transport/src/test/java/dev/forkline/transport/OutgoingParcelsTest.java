package dev.forkline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.room.ByteBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutgoingParcelsTest {
  private static final int BYTES = 6_000;

  private final List<Signal> offers = new ArrayList<>();
  private final OutgoingParcels outgoing = new OutgoingParcels(offers::add);
  private final List<String> gone = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWriteWaitsForOneTurnOfTheReadsHoweverManyStepsTheyHave(boolean inPieces) {
    for (int step = 0; step < 150; step++) {
      add("read" + step, false, inPieces);
    }
    add("page", true, inPieces);

    carryAll();

    assertThat(gone).hasSize(151);
    assertThat(gone.indexOf("page")).isLessThan(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsStillHaveTheirTurnsStepByStep(boolean inPieces) {
    List.of("wide", "wide", "lone").forEach(step -> add(step, false, inPieces));
    List.of("page", "page", "page").forEach(step -> add(step, true, inPieces));

    carryAll();

    assertThat(gone.stream().filter(step -> !step.equals("page")))
        .containsExactly("wide", "lone", "wide");
    assertThat(gone.indexOf("wide")).isLessThan(gone.lastIndexOf("page"));
  }

  private void add(String step, boolean ofWrites, boolean inPieces) {
    var line = new ByteBudget.Line("team", step, ofWrites);
    outgoing.add(
        new Parcel(line, inPieces ? BYTES : 0, () -> new byte[BYTES], () -> gone.add(step)));
  }

  private void carryAll() {
    offers.forEach(offer -> outgoing.accept(((Signal.Offer) offer).id()));
    while (outgoing.hasAnyReady()) {
      if (outgoing.nextWhole() == null) {
        outgoing.nextPiece(BYTES / 3);
      }
    }
  }
}
