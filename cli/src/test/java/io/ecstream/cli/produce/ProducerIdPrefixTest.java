package io.ecstream.cli.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.certificates.ClientScope;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerIdPrefixTest {
  @ParameterizedTest
  @CsvSource({
    "csv-, csv-",
    "csv- kiel/ kiel/csv-, csv-",
    "kiel/, kiel/csv-",
    "kiel/csv-, kiel/csv-",
    "bonn/ kiel/ kiel/csv-, kiel/csv-"
  })
  void selectsThePrefixOfTheCertificate(String prefixes, String expectedPrefix) {
    assertThat(ProducerIdPrefix.selectPrefix(createScope(prefixes))).isEqualTo(expectedPrefix);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bonn/ kiel/", "bonn/csv- kiel/csv-"})
  void refusesAnAmbiguousCertificate(String prefixes) {
    assertThatThrownBy(() -> ProducerIdPrefix.selectPrefix(createScope(prefixes)))
        .hasMessageContaining("exactly one prefix that ends in 'csv-'");
  }

  private static ClientScope createScope(String prefixes) {
    return new ClientScope(Set.of(), Set.of(prefixes.split(" ", -1)), Set.of());
  }
}
