package io.ecstream.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ecstream.config.ConfigException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code bin/aot-caches.sh} with a stub in place of {@code bin/ecstream}. */
@Tag("process")
class AotCachesTest {
  private static final ResourceLimits LARGE_LIMITS = new ResourceLimits(8, 16 << 10);
  private static final String CREATE_COMMAND =
      "mkdir -p lib/aot; create_caches \"$PWD/ecstream\" \"$PWD/lib/aot/1\"";

  /** A load that never ends, with a descendant that has no pid file and ignores SIGTERM. */
  private static final String ENDLESS_LOAD =
      "trap '' TERM; sleep 600 & echo $! >\"$root/next-pid\"; mv \"$root\"/{next-,}pid; wait";

  @TempDir Path directory;
  private Path cacheDirectory;

  @BeforeEach
  void installScript() throws IOException {
    Files.copy(Path.of("../bin/aot-caches.sh"), directory.resolve("aot-caches.sh"));
    cacheDirectory = Files.createDirectory(directory.resolve("lib")).resolve("aot/1");
  }

  @Test
  void trainsOnceForConcurrentCommands() throws Exception {
    writeStub("true");

    FutureTask<Boolean> first =
        new FutureTask<>(
            () -> {
              getCreator(LARGE_LIMITS).createCaches(_ -> {});
              return true;
            });
    new Thread(first).start();
    getCreator(LARGE_LIMITS).createCachesIfAffordable(_ -> {});
    first.get();

    assertThat(directory.resolve("calls")).content().containsOnlyOnce("cluster start");
    assertThat(cacheDirectory.resolve("source.aot")).exists();
  }

  @Test
  void discardsAFailedTrainingAndRepeatsItOnlyOnRequest() throws Exception {
    writeStub("exit 1");
    List<String> messages = new ArrayList<>();

    getCreator(LARGE_LIMITS).createCachesIfAffordable(messages::add);
    getCreator(LARGE_LIMITS).createCachesIfAffordable(messages::add);

    assertThat(directory.resolve("calls")).content().containsOnlyOnce("cluster start");
    assertThat(messages.getLast()).contains(cacheDirectory.resolve("training.log").toString());
    assertThat(cacheDirectory.toFile().list()).containsOnly("training.log", "job.yaml");
    assertProcessHasExited("node-pid");

    writeStub("true");
    getCreator(new ResourceLimits(1, LARGE_LIMITS.memoryMib())).createCaches(_ -> {});
    assertThat(cacheDirectory.resolve("source.aot")).exists();
  }

  @ParameterizedTest
  @CsvSource({"2, 131072", "64, 4096"})
  void doesNotTrainUnaskedUnderSmallLimits(int coreCount, long memoryMib) throws Exception {
    writeStub("true");

    getCreator(new ResourceLimits(coreCount, memoryMib)).createCachesIfAffordable(_ -> {});

    assertThat(directory.resolve("lib")).isEmptyDirectory();
  }

  @Test
  void refusesToTrainBeyondTheMemoryLimit() {
    assertThatThrownBy(() -> getCreator(new ResourceLimits(64, 4096)).createCaches(_ -> {}))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("the limit is 4096 MiB");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT", "TERM", "HUP", "closed input"})
  void leavesNothingAfterAnInterruption(String cause) throws Exception {
    writeStub(ENDLESS_LOAD);
    Process shell = startShell(CREATE_COMMAND);
    await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(directory.resolve("pid")));

    if (cause.equals("closed input")) {
      shell.getOutputStream().close();
    } else {
      startShell("kill -" + cause + " " + shell.pid()).waitFor();
    }

    assertThat(shell.waitFor()).isEqualTo(130);
    assertProcessHasExited("pid");
    assertProcessHasExited("node-pid");
    assertThat(cacheDirectory.getParent()).isEmptyDirectory();
  }

  @Test
  void theCallerDoesNotContinueAfterAnInterruption() throws Exception {
    // As the watchdog does, this kills the training's own process group.
    writeStub("kill -KILL 0");

    assertThatThrownBy(() -> getCreator(LARGE_LIMITS).createCachesIfAffordable(_ -> {}))
        .isInstanceOf(InterruptedException.class);
    assertThat(cacheDirectory).doesNotExist();
  }

  @Test
  void failsAtItsTimeout() throws Exception {
    writeStub(ENDLESS_LOAD);

    assertThat(startShell("TRAINING_TIMEOUT_SECONDS=1; " + CREATE_COMMAND).waitFor()).isNotZero();

    assertThat(cacheDirectory.resolve("training.log")).content().contains("timed out after 1 s");
  }

