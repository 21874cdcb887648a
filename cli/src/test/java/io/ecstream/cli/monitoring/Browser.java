package io.ecstream.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.security.auth.module.UnixSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium from PATH. Each query is one script, so it sees one rendering. */
final class Browser implements AutoCloseable {

  private final ChromeDriver driver;

  Browser(Path profileDirectory) {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Executables.assumeInstalled("chromium"))
            .addArguments("--headless", "--disable-dev-shm-usage")
            .addArguments("--no-proxy-server", "--disable-background-networking")
            .addArguments("--window-size=1360,1000", "--user-data-dir=" + profileDirectory);
    if (new UnixSystem().getUid() == 0) {
      // Chromium's sandbox does not start as root, which CI containers use.
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Executables.assumeInstalled("chromedriver"))
                .build(),
            options);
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
