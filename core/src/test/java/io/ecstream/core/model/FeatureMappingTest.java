package io.ecstream.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeatureMappingTest {
  /** "c=a" is a loose category of the column c, and "c==a" an exact one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          c=ua c=b6   | C=B6 C=UA   | 1 0
          c==ab c==AB | c==AB c==ab | 1 0
          c==ab c==AB | C==AB C==ab | 1 0
          c==ab       | c==AB       | -1
          c=UA        | c==ua c==UA | -1 0
          c=UA        | c==ua c==Ua | 0 -1
          c==ua c==UA | c=UA        | 1
          c==UA c=UA  | c=UA        | 1
          """)
  void matchesEachCategoryAtMostOnce(String source, String target, String expectedIndexes) {
    List<Feature> targetFeatures = parseFeatures(target);
    FeatureMapping mapping = FeatureMapping.matchFeatures(parseFeatures(source), targetFeatures);

    assertThat(
            IntStream.range(0, targetFeatures.size())
                .mapToObj(index -> Integer.toString(mapping.findSourceIndex(index))))
        .containsExactly(expectedIndexes.split(" ", -1));
  }

  private static List<Feature> parseFeatures(String names) {
    return Arrays.stream(names.split(" ", -1))
        .map(
            name ->
                Feature.createIndicator(
                    name.substring(0, 1),
                    name.substring(name.lastIndexOf('=') + 1),
                    name.contains("==") ? CategoryMatch.EXACT : CategoryMatch.LOOSE))
        .toList();
  }
}
