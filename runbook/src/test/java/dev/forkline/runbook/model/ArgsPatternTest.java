package dev.forkline.runbook.model;

import static dev.forkline.runbook.Fixtures.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

class ArgsPatternTest {
  @Test
  void anIdIsBlankedInTextsAndNotInNumbersOrKeys() {
    Json pattern = ArgsPattern.without(json("{'n1':1,'of':['run 1']}"), json("{'id':'1'}").tree());

    assertThat(ArgsPattern.matches(pattern, json("{'n1':1,'of':['run 2']}"))).isTrue();
    assertThat(ArgsPattern.matches(pattern, json("{'n1':2,'of':['run 2']}"))).isFalse();
  }
}
