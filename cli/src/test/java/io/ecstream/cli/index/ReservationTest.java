package io.ecstream.cli.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReservationTest {
  @Test
  void readsARecordThatEndsBeforeTheKeyForm() {
    String record =
        "01 00000002 00026162 0000000000000007 00000001 0000000000000003 0000000000000009 01";

    assertThat(Reservation.parseRecord(HexFormat.of().parseHex(record.replace(" ", ""))))
        .isEqualTo(new Reservation(2, "ab", 7, 1, 3, 9, true, KeyForm.UNKNOWN));
  }

  @Test
  void storesTheSpellingsOfItsIds() {
    ColumnNames names = new ColumnNames(4, List.of(11), List.of(12, -13));
    KeyForm form = new KeyForm(5, IdSpellings.NONE.addId("0012").addId("+3").addId("0x"), names);
    Reservation reservation = new Reservation(2, "ab", 7, 1, 3, 9, false, form);

    assertThat(Reservation.parseRecord(reservation.encodeRecord())).isEqualTo(reservation);
    assertThat(form.spellings().listOtherIds(7, "7")).containsExactly("0007", "+7");
  }
}
