package io.ecstream.cli.cluster;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium from PATH. Each query is one script, so it sees one rendering. */
final class Browser implements AutoCloseable {

  private final ChromeDriver driver;

  Browser(Path profileDirectory) {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findExecutable("chromium").orElseThrow())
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
                .usingDriverExecutable(findExecutable("chromedriver").orElseThrow())
                .build(),
            options);
  }

  static boolean isInstalled() {
    return findExecutable("chromedriver").isPresent() && findExecutable("chromium").isPresent();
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

  private static Optional<File> findExecutable(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
