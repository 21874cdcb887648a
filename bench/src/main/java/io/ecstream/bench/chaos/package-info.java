/**
 * The fault suite on real processes. {@code ChaosRun} injects faults, records the history of the
 * clients and checks it.
 */
package io.ecstream.bench.chaos;
