/**
 * The jobs, the changes of the model, its saved versions, and the locations of its hashed weights.
 */
package io.ecstream.server.metadata.models;
