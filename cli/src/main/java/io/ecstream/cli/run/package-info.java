/** The command {@code run}: a whole job on a temporary cluster, with a quality report. */
package io.ecstream.cli.run;
