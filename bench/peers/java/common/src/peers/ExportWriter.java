package peers;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;

/** Writes the five files of `cutwater export`. Thread-safe. */
public final class ExportWriter implements AutoCloseable {
  private final Map<String, Writer> writers = new HashMap<>();

  public ExportWriter(String outputDirectory) throws IOException {
    for (String view : new String[] {"pages", "inlinks", "inlink_counts", "clusters", "domains"}) {
      writers.put(view, Files.newBufferedWriter(Paths.get(outputDirectory, view + ".jsonl")));
    }
  }

  public void writePage(Page page) throws IOException {
    StringJoiner links = new StringJoiner(",", "\"content_hash\":" + quoteString(page.contentHash) + ",\"links\":[", "]");
    page.links.forEach(link -> links.add("{\"url\":" + formatLink(link) + "}"));
    String content = page.kind == Page.Kind.LIVE ? links.toString()
        : page.kind == Page.Kind.REDIRECT ? "\"redirect_to\":" + quoteString(page.redirectTo) : "\"deleted\":true";
    writeLine("pages", "\"url\":" + quoteString(page.url) + ",\"fetched_at\":\"" + Instant.EPOCH.plusNanos(page.fetchedAtNanos) + "\"," + content);
  }

  public void writeInlink(String source, Link link) throws IOException {
    writeLine("inlinks", "\"source\":" + quoteString(source) + ",\"target\":" + formatLink(link));
  }

  public void writeInlinkCount(String target, long count) throws IOException {
    writeLine("inlink_counts", "\"target\":" + quoteString(target) + ",\"count\":" + count);
  }

  public void writeCluster(String contentHash, long size, String canonicalUrl) throws IOException {
    writeLine("clusters", "\"content_hash\":" + quoteString(contentHash) + ",\"size\":" + size + ",\"canonical_url\":" + quoteString(canonicalUrl));
  }

  public void writeDomain(String domain, long[] counters) throws IOException {
    writeLine("domains", "\"domain\":" + quoteString(domain) + ",\"pages\":" + counters[0] + ",\"outlinks\":" + counters[1]
        + ",\"inlinks\":" + counters[2] + ",\"external_inlinks\":" + counters[3]);
  }

  @Override
  public void close() throws IOException {
    for (Writer writer : writers.values()) {
      writer.close();
    }
  }

  private void writeLine(String view, String fields) throws IOException {
    // A BufferedWriter holds its lock for the whole call, so lines do not interleave.
    writers.get(view).write("{" + fields + "}\n");
  }

  private static String formatLink(Link link) {
    StringJoiner names = new StringJoiner(",", "[", "]");
    for (int index = 0; index < Link.REL_NAMES.size(); index++) {
      if ((link.rel >> index & 1) != 0) {
        names.add(quoteString(Link.REL_NAMES.get(index)));
      }
    }
    return quoteString(link.url) + ",\"anchor\":" + quoteString(link.anchor) + ",\"rel\":" + names;
  }

  private static String quoteString(String value) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(value)) + '"';
  }
}
