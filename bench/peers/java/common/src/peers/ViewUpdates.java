package peers;

import java.util.Arrays;
import java.util.List;

/** Receives the updates of the views that follow from replacing one version of a page. */
public interface ViewUpdates {
  /** countDelta is 1 for a new link, -1 for a removed one, and 0 for a new anchor or flag. */
  void updateLink(String source, Link link, int countDelta);

  /** sizeDelta is 1 if url joins the cluster, and -1 if it leaves. */
  void updateCluster(String contentHash, String url, int sizeDelta);

  /** deltas holds pages, outlinks, inlinks and external inlinks; the receiver may keep it. */
  void updateDomain(String domain, long[] deltas);

  default void replacePage(Page stored, Page page, DomainResolver resolver) {
    if (!stored.contentHash.equals(page.contentHash)) {
      if (!stored.contentHash.isEmpty()) {
        updateCluster(stored.contentHash, page.url, -1);
      }
      if (!page.contentHash.isEmpty()) {
        updateCluster(page.contentHash, page.url, 1);
      }
    }
    String sourceDomain = resolver.getDomain(page.url);
    List<Link> before = stored.links;
    List<Link> after = page.links;
    long pageDelta = (page.kind == Page.Kind.LIVE ? 1 : 0) - (stored.kind == Page.Kind.LIVE ? 1 : 0);
    long[] sourceDeltas = {pageDelta, after.size() - before.size(), 0, 0};
    for (int beforeIndex = 0, afterIndex = 0; beforeIndex < before.size() || afterIndex < after.size(); ) {
      int countDelta = beforeIndex == before.size() ? 1 : afterIndex == after.size() ? -1
          : Integer.signum(before.get(beforeIndex).url.compareTo(after.get(afterIndex).url));
      Link oldLink = countDelta <= 0 ? before.get(beforeIndex++) : null;
      Link link = countDelta >= 0 ? after.get(afterIndex++) : oldLink;
      if (countDelta != 0) {
        updateLink(page.url, link, countDelta);
        String targetDomain = resolver.getDomain(link.url);
        if (targetDomain.equals(sourceDomain)) {
          sourceDeltas[2] += countDelta;
        } else {
          updateDomain(targetDomain, new long[] {0, 0, countDelta, countDelta});
        }
      } else if (link.rel != oldLink.rel || !link.anchor.equals(oldLink.anchor)) {
        updateLink(page.url, link, 0);
      }
    }
    if (!isZero(sourceDeltas)) {
      updateDomain(sourceDomain, sourceDeltas);
    }
  }

  /** Adds deltas to sums, and returns sums. */
  static long[] addCounters(long[] sums, long[] deltas) {
    Arrays.setAll(sums, index -> sums[index] + deltas[index]);
    return sums;
  }

  static boolean isZero(long[] counters) {
    long bits = 0;
    for (long counter : counters) {
      bits |= counter;
    }
    return bits == 0;
  }
}
