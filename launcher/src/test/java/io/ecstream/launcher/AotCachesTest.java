package io.ecstream.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/aot-caches.sh} with a stub in place of {@code bin/ecstream}. */
class AotCachesTest {
  private static final String CREATE_COMMAND = "create_caches \"$PWD/ecstream\" \"$PWD/aot/1\"";

  @TempDir Path directory;

  @Test
  void trainsOnceForConcurrentCommands() throws Exception {
    writeStub(0);

    Process first = startShell(CREATE_COMMAND);
    Process second = startShell(CREATE_COMMAND);

    assertThat(first.waitFor()).isZero();
    assertThat(second.waitFor()).isZero();
    assertThat(directory.resolve("calls")).content().containsOnlyOnce("cluster start");
    assertThat(directory.resolve("aot/1/source.aot")).exists();
  }

  @Test
  void discardsTheCachesOfAFailedTrainingAndDoesNotRepeatIt() throws Exception {
    writeStub(1);

    assertThat(startShell(CREATE_COMMAND + "; " + CREATE_COMMAND).waitFor()).isZero();

    assertThat(directory.resolve("calls"))
        .content()
        .containsOnlyOnce("cluster start")
        .contains("cluster stop");
    assertThat(directory.resolve("aot/1/training.log")).exists();
    assertThat(directory.resolve("aot/1/source.aot")).doesNotExist();
  }

  @Test
  void keepsOnlyThePreviousCacheDirectory() throws Exception {
    writeStub(0);
    Path oldest = Files.createDirectories(directory.resolve("aot/3"));
    Files.setLastModifiedTime(oldest, FileTime.fromMillis(0));
    Path previous = Files.createDirectories(directory.resolve("aot/2"));

    assertThat(startShell(CREATE_COMMAND).waitFor()).isZero();

    assertThat(oldest).doesNotExist();
    assertThat(previous).exists();
    assertThat(directory.resolve("aot/1/source.aot")).exists();
  }

  @Test
  void selectsAnotherDirectoryOnlyAfterAJarChanges() throws Exception {
    Path jar = Files.createFile(directory.resolve("a.jar"));
    String cacheDirectory = getCacheDirectory();

    Files.createDirectories(Path.of(cacheDirectory));
    assertThat(getCacheDirectory()).isEqualTo(cacheDirectory);
    Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
    assertThat(getCacheDirectory()).isNotEqualTo(cacheDirectory);
  }

  @Test
  void selectsAnotherDirectoryAfterTheJdkIsUpdatedInPlace() throws Exception {
    Path modules = Files.createDirectories(directory.resolve("jdk/lib")).resolve("modules");
    String command = "JAVA_HOME=jdk get_cache_directory .";
    Files.writeString(modules, "25");
    String cacheDirectory = readShellOutput(command);

    Files.writeString(modules, "25.0.1");
    assertThat(readShellOutput(command)).isNotEqualTo(cacheDirectory);
  }

  private String getCacheDirectory() throws IOException {
    return readShellOutput("get_cache_directory \"$PWD\"");
  }

  private String readShellOutput(String command) throws IOException {
    Process shell = startShell(command);
    return new String(shell.getInputStream().readAllBytes(), UTF_8).strip();
  }

  private void writeStub(int loadExitCode) throws IOException {
    Path stub =
        Files.writeString(
            directory.resolve("ecstream"),
            """
            #!/usr/bin/env bash
            echo "$1 $2" >>"$(dirname "$0")/calls"
            case "$1 $2" in
              'cluster start')
                mkdir -p "$3/run"
                touch source.aot
                sleep 30 &
                echo $! >"$3/run/source-0.pid" ;;
              'bench --config') exit %d ;;
            esac
            """
                .formatted(loadExitCode));
    Files.setPosixFilePermissions(stub, PosixFilePermissions.fromString("rwx------"));
  }

  private Process startShell(String command) throws IOException {
    String script = Path.of("../bin/aot-caches.sh").toAbsolutePath().toString();
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-ec", "source \"$1\"; " + command, "bash", script);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder.directory(directory.toFile()).redirectError(Redirect.DISCARD).start();
  }
}
