package io.ecstream.server.tables;

import io.ecstream.core.model.Model;

/** Gives an update chain the tables of the models that it has read from bytes. */
public interface ModelLoader {
  /**
   * Returns {@code model} with its table if that is in memory. Otherwise returns it unchanged, and
   * starts to load the table. Call it with each model that the chain reaches, and again in every
   * poll while that lacks its table.
   *
   * @param batch the micro-batch that {@code model} scores next
   */
  Model resolveTable(Model model, long batch);
}
