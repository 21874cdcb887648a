package io.ecstream.cli.produce;

import io.ecstream.protocol.v1.EventColumns;

/** One of the first events of an input, which determine its default producer id. */
record LeadingEvent(EventColumns hashedColumns, EventFingerprint fingerprint) {}
