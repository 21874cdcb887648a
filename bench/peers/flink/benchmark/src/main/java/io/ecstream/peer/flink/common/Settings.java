package io.ecstream.peer.flink.common;

/** Benchmark parameters, read from the environment variables that run.sh exports. */
public final class Settings {
  private Settings() {}

  public static String getString(String name) {
    String value = System.getenv(name);
    if (value == null) {
      throw new IllegalStateException(
          "environment variable " + name + " is not set; start the benchmark with run.sh");
    }
    return value;
  }

  public static int getInt(String name) {
    return Integer.parseInt(getString(name));
  }
}
