package io.ecstream.cli.model;

import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.StandardOutput;
import io.ecstream.cli.job.JobDifference;
import io.ecstream.client.AdminClient;
import io.ecstream.config.JobFile;
import io.ecstream.config.ModelMessages;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.ImportModelResponse;
import io.ecstream.protocol.v1.JobFileResponse;
import io.ecstream.protocol.v1.ModelSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ecstream model}. */
@Command(
    name = "model",
    description = "List, export, import, roll back and freeze the model, and promote a challenger.",
    synopsisSubcommandLabel = "COMMAND")
public final class ModelCommand {
  private static final String OUTPUT_DESCRIPTION =
      "Prints the change's batch number, and the first offset to which it applies.";

  @Spec private CommandSpec spec;

  @Command(name = "list", description = "Print the model versions that the cluster keeps.")
  void listModels(
      @Mixin ConfigOption configOption,
      @Option(names = "--json", description = "Print JSON.") boolean printsJson)
      throws IOException, InterruptedException {
    try (AdminClient admin = configOption.createAdminClient()) {
      long committedCount = admin.listSubscriptions().getNextBatch();
      List<ModelSummary> models = admin.listModels();
      long unscoredCount = committedCount - models.getLast().getNextBatch();
      if (unscoredCount > 0) {
        spec.commandLine()
            .getErr()
            .printf(
                "Scoring is stopped or behind: the list lacks the versions of %d committed micro-batches and changes.%n",
                unscoredCount);
      }
      StandardOutput.writeText(
          printsJson ? ModelList.formatJson(models) : ModelList.formatTable(models));
    }
  }

  @Command(
      name = "export",
      description = {
        "Print the model after every acknowledged event, or a kept version, as JSON.",
        "The cluster keeps the exported version."
      })
  void exportModel(
      @Mixin ConfigOption configOption,
      @ArgGroup @Nullable ModelSelection selection,
      @Option(
              names = "--with-state",
              description = "Include the optimizer state, for 'model import' and 'replay --model'.")
          boolean includesState)
      throws IOException, InterruptedException {
    ExportModelRequest.Builder request =
        Objects.requireNonNullElseGet(selection, ModelSelection::new).createRequest();
    try (AdminClient admin = configOption.createAdminClient()) {
      ExportModelResponse model =
          admin.exportModel(request.setIncludesOptimizerState(includesState).build());
      Job job = JobFile.parseText(model.getJobFile());
      StandardOutput.writeText(
          includesState
              ? ModelFile.formatModelWithState(
                  job, model, EarlierJobs.fetchJobs(admin, model.getJobEpoch(), job))
              : ModelFile.formatModel(job, model));
    }
  }

  @Command(
      name = "import",
      description = {
        "Replace the model, as one ordered update.",
        "Resets the optimizer state unless the file has one.",
        OUTPUT_DESCRIPTION
      })
  void importModel(
      @Mixin ConfigOption configOption,
      @Parameters(paramLabel = "MODEL", description = "A JSON file as written by 'model export'.")
          Path modelFile)
      throws IOException, InterruptedException {
    try (AdminClient admin = configOption.createAdminClient()) {
      JobFileResponse latest = admin.fetchLatestJobFile();
      Job job = JobFile.parseText(latest.getJobFile());
      ModelFile.Content content = ModelFile.readModel(modelFile, job);
      ImportModelRequest.Builder request =
          ImportModelRequest.newBuilder()
              .setJobEpoch(latest.getJobEpoch())
              .setCoefficients(ModelMessages.exportCoefficients(job, content.model()));
      if (content.state() != null) {
        request.addAllOptimizerState(ModelMessages.exportState(job, content.model()));
      }
      ImportModelResponse response = admin.importModel(request.build());
      StandardOutput.writeChange(response.getBatch(), response.getFirstOffset());
      printNote("replaced the model; 'model list' shows the earlier one as 'before import'");
      TrainingState state = content.state();
      if (job.optimizer().type() != OptimizerSettings.Type.SGD
          && (state == null || state.optimizer().type() == OptimizerSettings.Type.SGD)) {
        printNote(
            "reset the optimizer state, so the next steps are as large as those of a new model; 'model export --with-state' includes it");
      }
    }
  }

