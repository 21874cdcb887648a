package io.ecstream.server.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One node of the cluster. Addresses are {@code host:port}.
 *
 * @param address where it listens for other nodes
 * @param apiAddress the public gRPC API of a source or sink
 * @param raftAddress the Raft endpoint of a controller
 * @param httpAddress metrics and health
 * @param group the group of a processor
 */
public record NodeConfig(
    String id,
    NodeRole role,
    String address,
    @Nullable String apiAddress,
    @Nullable String raftAddress,
    @Nullable String httpAddress,
    Path dataDirectory,
    @Nullable Integer group) {}
