package io.ecstream.cli.cluster;

import io.ecstream.launcher.ClusterResizer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "resize", description = "Add or remove processors while a local cluster runs.")
final class ResizeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "The cluster's directory.")
  private Path directory;

  @Option(
      names = "--processors",
      required = true,
      paramLabel = "N",
      description = "The new number of processors, a multiple of k+r.")
  private int processorCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    new ClusterResizer(directory).resizeCluster(processorCount);
    spec.commandLine().getErr().println("The cluster has " + processorCount + " processors.");
    return 0;
  }
}
