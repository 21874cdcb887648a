package io.ecstream.cli.cluster;

import io.ecstream.config.ConfigException;
import io.ecstream.launcher.AotCacheCreator;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ecstream create-caches}. */
@Command(
    name = "create-caches",
    description = {
      "Create the ahead-of-time caches, which shorten the start of nodes and commands.",
      "Runs a temporary cluster on loopback, and writes to the installation's lib/aot."
    })
public final class CreateCachesCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--if-affordable",
      description =
          "Do nothing on a small machine, in a read-only installation or after a failed attempt.")
  private boolean isOptional;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AotCacheCreator creator =
        AotCacheCreator.findForInstallation()
            .orElseThrow(
                () -> new ConfigException("the caches are turned off; unset ECSTREAM_AOT_CACHES"));
    PrintWriter errors = spec.commandLine().getErr();
    if (isOptional) {
      creator.createCachesIfAffordable(errors::println);
    } else {
      creator.createCaches(errors::println);
      errors.println("The caches are in " + creator.cacheDirectory());
    }
    return 0;
  }
}
