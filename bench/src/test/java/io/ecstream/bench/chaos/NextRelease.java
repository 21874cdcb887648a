package io.ecstream.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.runtime.ClusterVersion;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/**
 * Builds a successor of this release from patched sources of the server. It also supports the next
 * cluster version, from which on three things differ in ways that this release cannot follow:
 *
 * <ul>
 *   <li>A message: a {@code Propose} starts with a zero byte, which is no valid field tag.
 *   <li>A rule of the log: {@link #RESERVED_SUBSCRIPTION} cannot be created.
 *   <li>A stored format: a new segment file has the format version {@link #SEGMENT_FORMAT}.
 * </ul>
 */
final class NextRelease {
  static final int CLUSTER_VERSION = ClusterVersion.SUPPORTED.max() + 1;
  static final String RESERVED_SUBSCRIPTION = "reserved";
  static final int SEGMENT_FORMAT = 99;

  private static final Path SOURCE_ROOT = Path.of("../server/src/main/java/io/ecstream/server");
  private static final String IS_FINALIZED =
      "io.ecstream.server.runtime.ClusterVersion.isFinalized";

  private final Map<String, String> sourcesByFile = new LinkedHashMap<>();

  private NextRelease() {}

  /** Compiles the patched classes into {@code directory}, and returns the build's class path. */
  static String compileBuild(Path directory) throws IOException {
    NextRelease release = new NextRelease();
    release.patchVersion();
    release.patchMessage();
    release.patchRule();
    release.patchStoredFormat();
    return release.compileSources(directory);
  }

  private void patchVersion() throws IOException {
    replaceText(
        "runtime/ClusterVersion.java",
        "public static final Range SUPPORTED =",
        """
        public static volatile boolean isFinalized;
        public static final Range SUPPORTED = new Range(%d, %d);
        private static final Range PREVIOUS ="""
            .formatted(CLUSTER_VERSION - 1, CLUSTER_VERSION));
    insertAfter(
        "transport/NettyNetwork.java",
        "versionGate.raiseVersion(version);",
        "%s |= version == %d;".formatted(IS_FINALIZED, CLUSTER_VERSION));
  }

  private void patchMessage() throws IOException {
    insertAfter(
        "metadata/replica/CommandChannel.java",
        "void sendProposal(ByteString proposal, List<String> receiverIds) {",
        "if (%s) proposal = ByteString.copyFrom(new byte[1]).concat(proposal);"
            .formatted(IS_FINALIZED));
    insertAfter(
        "controller/ProposalRouter.java",
        "void submitOnce(ByteString proposal, long nowNanos) {",
        "if (proposal.byteAt(0) == 0) proposal = proposal.substring(1);");
  }

  private void patchRule() throws IOException {
    insertAfter(
        "metadata/MetadataState.java",
        "Outcome applyCommand(String nodeId, Command command, MetadataLimits limits) {",
        """
        if (getClusterVersion() == %d && command.getCreateSubscription().getName().equals("%s")) {
          return new Outcome.Failed(io.grpc.Status.INVALID_ARGUMENT.withDescription("is reserved"));
        }"""
            .formatted(CLUSTER_VERSION, RESERVED_SUBSCRIPTION));
  }

  private void patchStoredFormat() throws IOException {
    replaceText(
        "storage/SegmentFormat.java",
        "putInt(FORMAT_VERSION)",
        "putInt(%s ? %d : FORMAT_VERSION)".formatted(IS_FINALIZED, SEGMENT_FORMAT));
    replaceText(
        "storage/SegmentFormat.java",
        "version != FORMAT_VERSION",
        "version != FORMAT_VERSION && version != " + SEGMENT_FORMAT);
  }

  private void insertAfter(String file, String text, String addition) throws IOException {
    replaceText(file, text, text + "\n" + addition);
  }

  private void replaceText(String file, String text, String replacement) throws IOException {
    String source = sourcesByFile.getOrDefault(file, Files.readString(SOURCE_ROOT.resolve(file)));
    assertThat(source.indexOf(text))
        .as("%s must contain '%s' once; otherwise update this patch", file, text)
        .isNotNegative()
        .isEqualTo(source.lastIndexOf(text));
    sourcesByFile.put(file, source.replace(text, replacement));
  }

  private String compileSources(Path directory) throws IOException {
    String classPath = System.getProperty("java.class.path");
    Path classDirectory = Files.createDirectories(directory.resolve("classes"));
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", classDirectory.toString()));
    for (Map.Entry<String, String> source : sourcesByFile.entrySet()) {
      Path file = directory.resolve(Path.of(source.getKey()).getFileName());
      arguments.add(Files.writeString(file, source.getValue()).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, arguments.toArray(String[]::new));
    assertThat(exitCode).as("javac: %s", errors).isZero();
    return classDirectory + File.pathSeparator + classPath;
  }
}