  @Test
  void cachesNoMachineCode() throws Exception {
    Path java = Installation.getJavaExecutable();
    writeStub("\"%s\" -XX:AOTCacheOutput=real.aot -m jdk.jartool --version".formatted(java));
    getCreator(LARGE_LIMITS).createCaches(_ -> {});

    assertThat(
            readShellOutput(
                "\"%s\" -XX:AOTMode=on -XX:AOTCache=lib/aot/1/real.aot -Xlog:aot+codecache+init -m jdk.jartool --version"
                    .formatted(java)))
        .contains("AOT Code Cache is empty");
  }

  @Test
  void keepsOnlyThePreviousCacheDirectory() throws Exception {
    writeStub("true");
    Path oldest = Files.createDirectories(cacheDirectory.resolveSibling("3"));
    Files.setLastModifiedTime(oldest, FileTime.fromMillis(0));
    Files.createDirectories(cacheDirectory.resolveSibling("2"));
    Files.createDirectories(cacheDirectory.resolveSibling("training.killed"));

    getCreator(LARGE_LIMITS).createCaches(_ -> {});

    assertThat(directory.resolve("lib/aot").toFile().list()).containsOnly("1", "2", "lock");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--version", "run events.csv", "cluster start --help"})
  void theLauncherOfAnInstallationStartsOnlyTheCommand(String arguments) throws Exception {
    Path binDirectory = Files.createDirectory(directory.resolve("bin"));
    for (String name : List.of("ecstream", "aot-caches.sh", "find-java.sh")) {
      writeScript(binDirectory.resolve(name), Files.readString(Path.of("../bin", name)));
    }
    Files.createDirectories(directory.resolve("jdk/bin"));
    Files.createFile(Files.createDirectory(directory.resolve("jdk/lib")).resolve("modules"));
    Files.writeString(directory.resolve("jdk/release"), "JAVA_VERSION=\"25\"");
    writeScript(directory.resolve("jdk/bin/java"), "#!/bin/sh\necho \"$*\"\n");

    assertThat(readShellOutput("JAVA_HOME=$PWD/jdk ECSTREAM_AOT_CACHES= bin/ecstream " + arguments))
        .endsWith("io.ecstream.cli.Main " + arguments);
    assertThat(directory.resolve("lib")).isEmptyDirectory();
  }

  @Test
  void selectsAnotherDirectoryOnlyAfterAJarChanges() throws Exception {
    Path jar = Files.createFile(directory.resolve("a.jar"));
    String firstDirectory = getCacheDirectory();

    Files.createDirectories(Path.of(firstDirectory));
    assertThat(getCacheDirectory()).isEqualTo(firstDirectory);
    Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
    assertThat(getCacheDirectory()).isNotEqualTo(firstDirectory);
  }

  @Test
  void selectsAnotherDirectoryAfterTheJdkIsUpdatedInPlace() throws Exception {
    Path modules = Files.createDirectories(directory.resolve("jdk/lib")).resolve("modules");
    String command = "JAVA_HOME=jdk get_cache_directory .";
    Files.writeString(modules, "25");
    String firstDirectory = readShellOutput(command);

    Files.writeString(modules, "25.0.1");
    assertThat(readShellOutput(command)).isNotEqualTo(firstDirectory);
  }

  private String getCacheDirectory() throws IOException {
    return readShellOutput("get_cache_directory \"$PWD\"");
  }

  private String readShellOutput(String command) throws IOException {
    Process shell = startShell(command);
    return new String(shell.getInputStream().readAllBytes(), UTF_8).strip();
  }

  private AotCacheCreator getCreator(ResourceLimits limits) {
    return new AotCacheCreator(directory, cacheDirectory, limits);
  }

  /** A zombie has no executable. */
  private void assertProcessHasExited(String pidFileName) throws IOException {
    String pid = Files.readString(directory.resolve(pidFileName)).strip();
    assertThat(Files.exists(Path.of("/proc", pid, "exe"))).as("%s runs", pidFileName).isFalse();
  }

  private void writeStub(String loadCommand) throws IOException {
    writeScript(
        directory.resolve("ecstream"),
        """
        #!/usr/bin/env bash
        root=$(dirname "$0")
        echo "$1 $2" >>"$root/calls"
        case "$1 $2" in
          'cluster start')
            mkdir -p "$3/run"
            touch source.aot command.aot
            sleep 600 &
            echo $! | tee "$root/node-pid" >"$3/run/source-0.pid" ;;
          'bench --config') %s ;;
        esac
        """
            .formatted(loadCommand));
  }

  private static void writeScript(Path file, String text) throws IOException {
    Files.writeString(file, text);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }

  private Process startShell(String command) throws IOException {
    // A background job, such as a CI run, ignores SIGINT, and its descendants could not trap it.
    ProcessBuilder builder =
        new ProcessBuilder(
            "env", "--default-signal", "bash", "-ec", "source ./aot-caches.sh; " + command);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder.directory(directory.toFile()).redirectError(Redirect.DISCARD).start();
  }
}
