/** What a sink reports about the cluster, as metrics and as the dashboard's data. */
package io.ecstream.server.status;
