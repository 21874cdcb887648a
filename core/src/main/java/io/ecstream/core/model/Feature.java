package io.ecstream.core.model;

/** An input column, which the model sees as {@code (value - offset) / scale}. */
public record Feature(String name, double offset, double scale) {}
