package io.ecstream.server.runtime;

/**
 * The versions that a cluster can commit. The committed one, not the build, selects the rules of
 * the log, the messages and the stored formats; docs/internals/formats.md has the rules for a
 * change.
 */
public final class ClusterVersion {
  /** Commit 205fe471, the first build with rolling upgrades. */
  public static final int V5 = 5;

  /** Release 0.5.0. */
  public static final int V6 = 6;

  /** The release after 0.5.0. */
  public static final int V7 = 7;

  /** The versions at which this build runs. A new cluster starts at the highest. */
  public static final Range SUPPORTED = new Range(V5, V7);

  /** The versions from {@code min} to {@code max}, both inclusive. */
  public record Range(int min, int max) {
    @Override
    public String toString() {
      return min == max ? Integer.toString(min) : min + "-" + max;
    }
  }

  private ClusterVersion() {}

  /**
   * Stops this node if {@code version} is later than this build supports.
   *
   * @param origin what has shown that {@code version} is committed, such as "the log"
   */
  public static void requireSupported(int version, String origin) {
    if (version > SUPPORTED.max()) {
      throw new FatalNodeException(
          "according to %s, the cluster is finalized at cluster version %d, but this release supports only %s; start this node with the release that the other nodes run"
              .formatted(origin, version, SUPPORTED));
    }
  }
}
