package peers.fluo;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.fluo.api.client.Snapshot;
import org.apache.fluo.api.data.RowColumnValue;
import org.apache.fluo.api.data.Span;
import peers.ExportWriter;
import peers.Link;
import peers.Page;
import peers.fluo.CounterSerializer.Counters;

/** Exports the table at one snapshot. */
final class SnapshotExport {
  private SnapshotExport() {}

  static void exportSnapshot(Snapshot snapshot, ExportWriter writer) throws IOException {
    for (RowColumnValue cell : scanPrefix(snapshot, Schema.PAGES)) {
      writer.writePage(Page.decodePage(cell.getValue().toArray()));
    }
    for (RowColumnValue cell : scanPrefix(snapshot, Schema.INLINKS)) {
      String[] targetAndSource = Schema.parseRow(Schema.INLINKS, cell.getsRow()).split(" ");
      writer.writeInlink(targetAndSource[1], Link.decodeAttributes(targetAndSource[0], cell.getValue().toArray()));
    }
    Map<String, String> canonicalUrls = new HashMap<>();
    for (RowColumnValue cell : scanPrefix(snapshot, Schema.MEMBERS)) {
      String[] hashLengthAndUrl = Schema.parseRow(Schema.MEMBERS, cell.getsRow()).split(" ");
      canonicalUrls.putIfAbsent(hashLengthAndUrl[0], hashLengthAndUrl[2]);
    }
    for (RowColumnValue cell : scanPrefix(snapshot, Schema.COUNTERS)) {
      String key = Schema.parseRow(Schema.COUNTERS, cell.getsRow());
      String name = key.substring(1);
      long[] values = new CounterSerializer().deserialize(cell.getValue().toArray(), Counters.class).values;
      switch (key.charAt(0)) {
        case Schema.TARGET: writer.writeInlinkCount(name, values[0]); break;
        case Schema.CLUSTER: writer.writeCluster(name, values[0], canonicalUrls.getOrDefault(name, "")); break;
        default: writer.writeDomain(name, values); break;
      }
    }
  }

  private static Iterable<RowColumnValue> scanPrefix(Snapshot snapshot, String prefix) {
    return snapshot.scanner().over(Span.prefix(prefix)).build();
  }
}
