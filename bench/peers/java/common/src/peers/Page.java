package peers;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One version of a page, and its stored encoding. */
public final class Page {
  /** In ascending precedence among versions with one fetch time. */
  enum Kind { ABSENT, DELETED, REDIRECT, LIVE }

  private static final Comparator<Page> ORDER = Comparator.<Page>comparingLong(page -> page.fetchedAtNanos)
      .thenComparing(page -> page.kind).thenComparing(page -> page.redirectTo).thenComparing(page -> page.contentHash);

  public String url;
  long fetchedAtNanos = Long.MIN_VALUE;
  Kind kind = Kind.ABSENT;
  String redirectTo = "";
  String contentHash = "";
  /** Sorted by URL, with no duplicate and no self-link. */
  List<Link> links = new ArrayList<>();

  public boolean winsOver(Page other) {
    int order = ORDER.compare(this, other);
    for (int index = 0; order == 0 && index < Math.min(links.size(), other.links.size()); index++) {
      order = Link.ORDER.compare(links.get(index), other.links.get(index));
    }
    return order > 0 || order == 0 && links.size() > other.links.size();
  }

  public byte[] encodePage() {
    ByteArrayOutputStream output = new ByteArrayOutputStream(128 + 112 * links.size());
    output.write(ByteBuffer.allocate(9).putLong(fetchedAtNanos).put((byte) kind.ordinal()).array(), 0, 9);
    writeString(output, url);
    writeString(output, redirectTo);
    writeString(output, contentHash);
    for (Link link : links) {
      writeString(output, link.url);
      writeString(output, link.anchor);
      output.write(link.rel);
    }
    return output.toByteArray();
  }

  /** Returns an absent page, which every version wins over, if encoded is null. */
  public static Page decodePage(byte[] encoded) {
    Page page = new Page();
    if (encoded != null) {
      ByteBuffer input = ByteBuffer.wrap(encoded);
      page.fetchedAtNanos = input.getLong();
      page.kind = Kind.values()[input.get()];
      page.url = readString(input);
      page.redirectTo = readString(input);
      page.contentHash = readString(input);
      while (input.hasRemaining()) {
        page.links.add(new Link(readString(input), readString(input), input.get()));
      }
    }
    return page;
  }

  private static void writeString(ByteArrayOutputStream output, String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    output.write(bytes.length >> 8);
    output.write(bytes.length);
    output.write(bytes, 0, bytes.length);
  }

  private static String readString(ByteBuffer input) {
    int length = input.getChar();
    input.position(input.position() + length);
    return new String(input.array(), input.position() - length, length, StandardCharsets.UTF_8);
  }
}
