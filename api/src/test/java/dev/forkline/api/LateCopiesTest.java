package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A client's first try is served after its second, and after a later change. */
class LateCopiesTest {
  private static final Rig RIG = Rig.shared();
  private static final String[] FIRST = {"Forkline-Request", "0123456789abcdef"};
  private static final String[] SECOND = {"Forkline-Request", "0123456789abcdef; again"};

  private final Client team = RIG.namespace();

  @Test
  void aReleaseDoesNotLiftALaterHold() {
    team.put("/hold", "{}").expect(200);
    team.send("DELETE", "/hold", "", SECOND).expect(200);
    team.put("/hold", "{'reason': 'again'}").expect(200);

    team.send("DELETE", "/hold", "", FIRST).expect(200);

    assertThat(team.get("/controls").expect(200).get("holds")).hasSize(1);
  }

  @Test
  void aDefinitionThatChangedNothingDoesNotUndoALaterOne() {
    String old = "effect: write\nurl: " + RIG.tools.url("/page");
    team.put("/tools/page", old, SECOND).expect(200);
    team.put("/tools/page", old + "/mended").expect(200);

    team.put("/tools/page", old, FIRST).expect(200);

    assertThat(team.get("/tools/page").expect(200).at("/document/url").asText())
        .endsWith("/mended");
  }

  @Test
  void anIdThatIsUsedForAnotherRequestOrByAnotherTokenHidesNothing() {
    Client other = team.as(team.base().replaceAll(".*/", "") + "-other", "admin");
    other.put("/hold", "{}", FIRST).expect(200);
    team.send("DELETE", "/hold", "", FIRST).expect(200);
    team.put("/hold", "{}", FIRST).expect(200);

    assertThat(
            team.put("/hold", "{'reason': 'new'}", FIRST)
                .expect(200)
                .at("/holds/0/reason")
                .asText())
        .isEqualTo("new");
  }
}
