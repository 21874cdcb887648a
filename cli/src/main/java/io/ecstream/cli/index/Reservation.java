package io.ecstream.cli.index;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Shorts;

/**
 * The rows of an input whose keys one run of {@code produce} has added to the index.
 *
 * @param number identifies the reservation in this index, from 1 on
 * @param token is in each cursor that the run commits
 * @param parent the reservation that has the row before {@code startRow}, or 0; see also {@link
 *     #isSupplement}
 * @param endRow no row from this one on is committed as part of this reservation
 * @param isSettled whether no request of the run can still be committed
 */
record Reservation(
    int number,
    String producerId,
    long token,
    int parent,
    long startRow,
    long endRow,
    boolean isSettled,
    KeyForm form) {
  static final int FORMAT_VERSION = 1;

  /** The size of a record that ends before the key form, without the bytes of its producer id. */
  private static final int EARLIER_FIXED_BYTES = 36;

  private static final int FORM_BYTES_WITHOUT_NAMES = Integer.BYTES + Long.BYTES;

  /** {@code record} starts with {@link #FORMAT_VERSION}. */
  static Reservation parseRecord(byte[] record) {
    ByteArrayDataInput input = ByteStreams.newDataInput(record, 1);
    int formBytes = record.length - EARLIER_FIXED_BYTES - Shorts.fromBytes(record[5], record[6]);
    return new Reservation(
        input.readInt(),
        input.readUTF(),
        input.readLong(),
        input.readInt(),
        input.readLong(),
        input.readLong(),
        input.readBoolean(),
        formBytes > 0
            ? new KeyForm(
                input.readInt(),
                new IdSpellings(input.readLong()),
                formBytes > FORM_BYTES_WITHOUT_NAMES
                    ? ColumnNames.readNames(input)
                    : ColumnNames.UNKNOWN)
            : KeyForm.UNKNOWN);
  }

  byte[] encodeRecord() {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeByte(FORMAT_VERSION);
    output.writeInt(number);
    output.writeUTF(producerId);
    output.writeLong(token);
    output.writeInt(parent);
    output.writeLong(startRow);
    output.writeLong(endRow);
    output.writeBoolean(isSettled);
    output.writeInt(form.columnsHash());
    output.writeLong(form.spellings().bits());
    form.names().writeNames(output);
    return output.toByteArray();
  }

  /**
   * Returns whether this has the rows of {@code parent} and its ancestors again, under other key
   * columns. No cursor has its token, and its rows count as far as those of {@code parent} do.
   */
  boolean isSupplement() {
    return startRow == 0 && parent != 0;
  }

  /** Returns this reservation as settled, without the rows from {@code newEndRow} on. */
  Reservation settleAtRow(long newEndRow) {
    return new Reservation(
        number, producerId, token, parent, startRow, Math.min(endRow, newEndRow), true, form);
  }

  /** Returns this reservation with further rows, which have {@code added}. */
  Reservation addForm(KeyForm added) {
    KeyForm merged =
        new KeyForm(added.columnsHash(), form.spellings().addAll(added.spellings()), added.names());
    return new Reservation(number, producerId, token, parent, startRow, endRow, isSettled, merged);
  }
}
