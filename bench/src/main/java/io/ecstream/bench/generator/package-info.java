/** Spreads the producers of a load over generator processes, which report to one checker. */
package io.ecstream.bench.generator;
