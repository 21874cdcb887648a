package io.ecstream.cli.cluster;

import java.nio.file.Path;
import java.util.List;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium from Debian's packages. Each query is one script, so it sees one rendering. */
final class Browser implements AutoCloseable {
  private static final Path DRIVER = Path.of("/usr/bin/chromedriver");
  private static final Path BINARY = Path.of("/usr/bin/chromium");

  private final ChromeDriver driver;

  Browser(Path profileDirectory) {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(BINARY.toFile())
            // Chromium's sandbox does not start as root, which CI containers use.
            .addArguments("--headless", "--no-sandbox", "--disable-dev-shm-usage")
            .addArguments("--no-proxy-server", "--disable-background-networking")
            .addArguments("--window-size=1360,1000", "--user-data-dir=" + profileDirectory);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(DRIVER.toFile()).build(),
            options);
  }

  static boolean isInstalled() {
    return DRIVER.toFile().canExecute() && BINARY.toFile().canExecute();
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
