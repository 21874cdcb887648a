package io.ecstream.cli.model;

import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.StandardOutput;
import io.ecstream.client.AdminClient;
import io.ecstream.config.ClusterConfig;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.CoefficientArrays;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.ImportModelResponse;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ecstream model}. */
@Command(
    name = "model",
    description = "Export and import the model as JSON.",
    synopsisSubcommandLabel = "COMMAND")
public final class ModelCommand {
  @Command(name = "export", description = "Print the model after every acknowledged event.")
  void exportModel(@Mixin ConfigOption configOption) throws IOException, InterruptedException {
    ClusterConfig config = configOption.readConfig();
    try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(config))) {
      StandardOutput.writeText(ModelFile.formatModel(config.job(), admin.exportModel()));
    }
  }

  @Command(
      name = "import",
      description = {
        "Replace the model and reset the optimizer state, as one ordered update.",
        "Prints the update's batch number, and the first offset that the new model scores."
      })
  void importModel(
      @Mixin ConfigOption configOption,
      @Parameters(paramLabel = "MODEL", description = "A JSON file as written by 'model export'.")
          Path modelFile)
      throws IOException, InterruptedException {
    ClusterConfig config = configOption.readConfig();
    Coefficients coefficients =
        CoefficientArrays.toMessage(ModelFile.readCoefficients(modelFile, config.job()));
    try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(config))) {
      ImportModelResponse response = admin.importModel(coefficients);
      StandardOutput.writeText(
          "{\"batch\": %s, \"first_offset\": %s}\n"
              .formatted(response.getBatch(), response.getFirstOffset()));
    }
  }
}
