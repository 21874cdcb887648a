package io.ecstream.config;

/** The role of a node; lower case in files. */
public enum NodeRole {
  CONTROLLER,
  SOURCE,
  PROCESSOR,
  SINK
}
