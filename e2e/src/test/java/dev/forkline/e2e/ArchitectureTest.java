package dev.forkline.e2e;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.scope.Use;
import java.time.Clock;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.forkline");

  /** Each module, and the only modules that it may use. */
  private static final Map<String, List<String>> MAY_USE =
      Map.ofEntries(
          Map.entry("runbook", List.of()),
          Map.entry("replication", List.of()),
          Map.entry("client", List.of()),
          Map.entry("bench", List.of()),
          Map.entry("faults", List.of()),
          Map.entry("core", List.of("runbook")),
          Map.entry("store", List.of("core", "runbook")),
          Map.entry("transport", List.of("core", "runbook")),
          Map.entry("worker", List.of("core", "runbook", "transport")),
          Map.entry("coordinator", List.of("core", "runbook", "replication", "store", "transport")),
          Map.entry(
              "api",
              List.of("coordinator", "core", "replication", "runbook", "store", "transport")),
          Map.entry("sim", List.of("bench", "core", "runbook")));

  @Test
  void modulesUseOnlyWhatLiesBelowThem() {
    var rule = layeredArchitecture().consideringOnlyDependenciesInLayers().withOptionalLayers(true);
    rule = rule.layer("cli").definedBy("dev.forkline.cli..");
    for (String module : MAY_USE.keySet()) {
      rule = rule.layer(module).definedBy("dev.forkline." + module + "..");
    }
    for (var module : MAY_USE.entrySet()) {
      var layer = rule.whereLayer(module.getKey());
      rule =
          module.getValue().isEmpty()
              ? layer.mayNotAccessAnyLayer()
              : layer.mayOnlyAccessLayers(module.getValue().toArray(String[]::new));
    }
    rule.check(PRODUCT);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.forkline.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  /** Evaluating a step must not come to rest on advice, or on guesses about unknown values. */
  @Test
  void stepsAreEvaluatedWithoutLintOrTheCheckOfOutputs() {
    noClasses()
        .that()
        .resideInAnyPackage(
            Stream.of("expression", "document", "tool", "layout", "scope", "model", "call")
                .map(name -> "dev.forkline.runbook." + name)
                .toArray(String[]::new))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("dev.forkline.runbook.lint", "dev.forkline.runbook.resolve")
        .check(PRODUCT);
  }

  /** The rest is public only for the other packages of {@code runbook}. */
  @Test
  void otherModulesSeeAScopeButNotHowItIsWorkedOut() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.forkline.runbook..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.forkline.runbook.scope")
                .and(not(belongToAnyOf(Scope.class, Use.class))))
        .check(PRODUCT);
  }

  @Test
  void coreHasNoClockThreadChanceSocketOrDisk() {
    noClasses()
        .that()
        .resideInAPackage("dev.forkline.core..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "org.slf4j..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(
            Thread.class, Executor.class, Clock.class, ThreadLocalRandom.class, UUID.class)
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .callConstructor(Random.class)
        .check(PRODUCT);
  }

  /** One that waits for a carrier can hold up every thread that loads a class. */
  @Test
  void replicasAndLeadersUseNoVirtualThreads() {
    noClasses()
        .that()
        .resideInAnyPackage("dev.forkline.replication..", "dev.forkline.coordinator..")
        .should()
        .accessTargetWhere(target(nameMatching("ofVirtual|.*VirtualThread.*")))
        .check(PRODUCT);
  }

  @Test
  void raftAndTheStoreStayBehindTheirModules() {
    Map.of("replication", "org.apache.ratis..", "store", "org.rocksdb..")
        .forEach(
            (module, library) ->
                noClasses()
                    .that()
                    .resideOutsideOfPackage("dev.forkline." + module + "..")
                    .should()
                    .dependOnClassesThat()
                    .resideInAPackage(library)
                    .check(PRODUCT));
  }
}
