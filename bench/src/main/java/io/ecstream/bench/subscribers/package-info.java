/** Many filtered subscribers beside a load, whose results are compared with the checked ones. */
package io.ecstream.bench.subscribers;
