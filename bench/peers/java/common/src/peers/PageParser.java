package peers;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Reads JSON Lines whose URLs are already normalized, in chunks that threads can share out. */
public final class PageParser {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int EXTENSION_BYTES = 16 << 10;
  private static final JsonFactory JSON = new JsonFactory();

  private PageParser() {}

  public static long countChunks(RandomAccessFile file) throws IOException {
    return (file.length() + CHUNK_BYTES - 1) / CHUNK_BYTES;
  }

  /** Parses the lines that follow a newline in the chunk; chunk 0 also has the first line. */
  public static List<Page> readChunk(RandomAccessFile file, long chunkIndex) throws IOException {
    byte[] text = new byte[CHUNK_BYTES + EXTENSION_BYTES];
    file.seek(chunkIndex * CHUNK_BYTES);
    int length = file.read(text);
    int end = Math.min(CHUNK_BYTES, length);
    while (end < length && text[end] != '\n') {
      if (++end == text.length) {
        text = Arrays.copyOf(text, end + EXTENSION_BYTES);
        length += Math.max(0, file.read(text, end, EXTENSION_BYTES));
      }
    }
    int start = 0;
    while (chunkIndex > 0 && start < end && text[start] != '\n') {
      start++;
    }
    List<Page> pages = new ArrayList<>();
    try (JsonParser parser = JSON.createParser(text, start, end - start)) {
      while (parser.nextToken() != null) {
        pages.add(parsePage(parser));
      }
    }
    return pages;
  }

  private static Page parsePage(JsonParser parser) throws IOException {
    Page page = new Page();
    List<Link> links = new ArrayList<>();
    for (String field; (field = parser.nextFieldName()) != null; parser.skipChildren()) {
      parser.nextToken();
      switch (field) {
        case "url": page.url = parser.getText(); break;
        case "content_hash": page.contentHash = parser.getText(); break;
        case "fetched_at": page.fetchedAtNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.parse(parser.getText())); break;
        case "deleted": page.kind = Page.Kind.DELETED; break;
        case "redirect_to":
          page.kind = Page.Kind.REDIRECT;
          page.redirectTo = parser.getText();
          break;
        case "links":
          page.kind = Page.Kind.LIVE;
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            links.add(parseLink(parser));
          }
          break;
        default: break;
      }
    }
    if (page.url == null || page.kind == Page.Kind.ABSENT) {
      throw new IOException("expected url and one of links, redirect_to and deleted in the change of " + page.url);
    }
    if (page.kind != Page.Kind.LIVE) {
      page.contentHash = "";
    }
    mergeLinks(links, page);
    return page;
  }

  private static Link parseLink(JsonParser parser) throws IOException {
    if (parser.currentToken() == JsonToken.VALUE_STRING) {
      return new Link(parser.getText(), "", 0);
    }
    String url = null;
    String anchor = "";
    int rel = 0;
    for (String field; (field = parser.nextFieldName()) != null; parser.skipChildren()) {
      parser.nextToken();
      if (field.equals("url")) {
        url = parser.getText();
      } else if (field.equals("anchor")) {
        anchor = parser.getText();
      } else if (field.equals("rel")) {
        for (String name; (name = parser.nextTextValue()) != null; ) {
          rel |= Link.REL_NAMES.contains(name) ? 1 << Link.REL_NAMES.indexOf(name) : 0;
        }
      }
    }
    return new Link(url, anchor, rel);
  }

  /** The first anchor wins, nofollow needs every copy, and the other flags need any copy. */
  private static void mergeLinks(List<Link> links, Page page) {
    links.sort(Comparator.comparing(link -> link.url));
    Link previous = null;
    for (Link link : links) {
      if (previous != null && previous.url.equals(link.url)) {
        previous = new Link(link.url, previous.anchor, (previous.rel | link.rel) & ~Link.NOFOLLOW | previous.rel & link.rel);
        page.links.set(page.links.size() - 1, previous);
      } else if (!link.url.equals(page.url)) {
        previous = link;
        page.links.add(link);
      }
    }
  }
}
