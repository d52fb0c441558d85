package dev.forkline.runbook.lint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NewerSyntaxTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      {'effect': 'read', 'novel': 1} -> novel
      {'pages': {'max': 2, 'novel': 1}} -> novel
      {'job': {'id': 'body.id', 'poll': {'path': '/', 'novel': 1}}} -> novel
      {'steps': [{'id': 'a'}, {'approval': {'novel': 1}}]} -> novel
      {'replies': 'text', 'body': {'novel': 1}, 'job': {'poll': {'query': {'novel': 1}}}} -> ``
      {'steps': [{'args': {'novel': 1}}], 'prepare': true, 'inputs': {'novel': 'string'}} -> ``
      """)
  void anUnknownFieldIsNewerButAnAuthorsOwnNameIsNot(String definition, String newer) {
    assertThat(NewerSyntax.in(Json.parse(definition.replace('\'', '"'))).orElse(""))
        .isEqualTo(newer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      {'effect': 'write', 'settle': {}} -> settle
      {'steps': [], 'lock': {}} -> lock
      {'steps': [], 'labels': {}} -> labels
      {'steps': [], 'on_end': {}} -> on_end
      {'steps': [{'id': 'a', 'undo': {}}]} -> undo
      {'steps': [{'together': [{'id': 'a'}, {'id': 'b', 'undo': {}}]}]} -> undo
      {'steps': [{'id': 'a', 'signal': {}}]} -> signal
      {'steps': [{'id': 'a', 'hint': {}}]} -> hint
      {'steps': [{'id': 'a', 'include': 'other'}]} -> include
      {'steps': [{'id': 'a', 'repeat': 2, 'steps': []}]} -> repeat
      {'body': {'keys': ['${{ hash.sha256(args.key) }}']}} -> hash.sha256
      {'pool': 'p', 'command': 'c', 'share_for': 'fresh', 'ignore_spare_args': true} -> ``
      {'steps': [{'together': [{'id': 'a'}]}, {'at_once': 2}], 'prepare': 'all'} -> ``
      """)
  void whatTheFifthFormatLacksIsNewer(String definition, String newer) {
    Json source = Json.parse(definition.replace('\'', '"'));

    assertThat(NewerSyntax.in(source).orElse("")).isEqualTo(newer);
  }
}
