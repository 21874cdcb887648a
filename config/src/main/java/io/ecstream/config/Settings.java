package io.ecstream.config;

import io.ecstream.core.plan.Plan;
import java.time.Duration;

/**
 * Tuning that affects speed and capacity, never a result.
 *
 * @param maxBacklogBytes {@code backlog.max_bytes}: the bound on retained input and results
 * @param plan {@code plan}: where the update chain runs
 * @param maxHedgeDelay {@code hedge.max_delay_ms}: the longest wait before a micro-batch that lacks
 *     replies is dispatched again
 */
public record Settings(long maxBacklogBytes, Plan plan, Duration maxHedgeDelay) {
  public static final Settings DEFAULTS = new Settings(8L << 30, Plan.AUTO, Duration.ofMillis(50));
}
