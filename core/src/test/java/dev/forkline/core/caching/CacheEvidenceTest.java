package dev.forkline.core.caching;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.testkit.KnownBug;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What counts as evidence that a tool ignores a cache buster, and that no cache does. */
class CacheEvidenceTest {
  private static final Tool GET = tool("");
  private static final long USUAL_MILLIS = 300;

  private final CacheEvidence evidence = new CacheEvidence();
  private long now = 1_000;
  private int calls;
  private long plainMillis = USUAL_MILLIS;
  private Json args = json("{}");

  private static Tool tool(String fields) {
    return Tool.of(
        json(
            "{'kind':'tool','name':'t','effect':'read','url':'http://a/','method':'GET'"
                + fields
                + "}"));
  }

  private static Json json(String text) {
    return Json.parse(text.replace('\'', '"'));
  }

  private static Outcome reply(String text) {
    return new Outcome.Succeeded(json(text), null);
  }

  private @Nullable NotEarly objection() {
    return evidence.objection("ns", GET);
  }

  /**
   * A call in its turn gets {@code plain}, and any probe's calls these, of which the last repeats.
   */
  private void run(String plain, long millis, Outcome... busted) {
    Comparison probe = evidence.probe("ns", GET, ++now, args, json(plain), plainMillis, now);
    Finding finding = null;
    for (int call = 0; probe != null && finding == null; call++) {
      calls++;
      finding = probe.after(busted[Math.min(call, busted.length - 1)], millis, now);
    }
    if (probe != null) {
      evidence.ended(probe, finding);
    }
  }

  private void agree(String... replies) {
    for (String each : replies) {
      run(each, USUAL_MILLIS, reply(each));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'team':'a'}                       | {'team':'b'}                       |
          {'healthy':true}                   | {'healthy':false}                  |
          {'hits':[]}                        | {'hits':['x']}                     |
          {'hits':0}                         | {'hits':7}                         |
          {'ok':true}                        | {'ok':true}                        | ALIKE
          {'of':'a','hits':[]}               | {'of':'b','hits':[]}               | ALIKE
          {'of':'a','hits':0,'at':1800000000}| {'of':'b','hits':0,'at':1800000009}| ALIKE
          {'at':'2027-01-01T10:00:00Z'}      | {'at':'2027-01-01T10:00:09Z'}      | ALIKE
          """)
  void itTakesTwoRepliesThatDifferAndAreNotBothBlank(
      String one, String other, @Nullable NotEarly expected) {
    assertThat(objection()).isEqualTo(NotEarly.UNTRIED);
    agree(one);
    assertThat(objection()).isNotNull();

    agree(other, one, other);

    assertThat(objection()).isEqualTo(expected);
    assertThat(calls).as("no probe repeats what is known").isLessThanOrEqualTo(2);
  }

  @Test
  void whatDiffersBetweenEqualRequestsIsNoise() {
    for (String team : List.of("a", "b")) {
      String text = "{'team':'" + team + "','id':'%s'}";
      run(
          text.formatted("x"),
          USUAL_MILLIS,
          reply(text.formatted("y")),
          reply(text.formatted("z")));
    }

    assertThat(objection()).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'of':'%s','alert':null}             | ALIKE
          {'of':'%s','firing':false}           | ALIKE
          {'of':'%s','alerts':{}}              | ALIKE
          {'of':'%s','total':0,'limit':20}     | ALIKE
          {'filters':['service=%s'],'hits':[]} | ALIKE
          {'owner':'team-%s'}                  |
          {'owner':'team%s','away':false}      |
          """)
  void noHitsIsNoVarietyForRepeatingItsCall(String shape, @Nullable NotEarly expected) {
    for (String service : List.of("cart", "search", "db", "mail")) {
      args = json("{'where':{'service':'" + service + "'}}");
      agree(shape.formatted(service));
    }

    assertThat(objection()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"request-%d", "180000000%d"})
  void aQuickReplyMayBeACopyWhateverAGatewayAddsToIt(String added) {
    for (String team : List.of("a", "b", "c")) {
      String text = "{'team':'" + team + "','added':'" + added + "'}";
      run(text.formatted(1), 2, reply(text.formatted(2)), reply(text.formatted(3)));
    }

    assertThat(objection()).isEqualTo(NotEarly.QUICK);
  }

  @Test
  void butNoiseIsNoVariety() {
    for (int run = 0; run < 5; run++) {
      run("{'id':'x" + run + "'}", USUAL_MILLIS, reply("{'id':'y'}"), reply("{'id':'z'}"));
    }

    assertThat(objection()).isEqualTo(NotEarly.ALIKE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"['x'] | []", "['x','y'] | ['x']", "7 | 0", "'cart' | 'default'"})
  void aToolThatTakesTheBusterForAFilterNeverPasses(String plain, String busted) {
    for (int run = 0; run < 20; run++, now += 60_000) {
      String text = "{'of':'s" + run + "','hits':%s}";
      run(text.formatted(plain), USUAL_MILLIS, reply(text.formatted(busted)));

      assertThat(objection()).isEqualTo(NotEarly.DIFFERENT);
    }
  }

