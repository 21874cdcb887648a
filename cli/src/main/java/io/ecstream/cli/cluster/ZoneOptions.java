package io.ecstream.cli.cluster;

import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.ConfigException;
import io.ecstream.launcher.Location;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The mixin for {@code --zone NAME=HOST,HOST}. */
final class ZoneOptions {
  @Option(
      names = "--zone",
      paramLabel = "NAME=HOST,HOST",
      description = "A zone, such as an availability zone or a rack, and its hosts. Repeatable.")
  private List<String> assignments = new ArrayList<>();

  /** Returns each host once, in the order of the options. */
  List<Location> parseLocations() {
    Map<String, Location> locationsByHost = new LinkedHashMap<>();
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      List<String> hosts = List.of((parts.length == 2 ? parts[1] : "").split(",", -1));
      if (hosts.stream().anyMatch(String::isBlank)) {
        throw new ConfigException(
            "--zone expects NAME=HOST,HOST, found '%s'".formatted(assignment));
      }
      ClusterConfigValidator.validateId("zone", parts[0]);
      for (String host : hosts) {
        Location location = new Location(host.strip(), parts[0]);
        Location previous = locationsByHost.put(location.host(), location);
        if (previous != null && !previous.equals(location)) {
          throw new ConfigException(
              "--zone puts host %s in both %s and %s"
                  .formatted(location.host(), previous.zone(), location.zone()));
        }
      }
    }
    return List.copyOf(locationsByHost.values());
  }
}
