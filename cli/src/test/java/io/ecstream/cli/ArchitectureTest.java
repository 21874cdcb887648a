package io.ecstream.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Enforces the module and package boundaries. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.ecstream");

  private static final String CORE = "io.ecstream.core..";
  private static final String[] ROLE_PACKAGES = {
    "io.ecstream.server.metadata..",
    "io.ecstream.server.source..",
    "io.ecstream.server.holder..",
    "io.ecstream.server.sink..",
    "io.ecstream.server.processor..",
    "io.ecstream.server.controller.."
  };

  private static final DescribedPredicate<JavaAccess<?>> CLOCK =
      matchAccess(
          "a clock",
          "java.lang.System.(nanoTime|currentTimeMillis)\\(.*",
          "java.time.(Clock|InstantSource)\\..*",
          "java.time.\\w+.now\\(.*");
  private static final DescribedPredicate<JavaAccess<?>> THREADS =
      matchAccess(
          "threads",
          "java.lang.Thread[.$].*",
          "java.util.Timer\\..*",
          "java.util.concurrent.(Executors|\\w*ExecutorService|\\w*PoolExecutor|ForkJoin\\w+)\\..*",
          "java.util.concurrent.CompletableFuture.\\w+Async\\(.*",
          "java.util.concurrent.locks.LockSupport\\..*",
          "java.util.*.(parallel|parallelStream)\\(\\)");
  private static final DescribedPredicate<JavaAccess<?>> INPUT_OUTPUT =
      matchAccess(
          "files or sockets",
          "java.io.(RandomAccess)?File\\w*\\..*",
          "java.nio.(file|channels)\\..*",
          "java.net\\..*",
          "java.lang.System.(in|out|err)");
  private static final DescribedPredicate<JavaAccess<?>> UNSEEDED_RANDOMNESS =
      matchAccess(
          "unseeded randomness",
          "java.lang.(Strict)?Math.random\\(\\)",
          "java.util.(Splittable)?Random.<init>\\(\\)",
          "java.util.UUID.randomUUID\\(\\)",
          "java.util.concurrent.ThreadLocalRandom\\..*",
          "java.security.SecureRandom\\..*");

  @Test
  void modulesDependOnlyOnLowerModules() {
    var architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module :
        new String[] {"core", "protocol", "client", "server", "launcher", "bench", "cli"}) {
      architecture = architecture.layer(module).definedBy("io.ecstream." + module + "..");
    }
    architecture
        .whereLayer("core")
        .mayNotAccessAnyLayer()
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("client")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("server")
        .mayOnlyAccessLayers("core", "protocol")
        .whereLayer("launcher")
        .mayOnlyAccessLayers("core", "protocol", "client", "server")
        .whereLayer("bench")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .check(CLASSES);
  }

  @Test
  void coreDependsOnlyOnTheJdk() {
    noClasses()
        .that()
        .resideInAPackage(CORE)
        .should()
        .dependOnClassesThat()
        .resideOutsideOfPackages(
            CORE, "java..", "jdk.incubator.vector..", "com.sun.management..", "org.jspecify..")
        .check(CLASSES);
  }

  @Test
  void coreIsDeterministicAndHasNoInputOrOutput() {
    forbidSideEffects(CORE);
  }

  /** The simulation replaces the {@code Environment}; anything else would break its replay. */
  @Test
  void rolesGetTimeThreadsAndRandomnessOnlyFromTheirEnvironment() {
    forbidSideEffects(ROLE_PACKAGES);
  }

  @Test
  void rolesKnowNoTransportOrConsensusLibrary() {
    noClasses()
        .that()
        .resideInAnyPackage(ROLE_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.netty..",
            "io.grpc.netty..",
            "io.grpc.stub..",
            "org.apache.ratis..",
            "io.ecstream.server.api..",
            "io.ecstream.server.node..",
            "io.ecstream.server.transport..")
        .check(CLASSES);
  }

  @Test
  void serverPackagesHaveNoCycles() {
    slices().matching("io.ecstream.server.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  private static void forbidSideEffects(String... packages) {
    noClasses()
        .that()
        .resideInAnyPackage(packages)
        // It sleeps while the JIT compiles, before a node takes traffic, and yields no value.
        .and()
        .doNotHaveFullyQualifiedName("io.ecstream.core.numeric.VectorWarmUp")
        .should()
        .accessTargetWhere(CLOCK.or(THREADS).or(INPUT_OUTPUT).or(UNSEEDED_RANDOMNESS))
        .check(CLASSES);
  }

  private static DescribedPredicate<JavaAccess<?>> matchAccess(
      String description, String... targetPatterns) {
    Pattern pattern = Pattern.compile(String.join("|", targetPatterns));
    return DescribedPredicate.describe(
        "the target is " + description,
        access -> pattern.matcher(access.getTarget().getFullName()).matches());
  }
}