  private static String longReply(int run, String id, String lastHits, String total) {
    String hit = "{'id':'" + id + "','of':'s" + run + "'}";
    return "{'hits':[" + (hit + ",").repeat(12_000) + hit + lastHits + "],'total':'" + total + "'}";
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ,{'id':'x','of':'a'} | all  |
          ,{'id':'x','of':'b'} | all  | DIFFERENT
          ``                   | all  | DIFFERENT
          ,{'id':'x','of':'a'} | some | DIFFERENT
          """)
  void theEndOfALongReplyCountsTooWhateverNoiseItHas(
      String lastHits, String total, @Nullable NotEarly expected) {
    for (int run = 0; run < 3; run++) {
      run(
          longReply(run, "p", ",{'id':'x','of':'a'}", "all"),
          USUAL_MILLIS,
          reply(longReply(run, "q", lastHits, total)),
          reply(longReply(run, "r", lastHits, total)));
    }

    assertThat(objection()).isEqualTo(expected);
  }

  @Test
  void oneChangeOfTheWorldIsOutweighed() {
    run("{'sick':true}", USUAL_MILLIS, reply("{'sick':false}"));
    agree("'a'", "'b'", "'c'");
    assertThat(objection()).isEqualTo(NotEarly.DIFFERENT);

    agree("'d'");

    assertThat(objection()).isNull();
  }

  @Test
  void aMeasurementThatMovesSaysNothingEitherWay() {
    run("{'cpu':'0.5'}", USUAL_MILLIS, reply("{'cpu':'0.6'}"));
    agree("'a'");
    assertThat(objection()).isEqualTo(NotEarly.UNTRIED);

    agree("'b'");

    assertThat(objection()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"2, QUICK", "99, QUICK", "150, QUICK", "269, QUICK", "270,"})
  void equalRepliesThatAlwaysComeSoonerMayBeCopies(long millis, @Nullable NotEarly expected) {
    for (int run = 0; run < 5; run++) {
      run("'s" + run + "'", millis, reply("'s" + run + "'"));
    }

    assertThat(objection()).isEqualTo(expected);
  }

  /** These are also the times and the bytes of a tool that has no cache. */
  @Test
  @KnownBug("LB3")
  void soMayThoseOfASilentCacheThatSavesUnderATenth() {
    for (int run = 0; run < 5; run++) {
      run("'s" + run + "'", USUAL_MILLIS * 95 / 100, reply("'s" + run + "'"));
    }

    assertThat(objection()).isNotNull();
  }

  @Test
  void aDistantCacheGainsNoTrustByAnsweringThePlainCallsToo() {
    for (int run = 0; run < 30; run++, now += 60_000) {
      plainMillis = run < 2 ? USUAL_MILLIS : USUAL_MILLIS / 2;
      run("'s" + run % 2 + "'", USUAL_MILLIS / 2, reply("'s" + run % 2 + "'"));

      assertThat(objection()).isNotNull();
    }
  }

  @Test
  void oneSlowFirstCallIsNoSignOfACache() {
    plainMillis = 2 * USUAL_MILLIS;
    agree("'a'");
    plainMillis = USUAL_MILLIS;
    agree("'b'");

    assertThat(objection()).isNull();
  }

  @Test
  void aToolThatComesToHeedTheBusterLosesItsEvidence() {
    agree("'a'", "'b'");
    for (int renewal = 0; renewal < 6; renewal++) {
      now += 1_800_000;
      agree("'s" + renewal + "'", "'no probe is due'");
    }
    assertThat(calls).isEqualTo(8);
    assertThat(objection()).isNull();

    now += 1_800_000;
    run("['x']", USUAL_MILLIS, reply("[]"));

    assertThat(objection()).isEqualTo(NotEarly.DIFFERENT);
  }

  @ParameterizedTest
  @CsvSource({"200, 3600000, EXPIRED", "199, 864000000,", "5000, 3599000,"})
  void evidenceExpiresWhenItIsOldAndMuchUsed(int uses, long age, @Nullable NotEarly expected) {
    agree("'a'", "'b'");
    now += age;
    for (int use = 0; use < uses; use++) {
      evidence.reliedOn("ns", GET, now);
    }
    assertThat(objection()).isEqualTo(expected);

    agree("'c'");
    evidence.reliedOn("ns", GET, now);

    assertThat(objection()).isNull();
  }

  /** Until the evidence is next renewed, this history is that of a tool that has not changed. */
  @Test
  @KnownBug("heeded-buster")
  void noEarlyCallRestsOnEvidenceFromBeforeTheToolChanged() {
    agree("'a'", "'b'");

    run("['x']", USUAL_MILLIS, reply("[]"));

    assertThat(objection()).isNotNull();
  }

  @Test
  void aToolThatRefusesIsSeldomAskedAgain() {
    for (int second = 0; second < 900; second++, now += 1_000) {
      run("'s" + second + "'", 1, Outcome.awaitingItsTurn());
    }

    assertThat(objection()).isEqualTo(NotEarly.REFUSED);
    assertThat(calls).isEqualTo(3);
  }

  @Test
  void aCacheThatComesLaterUndoesTheEvidenceOnEveryNode() {
    var other = new CacheEvidence();
    agree("'a'", "'b'");
    other.absorb(evidence.takeNews());
    assertThat(other.objection("ns", GET)).isNull();
    assertThat(other.objection("another", GET)).isEqualTo(NotEarly.UNTRIED);
    assertThat(other.objection("ns", tool(",'path':'/b'"))).isEqualTo(NotEarly.UNTRIED);

    other.metACache("ns", GET.digest(), ++now);
    evidence.absorb(other.takeNews());
    now += 600_000;
    agree("'c'");

    assertThat(objection()).isEqualTo(NotEarly.CACHED);
  }

  @Test
  void aFindingThatIsHeardTwiceCountsOnce() {
    run("'a'", 1, reply("'a'"));
    agree("'b'");
    Finding same = requireNonNull(evidence.all().getLast());

    evidence.absorb(List.of(same, same));

    assertThat(objection()).isEqualTo(NotEarly.QUICK);
  }

  @Test
  void aDeclarationNeedsNoEvidence() {
    assertThat(evidence.objection("ns", tool(",'uncached':true"))).isNull();
    assertThat(evidence.objection("ns", tool(",'uncached':false"))).isEqualTo(NotEarly.DECLARED);
  }
}
