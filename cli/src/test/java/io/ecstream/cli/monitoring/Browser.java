package io.ecstream.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium from PATH. Each query is one script, so it sees one rendering. */
final class Browser implements AutoCloseable {

  private final ChromeDriver driver;

  Browser(Path profileDirectory) {
    this(profileDirectory, Map.of());
  }

  /** {@code profileDirectory} is also the home directory, which has the certificate database. */
  private Browser(Path profileDirectory, Map<String, Object> preferences) {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Executables.assumeInstalled("chromium"))
            .addArguments("--headless", "--disable-dev-shm-usage")
            .addArguments("--no-proxy-server", "--disable-background-networking")
            .addArguments("--window-size=1360,1000", "--user-data-dir=" + profileDirectory);
    options.setExperimentalOption("prefs", preferences);
    if (new UnixSystem().getUid() == 0) {
      // Chromium's sandbox does not start as root, which CI containers use.
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Executables.assumeInstalled("chromedriver"))
                .withEnvironment(Map.of("HOME", profileDirectory.toString()))
                .build(),
            options);
  }

  /**
   * Imports the cluster's authority and client certificate, as docs/reference/security.md
   * describes.
   */
  static Browser openWithCertificate(Path profileDirectory, Path tlsDirectory)
      throws IOException, InterruptedException {
    String database = "sql:" + Files.createDirectories(profileDirectory.resolve(".pki/nssdb"));
    String keyStore = profileDirectory.resolve("client.p12").toString();
    runTool(
        tlsDirectory,
        "openssl",
        "pkcs12 -export -in client.pem -inkey client.key -passout pass:test -out",
        keyStore);
    runTool(tlsDirectory, "certutil", "-N --empty-password -d", database);
    runTool(tlsDirectory, "certutil", "-A -n ecstream -t C,, -i ca.pem -d", database);
    runTool(tlsDirectory, "pk12util", "-W test -i", keyStore, "-d", database);
    // Answers the dialog that asks for the certificate.
    Map<String, Object> selection = Map.of("setting", Map.of("filters", List.of(Map.of())));
    return new Browser(
        profileDirectory,
        Map.of(
            "profile.content_settings.exceptions.auto_select_certificate",
            Map.of("*,*", selection)));
  }

  private static void runTool(Path directory, String name, String options, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(Executables.assumeInstalled(name).getPath()));
    command.addAll(List.of(options.split(" ")));
    command.addAll(List.of(arguments));
    Process tool =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(tool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(tool.waitFor()).as(output).isZero();
  }

  void setViewport(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Evaluates {@code expression} on the first element that matches {@code selector}. */
  double readNumber(String selector, String expression) {
    return Double.parseDouble(
        String.valueOf(
            driver.executeScript(
                "return document.querySelector(arguments[0])." + expression, selector)));
  }

  /** Waits until one element matches {@code selector}, and has all of {@code expectedTexts}. */
  void waitForText(String selector, String... expectedTexts) {
    await()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(readTexts(selector))
                    .as("%s, with the header %s", selector, readTexts("#summary section"))
                    .singleElement()
                    .asString()
                    .contains(expectedTexts));
  }

  void openPage(String url) {
    driver.get(url);
  }

  /** Returns the text of each element that matches {@code selector}. */
  List<String> readTexts(String selector) {
    Object texts =
        driver.executeScript(
            "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)",
            selector);
    return texts instanceof List<?> list ? list.stream().map(String::valueOf).toList() : List.of();
  }

  int countElements(String selector) {
    return readTexts(selector).size();
  }

  @Override
  public void close() {
    driver.quit();
  }
}
