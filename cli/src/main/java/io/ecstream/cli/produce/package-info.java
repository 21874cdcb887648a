/** The command {@code produce}, and the cursor from which it resumes. */
package io.ecstream.cli.produce;
