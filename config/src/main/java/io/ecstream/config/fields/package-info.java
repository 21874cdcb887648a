/**
 * The rules by which the named fields of a CSV row or a Kafka record become an event. The Python
 * client has the same rules for frames, and field-cases.json in the tests holds the cases of all.
 */
package io.ecstream.config.fields;
