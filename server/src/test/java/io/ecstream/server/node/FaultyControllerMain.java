package io.ecstream.server.node;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.server.consensus.FaultyDisk;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Like {@link NodeMain}, but runs a controller whose log is on a {@link FaultyDisk}. */
final class FaultyControllerMain {
  private FaultyControllerMain() {}

  static Path getFaultDirectory(Path configFile, String nodeId) {
    return configFile.resolveSibling(nodeId + ".faults");
  }

  public static void main(String[] arguments) {
    FailureHandler failureHandler = new FailureHandler(LogQueue.replaceStandardError());
    Thread.setDefaultUncaughtExceptionHandler(failureHandler);
    Path configFile = Path.of(arguments[0]);
    String nodeId = arguments[1];
    ClusterConfig config = ClusterConfigFile.read(configFile);
    NodeProcess process = new NodeProcess(config, config.getNode(nodeId), failureHandler);
    CompletableFuture<Void> preparation = NodePreparation.startTasks(config, process.getNode());
    new NodeAssembly(process, preparation)
        .startController(disk -> new FaultyDisk(disk, getFaultDirectory(configFile, nodeId)));
    new Semaphore(0).acquireUninterruptibly();
  }
}
