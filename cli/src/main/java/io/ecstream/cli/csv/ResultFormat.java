package io.ecstream.cli.csv;

import com.google.common.base.Splitter;
import java.util.List;

/** The columns of a result CSV. */
public enum ResultFormat {
  DEFAULT(""),
  WITH_SERVED_PREDICTION("," + EventLayout.SERVED_PREDICTION);

  private final String header;

  ResultFormat(String suffix) {
    header = "offset,batch,model_version,stream,event_id,label,probability" + suffix;
  }

  public String getHeaderLine() {
    return header + "\n";
  }

  List<String> getColumns() {
    return Splitter.on(',').splitToList(header);
  }
}
