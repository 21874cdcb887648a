/** What sources and sinks report about the cluster, as metrics and as the dashboard's data. */
package io.ecstream.server.status;