  @Command(
      name = "rollback",
      description = {
        "Make a kept version, with its optimizer state, the next version.",
        "A version of an earlier job is converted to the current job.",
        OUTPUT_DESCRIPTION
      })
  void rollBackModel(
      @Mixin ConfigOption configOption, @ArgGroup(multiplicity = "1") ModelSelection selection)
      throws IOException, InterruptedException {
    selection.requirePastTime();
    try (AdminClient admin = configOption.createAdminClient()) {
      ExportModelResponse model = admin.exportModel(selection.createRequest().build());
      Job job = JobFile.parseText(admin.fetchLatestJobFile().getJobFile());
      ChangeResponse response = admin.rollBackModel(model.getModelVersion());
      spec.commandLine()
          .getErr()
          .println("Rolled back to version " + model.getModelVersion() + ".");
      StandardOutput.writeChange(response.getBatch(), response.getFirstOffset());
      printNote(
          response.getBatch() == model.getNextBatch()
              ? "that version was already the current one, so no prediction changes"
              : "discarded the changes and the training on the %d events since that version; 'model list' shows the replaced model as 'before rollback'"
                  .formatted(response.getFirstOffset() - model.getNextOffset()));
      List<String> addedFeatures =
          new JobDifference(JobFile.parseText(model.getJobFile()), job).listAddedFeatures();
      if (!addedFeatures.isEmpty()) {
        printNote(
            "that version lacks the features %s, which now have their initial weights"
                .formatted(addedFeatures));
      }
      if (job.hasHashedColumns() && !JobFile.parseText(model.getJobFile()).hasSameHashLayout(job)) {
        printNote(
            "that version has another hash_bits, keep_latest or label_scale, or no hashed column, so the hashed weights are now 0");
      }
      if (response.getWasFrozen()) {
        printNote("the model is still frozen; 'model unfreeze' resumes training");
      }
    }
  }

  @Command(
      name = "promote",
      description = {
        "Make a challenger's model the next version, and its optimizer the job's.",
        OUTPUT_DESCRIPTION
      })
  void promoteModel(
      @Mixin ConfigOption configOption,
      @Parameters(paramLabel = "NAME", description = "A challenger of the current job.")
          String name)
      throws IOException, InterruptedException {
    try (AdminClient admin = configOption.createAdminClient()) {
      long jobEpoch = admin.fetchLatestJobFile().getJobEpoch();
      ChangeResponse response = admin.promoteModel(name, jobEpoch);
      StandardOutput.writeChange(response.getBatch(), response.getFirstOffset());
      printNote(
          "to undo this, update to the job of 'job show --epoch %d', then roll back to the version that 'model list' shows as 'before promotion'"
              .formatted(jobEpoch));
      printNote(
          "for 'replay --promotion %d=FILE', export the version that 'model list' shows as 'promotion at batch %d' with --with-state"
              .formatted(response.getBatch(), response.getBatch()));
    }
  }

  @Command(
      name = "freeze",
      description = {"Stop training; labelled events are only scored.", OUTPUT_DESCRIPTION})
  void freezeModel(@Mixin ConfigOption configOption) throws IOException, InterruptedException {
    setModelFrozen(configOption, true);
  }

  @Command(
      name = "unfreeze",
      description = {"Resume training, on later events only.", OUTPUT_DESCRIPTION})
  void unfreezeModel(@Mixin ConfigOption configOption) throws IOException, InterruptedException {
    setModelFrozen(configOption, false);
  }

  private void setModelFrozen(ConfigOption configOption, boolean isFrozen)
      throws IOException, InterruptedException {
    try (AdminClient admin = configOption.createAdminClient()) {
      ChangeResponse response = admin.setModelFrozen(isFrozen);
      StandardOutput.writeChange(response.getBatch(), response.getFirstOffset());
      if (response.hasWasFrozen() && response.getWasFrozen() == isFrozen) {
        printNote(
            "the model was %s, so nothing changes"
                .formatted(isFrozen ? "already frozen" : "not frozen"));
      }
    }
  }

  private void printNote(String note) {
    spec.commandLine().getErr().println("note: " + note);
  }
}
