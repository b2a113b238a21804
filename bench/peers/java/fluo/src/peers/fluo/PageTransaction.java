package peers.fluo;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.fluo.api.client.FluoClient;
import org.apache.fluo.api.client.Transaction;
import org.apache.fluo.api.data.Bytes;
import org.apache.fluo.api.data.RowColumn;
import org.apache.fluo.recipes.core.combine.CombineQueue;
import peers.DomainResolver;
import peers.Link;
import peers.Page;
import peers.ViewUpdates;
import peers.fluo.CounterSerializer.Counters;

/** One transaction: stores some pages, their reverse links and cluster members, and queues their counter deltas. */
final class PageTransaction implements ViewUpdates {
  private final List<Page> pages;
  private final DomainResolver resolver;
  private final CombineQueue<String, Counters> queue;
  // Fluo allows one write of a cell in a transaction, so the writes are collected first. null deletes.
  private final Map<String, byte[]> writes = new HashMap<>();
  private final Map<String, Counters> counterDeltas = new HashMap<>();

  PageTransaction(List<Page> pages, DomainResolver resolver, CombineQueue<String, Counters> queue) {
    this.pages = pages;
    this.resolver = resolver;
    this.queue = queue;
  }

  /** The caller is the only writer of these pages, so a collision is an error. */
  void commitPages(FluoClient client) {
    try (Transaction transaction = client.newTransaction()) {
      writePages(transaction);
      transaction.commit();
    }
  }

  private void writePages(Transaction transaction) {
    Map<RowColumn, Bytes> storedPages = transaction.get(pages.stream().map(PageTransaction::getPageCell).collect(Collectors.toSet()));
    for (Page page : pages) {
      String row = Schema.formatRow(Schema.PAGES, page.url);
      Bytes encoded = storedPages.get(getPageCell(page));
      Page stored = Page.decodePage(writes.getOrDefault(row, encoded == null ? null : encoded.toArray()));
      if (page.winsOver(stored)) {
        writes.put(row, page.encodePage());
        replacePage(stored, page, resolver);
      }
    }
    writes.forEach((row, value) -> {
      if (value == null) {
        transaction.delete(Bytes.of(row), Schema.VALUE);
      } else {
        transaction.set(Bytes.of(row), Schema.VALUE, Bytes.of(value));
      }
    });
    counterDeltas.values().removeIf(deltas -> ViewUpdates.isZero(deltas.values));
    queue.addAll(transaction, counterDeltas);
  }

  private static RowColumn getPageCell(Page page) {
    return new RowColumn(Schema.formatRow(Schema.PAGES, page.url), Schema.VALUE);
  }

  @Override
  public void updateLink(String source, Link link, int countDelta) {
    writes.put(Schema.formatRow(Schema.INLINKS, link.url) + ' ' + source, countDelta < 0 ? null : link.encodeAttributes());
    addDeltas(Schema.TARGET + link.url, countDelta);
  }

  @Override
  public void updateCluster(String contentHash, String url, int sizeDelta) {
    writes.put(Schema.formatRow(Schema.MEMBERS, contentHash) + ' ' + (10000 + url.length()) + ' ' + url, sizeDelta < 0 ? null : new byte[0]);
    addDeltas(Schema.CLUSTER + contentHash, sizeDelta);
  }

  @Override
  public void updateDomain(String domain, long[] deltas) {
    addDeltas(Schema.DOMAIN + domain, deltas);
  }

  private void addDeltas(String key, long... deltas) {
    ViewUpdates.addCounters(counterDeltas.computeIfAbsent(key, absentKey -> new Counters(new long[deltas.length])).values, deltas);
  }
}
