package io.ecstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Message;
import io.ecstream.protocol.v1.Ecstream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the gRPC API with the descriptor set of each release in src/test/releases. */
class ApiCompatibilityTest {
  @ParameterizedTest
  @MethodSource("listDescriptorSets")
  void keepsEveryMethodFieldAndEnumValueOfARelease(Path descriptorSet) throws IOException {
    Declarations released = new Declarations();
    FileDescriptorSet.parseFrom(Files.readAllBytes(descriptorSet))
        .getFileList()
        .forEach(released::addFile);
    Declarations current = new Declarations();
    FileDescriptor services = Ecstream.getDescriptor();
    current.addFile(services.toProto());
    services.getDependencies().forEach(file -> current.addFile(file.toProto()));

    assertThat(released.descriptions).isNotEmpty().isSubsetOf(current.descriptions);
  }

  static List<Path> listDescriptorSets() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/releases"))) {
      return files.sorted().toList();
    }
  }

  /** The scope, name, number and type of each method, field and enum value. */
  private static final class Declarations {
    final Set<String> descriptions = new HashSet<>();

    void addFile(FileDescriptorProto file) {
      String scope = file.getPackage();
      file.getServiceList()
          .forEach(service -> addMembers(scope + "." + service.getName(), service.getMethodList()));
      addTypes(scope, file.getMessageTypeList(), file.getEnumTypeList());
    }

    private void addTypes(
        String scope, List<DescriptorProto> messages, List<EnumDescriptorProto> enums) {
      enums.forEach(type -> addMembers(scope + "." + type.getName(), type.getValueList()));
      for (DescriptorProto message : messages) {
        String name = scope + "." + message.getName();
        addMembers(name, message.getFieldList());
        addTypes(name, message.getNestedTypeList(), message.getEnumTypeList());
      }
    }

    private void addMembers(String scope, List<? extends Message> members) {
      // Generated code omits json_name, and a field in a oneof has the same encoding.
      members.forEach(
          member ->
              descriptions.add(
                  (scope + " " + member).replaceAll("(json_name|oneof_index): .*\n", "")));
    }
  }
}
