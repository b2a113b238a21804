package peers.fluo;

import java.util.TreeSet;
import org.apache.fluo.api.config.FluoConfiguration;
import org.apache.fluo.api.data.Column;
import org.apache.fluo.recipes.core.common.TableOptimizations;
import org.apache.hadoop.io.Text;

/**
 * The rows of the table. HASH spreads the rows over the tablets.
 *
 * <pre>
 * p:HASH:URL                        the page
 * i:HASH:TARGET SOURCE              flags and anchor
 * m:HASH:CONTENT_HASH LENGTH URL    empty; the first row of a cluster is its canonical URL
 * q:d:BUCKET:KEY                    the combined counters, written by the CombineQueue
 * q:u:BUCKET:KEY                    the deltas that wait in the CombineQueue
 * </pre>
 */
final class Schema {
  static final String PAGES = "p:", INLINKS = "i:", MEMBERS = "m:";
  static final String QUEUE_ID = "q";
  static final String COUNTERS = QUEUE_ID + ":d:", DELTAS = QUEUE_ID + ":u:";
  /** The first character of a KEY. */
  static final char TARGET = 't', CLUSTER = 'c', DOMAIN = 'd';
  static final Column VALUE = new Column("v", "");

  private Schema() {}

  static String formatRow(String prefix, String name) {
    return prefix + Character.forDigit(name.hashCode() & 15, 16) + ':' + name;
  }

  /** Returns the part of row after its HASH or BUCKET. */
  static String parseRow(String prefix, String row) {
    return row.substring(row.indexOf(':', prefix.length()) + 1);
  }

  static TreeSet<Text> listSplits(FluoConfiguration configuration) {
    TreeSet<Text> splits = new TreeSet<>();
    TableOptimizations.getConfiguredOptimizations(configuration).getSplits().forEach(split -> splits.add(new Text(split.toArray())));
    for (char digit : "02468ace".toCharArray()) {
      splits.add(new Text(PAGES + digit));
      splits.add(new Text(INLINKS + digit));
    }
    splits.add(new Text(MEMBERS));
    return splits;
  }
}
