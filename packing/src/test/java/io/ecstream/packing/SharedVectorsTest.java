package io.ecstream.packing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the vectors that the Python client's tests also read; the file describes its format. */
class SharedVectorsTest {
  record TestVector(
      String name, String kind, int rowCount, int columnCount, Map<String, String> forms) {
    static TestVector parseParagraph(String paragraph) {
      String[] header = paragraph.split("\\s", -1);
      return new TestVector(
          header[0],
          header[1],
          Integer.parseInt(header[2]),
          Integer.parseInt(header[3]),
          paragraph
              .lines()
              .skip(1)
              .map(line -> line.split(" ", 2))
              .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1])));
    }

    ByteBuffer getForm(String key) {
      return ByteBuffer.wrap(Base64.getDecoder().decode(Objects.requireNonNull(forms.get(key))));
    }

    ByteBuffer packPlain() {
      ByteBuffer plain = getForm("plain");
      return switch (kind) {
        case "matrix" -> FloatMatrixCodec.packMatrix(plain, rowCount, columnCount);
        case "integer" -> IntegerColumnCodec.packColumn(plain);
        default ->
            TextColumnCodec.packColumn(
                new TextColumn(plain.slice(0, 2 * rowCount), plain.position(2 * rowCount)));
      };
    }

    ByteBuffer unpackForm(String key) {
      return switch (kind) {
        case "matrix" -> FloatMatrixCodec.unpackMatrix(getForm(key), rowCount, columnCount);
        case "integer" -> IntegerColumnCodec.unpackColumn(getForm(key), rowCount);
        default -> {
          TextColumn column = TextColumnCodec.unpackColumn(getForm(key), rowCount, 1 << 20);
          yield ByteBuffer.allocate(2 * rowCount + column.bytes().remaining())
              .put(column.lengths())
              .put(column.bytes())
              .flip();
        }
      };
    }

    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<TestVector> readVectors() throws IOException {
    String text = Files.readString(Path.of("src/test/resources/vectors.txt"));
    return Stream.of(text.split("\n\n", -1)).skip(1).map(TestVector::parseParagraph);
  }

  @ParameterizedTest
  @MethodSource("readVectors")
  void encodesTheBytesThatPythonDecodes(TestVector vector) {
    String packed =
        StandardCharsets.US_ASCII.decode(Base64.getEncoder().encode(vector.packPlain())).toString();

    assertThat(packed)
        .as("the line of %s is now: java %s", vector, packed)
        .isEqualTo(vector.forms().get("java"));
  }

  @ParameterizedTest
  @MethodSource("readVectors")
  void decodesEveryValidFormAndRejectsTheOthers(TestVector vector) {
    assertThat(vector.forms()).containsKey("python");
    for (String key : vector.forms().keySet()) {
      if (key.startsWith("invalid")) {
        assertThatIllegalArgumentException().as(key).isThrownBy(() -> vector.unpackForm(key));
      } else if (!key.equals("plain")) {
        assertThat(vector.unpackForm(key)).as(key).isEqualTo(vector.getForm("plain"));
      }
    }
  }
}
