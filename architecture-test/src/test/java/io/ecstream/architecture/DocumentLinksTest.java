package io.ecstream.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The manual's relative links work in a checkout and in the distribution archive. */
class DocumentLinksTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  static List<Path> listPages() throws IOException {
    try (Stream<Path> files = Files.walk(ROOT.resolve("docs"))) {
      return Stream.concat(Stream.of("README.md", "CHANGELOG.md").map(ROOT::resolve), files)
          .filter(file -> file.toString().endsWith(".md"))
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listPages")
  void linksNameDistributedFilesAndTheirHeadings(Path page) throws IOException {
    for (String link : findGroups(page, "\\]\\((?!https://)([^)]+)\\)")) {
      String[] parts = link.split("#", 2);
      Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]).normalize();

      assertThat(target).as("%s in %s", link, page).isRegularFile();
      assertThat(isDistributed(target)).as("distribution.xml includes %s", target).isTrue();
      if (parts.length == 2) {
        assertThat(listAnchors(target)).as("%s in %s", link, page).contains(parts[1]);
      }
    }
  }

  private static boolean isDistributed(Path file) throws IOException {
    return findGroups(ROOT.resolve("cli/src/assembly/distribution.xml"), "<include>(.+)</include>")
        .stream()
        .map(pattern -> FileSystems.getDefault().getPathMatcher("glob:" + pattern))
        .anyMatch(matcher -> matcher.matches(ROOT.relativize(file)));
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return findGroups(page, "(?m)^#+ (.+)$").stream()
        .map(title -> title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static List<String> findGroups(Path file, String regex) throws IOException {
    return Pattern.compile(regex)
        .matcher(Files.readString(file))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
