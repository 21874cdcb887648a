package io.ecstream.kafka.sharing;

/** A live member of the group has another {@link GroupId#destinationId} than this process. */
public final class DestinationConflictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DestinationConflictException(GroupId group) {
    super("a live member of '%s' has another destination id".formatted(group.name()));
  }
}
