package io.ecstream.server.tables;

import static io.ecstream.server.tables.TableTimeouts.TABLE_COMMAND_TIMEOUT_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.TableReference;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.Command;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Submits commands that refer to tables, once those are safe. A command without any is submitted at
 * once. All methods run on the role thread.
 */
public final class TableCommands {
  /** The snapshot of each waiting command's table is in memory until it is synced. */
  private static final int MAX_WAITING_COUNT = 4;

  private static final Outcome UNSTORED =
      new Outcome.Failed(
          Status.UNAVAILABLE.withDescription(
              "the hashed weights are not yet stored in two zones; check that the sources and sinks are running, and have disk space"));

  /** Not DATA_LOSS, because a node that could not read its disk may have it at its next start. */
  private static final Outcome LOST =
      new Outcome.Failed(
          Status.UNAVAILABLE.withDescription(
              "no node has this version's hashed weights; select another version, or start a node with its earlier data_directory"));

  private record WaitingCommand(
      Set<Long> tableIds, Command.Builder command, Consumer<Outcome> completion, long startNanos) {}

  private final Environment environment;
  private final MetadataReplica replica;
  private final TableHolder holder;
  private final List<WaitingCommand> waitingCommands = new ArrayList<>();

  public TableCommands(Environment environment, MetadataReplica replica, TableHolder holder) {
    this.environment = environment;
    this.replica = replica;
    this.holder = holder;
  }

  /**
   * Like {@link MetadataReplica#submitCommand}, for a command with the serialized {@code models}.
   */
  public void submitCommand(
      List<ByteString> models, Command.Builder command, Consumer<Outcome> completion) {
    TableRegistry registry = replica.getState().getTables();
    Set<Long> ids = TableRegistry.listTableIds(models.stream());
    if (ids.isEmpty()) {
      replica.submitCommand(command, completion);
    } else if (models.stream().anyMatch(model -> !isAvailable(model) && registry.isLost(model))) {
      completion.accept(LOST);
    } else if (waitingCommands.size() >= MAX_WAITING_COUNT) {
      completion.accept(UNSTORED);
    } else {
      // A table that is safe needs no further copy here, and the log checks that it still is.
      ids.removeIf(registry::isSafe);
      holder.addRequests(ids);
      waitingCommands.add(new WaitingCommand(ids, command, completion, environment.getNanoTime()));
    }
  }

  /** Returns whether {@code model} needs no table, or one that this node or a listed holder has. */
  public boolean isAvailable(ByteString model) {
    TableReference reference = TableRegistry.findReference(model);
    TableRegistry registry = replica.getState().getTables();
    return reference == null
        || holder.hasTable(reference.id())
        || (registry.findTable(reference.id()) != null && !registry.isLost(model));
  }

  public void poll(long nowNanos) {
    TableRegistry registry = replica.getState().getTables();
    for (WaitingCommand waiting : List.copyOf(waitingCommands)) {
      Consumer<Outcome> completion =
          outcome -> {
            holder.removeRequests(waiting.tableIds());
            waiting.completion().accept(outcome);
          };
      if (waiting.tableIds().stream().allMatch(registry::isSafe)) {
        waitingCommands.remove(waiting);
        replica.submitCommand(waiting.command(), completion);
      } else if (nowNanos - waiting.startNanos() > TABLE_COMMAND_TIMEOUT_NANOS) {
        waitingCommands.remove(waiting);
        completion.accept(UNSTORED);
      }
    }
  }
}
