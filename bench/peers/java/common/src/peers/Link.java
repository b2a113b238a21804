package peers;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** One outgoing link of a page. */
public final class Link {
  /** Bit i of rel is the flag REL_NAMES.get(i). */
  static final List<String> REL_NAMES = Arrays.asList("nofollow", "ugc", "sponsored");
  static final int NOFOLLOW = 1;
  static final Comparator<Link> ORDER = Comparator.<Link, String>comparing(link -> link.url)
      .thenComparing(link -> link.anchor).thenComparingInt(link -> link.rel);

  public final String url;
  final String anchor;
  final int rel;

  Link(String url, String anchor, int rel) {
    this.url = url;
    this.anchor = anchor;
    this.rel = rel;
  }

  /** Returns the value of the reverse link: one byte of flags, then the anchor. */
  public byte[] encodeAttributes() {
    return ((char) rel + anchor).getBytes(StandardCharsets.UTF_8);
  }

  public static Link decodeAttributes(String url, byte[] attributes) {
    return new Link(url, new String(attributes, 1, attributes.length - 1, StandardCharsets.UTF_8), attributes[0]);
  }
}
