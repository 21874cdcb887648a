package io.ecstream.server.source;

import io.ecstream.server.payload.PayloadFormat.Segment;
import java.util.List;

/**
 * A run that is ready to be stored.
 *
 * @param requests in the order of their rows
 * @param segments the same rows; one segment may hold several requests
 */
record PackedRun(List<AdmittedRequest> requests, List<Segment> segments) {}
