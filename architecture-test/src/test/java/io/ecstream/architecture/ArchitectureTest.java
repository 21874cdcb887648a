package io.ecstream.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.ecstream.server.consensus.Consensus;
import io.ecstream.server.monitoring.ProcessMetrics;
import io.ecstream.server.node.NodeMain;
import io.ecstream.server.processor.ProcessorRole;
import io.ecstream.server.restore.NodeRestorer;
import io.ecstream.server.runtime.ProcessEnvironment;
import io.ecstream.server.storage.FileDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Enforces the module and package boundaries. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.ecstream");

  /** The modules that each module may use. */
  private static final Map<String, List<String>> MODULE_DEPENDENCIES =
      Map.ofEntries(
          Map.entry("packing", List.of()),
          Map.entry("files", List.of()),
          Map.entry("core", List.of("packing")),
          Map.entry("protocol", List.of("packing")),
          Map.entry("microbench", List.of("packing", "core", "protocol", "verify")),
          Map.entry("client", List.of("protocol")),
          Map.entry("kafka", List.of("packing", "core", "protocol", "config", "client")),
          Map.entry("config", List.of("core", "protocol", "files")),
          Map.entry("server", List.of("packing", "core", "protocol", "files", "config")),
          Map.entry("launcher", List.of("core", "protocol", "files", "client", "config", "server")),
          Map.entry("verify", List.of("core", "protocol")),
          Map.entry(
              "bench",
              List.of("verify", "core", "protocol", "client", "config", "server", "launcher")),
          Map.entry(
              "cli",
              List.of(
                  "packing",
                  "core",
                  "protocol",
                  "files",
                  "client",
                  "config",
                  "kafka",
                  "launcher",
                  "verify",
                  "bench")));

  /** The server's packages, lowest layer first. A package may use only those of lower layers. */
  private static final List<List<String>> SERVER_LAYERS =
      List.of(
          List.of("wire"),
          List.of("runtime", "security"),
          List.of("storage", "transport", "payload"),
          List.of("metadata", "consensus", "processor"),
          List.of("training", "membership", "tables"),
          List.of("dispatch"),
          List.of("controller", "holder", "scoring"),
          List.of("challengers"),
          List.of("results", "admin"),
          List.of("backup", "restore"),
          List.of("source", "sink"),
          List.of("api", "status"),
          List.of("monitoring"),
          List.of("node"));

  private static final String SERVER = "io.ecstream.server";
  private static final String METADATA = SERVER + ".metadata";
  private static final DescribedPredicate<JavaClass> TABLE_PACKAGES =
      resideInAPackage(METADATA + ".*")
          .and(not(resideInAnyPackage(METADATA + ".command", METADATA + ".replica")));
  private static final String CORE = "io.ecstream.core..";
  private static final String[] ROLE_PACKAGES = {
    "io.ecstream.server.metadata..",
    "io.ecstream.server.membership..",
    "io.ecstream.server.source..",
    "io.ecstream.server.holder..",
    "io.ecstream.server.dispatch..",
    "io.ecstream.server.scoring..",
    "io.ecstream.server.challengers..",
    "io.ecstream.server.results..",
    "io.ecstream.server.admin..",
    "io.ecstream.server.backup..",
    "io.ecstream.server.tables..",
    "io.ecstream.server.sink..",
    "io.ecstream.server.status..",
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
          "io.ecstream.files\\..*",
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
    checkDependencies("io.ecstream", MODULE_DEPENDENCIES);
  }

  @Test
  void serverPackagesDependOnlyOnLowerLayers() {
    Map<String, List<String>> dependencies = new HashMap<>();
    for (List<String> layer : SERVER_LAYERS) {
      List<String> lowerPackages = List.copyOf(dependencies.keySet());
      layer.forEach(name -> dependencies.put(name, lowerPackages));
    }
    checkDependencies(SERVER, dependencies);
  }

  /**
   * The launcher starts {@link NodeMain}, restores backups and sizes a processor's heap; bench
   * reads memory use.
   */
  @Test
  void otherModulesUseOnlyFourClassesOfTheServer() {
    noClasses()
        .that()
        .resideOutsideOfPackage(SERVER + "..")
        .should()
        .dependOnClassesThat(
            resideInAPackage(SERVER + "..")
                .and(
                    not(
                        belongToAnyOf(
                            NodeMain.class,
                            NodeRestorer.class,
                            ProcessorRole.class,
                            ProcessMetrics.class))))
        .check(CLASSES);
  }

  @Test
  void rolesUseEnvironmentDiskAndConsensusOnlyThroughTheirInterfaces() {
    noClasses()
        .that()
        .resideInAnyPackage(ROLE_PACKAGES)
        .should()
        .dependOnClassesThat(
            belongToAnyOf(ProcessEnvironment.class, FileDisk.class)
                .or(
                    resideInAPackage(SERVER + ".consensus..")
                        .and(not(belongToAnyOf(Consensus.class)))))
        .check(CLASSES);
  }

  @Test
  void raftGetsTimeThreadsAndFilesOnlyFromItsEnvironment() {
    noClasses()
        .that(resideInAPackage(SERVER + ".consensus.."))
        .and()
        .haveNameNotMatching(".*\\.(ControllerDirectory|RatisLogReader)")
        .should()
        .accessTargetWhere(CLOCK.or(THREADS).or(INPUT_OUTPUT).or(UNSEEDED_RANDOMNESS))
        .check(CLASSES);
  }

  @Test
  void coreDependsOnlyOnPackingAndTheJdk() {
    noClasses()
        .that()
        .resideInAPackage(CORE)
        .should()
        .dependOnClassesThat()
        .resideOutsideOfPackages(
            CORE,
            "io.ecstream.packing..",
            "java..",
            "jdk.incubator.vector..",
            "com.sun.management..",
            "org.jspecify..")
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
  void rolesKnowNoTransportLibrary() {
    noClasses()
        .that()
        .resideInAnyPackage(ROLE_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.netty..",
            "io.grpc.netty..",
            "io.grpc.stub..",
            "io.ecstream.server.api..",
            "io.ecstream.server.node..",
            "io.ecstream.server.transport..")
        .check(CLASSES);
  }

  @Test
  void packagesOfAModuleHaveNoCycles() {
    slices().matching("io.ecstream.(*).(*)..").should().beFreeOfCycles().check(CLASSES);
    slices().matching("io.ecstream.server.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  /** A change outside the log would make one replica of the metadata differ from the others. */
  @Test
  void onlyTheStateMachineChangesTheMetadataTables() {
    noClasses()
        .that(not(resideInAPackage(METADATA + "..")).or(resideInAPackage(METADATA + ".replica")))
        .should()
        .callMethodWhere(
            DescribedPredicate.describe(
                "the target is a table's method that returns nothing or an Outcome",
                call ->
                    TABLE_PACKAGES.test(call.getTargetOwner())
                        && List.of("void", "Outcome")
                            .contains(call.getTarget().getRawReturnType().getSimpleName())))
        .check(CLASSES);
  }

  /** Also fails for a subpackage of {@code parent} that is empty or is not in {@code allowed}. */
  private static void checkDependencies(String parent, Map<String, List<String>> allowed) {
    var architecture =
        layeredArchitecture()
            .consideringOnlyDependenciesInLayers()
            .ensureAllClassesAreContainedInArchitectureIgnoring(
                not(resideInAPackage(parent + "..")));
    for (String name : allowed.keySet()) {
      architecture = architecture.layer(name).definedBy(parent + "." + name + "..");
    }
    for (var entry : allowed.entrySet()) {
      var layer = architecture.whereLayer(entry.getKey());
      architecture =
          entry.getValue().isEmpty()
              ? layer.mayNotAccessAnyLayer()
              : layer.mayOnlyAccessLayers(entry.getValue().toArray(String[]::new));
    }
    architecture.check(CLASSES);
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
