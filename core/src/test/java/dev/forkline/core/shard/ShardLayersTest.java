package dev.forkline.core.shard;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.forkline.core.shard.turns.Turn;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardLayersTest {
  private static final String SHARD = "dev.forkline.core.shard";
  private static final JavaClasses LEADER =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(SHARD);

  private static final List<List<String>> LOWEST_FIRST =
      List.of(
          List.of("term"),
          List.of("progress", "permits", "alerts"),
          List.of("copies"),
          List.of("reads", "writes", "keys"),
          List.of("planning", "turns"),
          List.of("prepare", "workflow"),
          List.of("requests"),
          List.of("settling"),
          List.of("leader"));

  @Test
  void eachPackageUsesOnlyThoseBelowIt() {
    var rule =
        layeredArchitecture()
            .consideringOnlyDependenciesInLayers()
            .layer("ports")
            .definedBy(SHARD)
            .whereLayer("ports")
            .mayNotAccessAnyLayer();
    var below = new ArrayList<>(List.of("ports"));
    for (List<String> level : LOWEST_FIRST) {
      for (String name : level) {
        rule = rule.layer(name).definedBy(SHARD + "." + name + "..");
        rule = rule.whereLayer(name).mayOnlyAccessLayers(below.toArray(String[]::new));
      }
      below.addAll(level);
    }
    rule.ensureAllClassesAreContainedInArchitecture().check(LEADER);
  }

  @Test
  void noOtherPackageCanTellTheKindsOfTurnApart() {
    classes().that().implement(Turn.class).should().notBePublic().check(LEADER);
  }
}
