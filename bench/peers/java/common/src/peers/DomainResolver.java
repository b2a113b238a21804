package peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.HashSet;
import java.util.Set;

/** Finds registrable domains by a Public Suffix List with one rule a line. Thread-safe. */
public final class DomainResolver {
  private final Set<String> suffixes = new HashSet<>();
  private final Set<String> wildcardParents = new HashSet<>();
  private final Set<String> exceptions = new HashSet<>();

  public DomainResolver(String suffixListPath) throws IOException {
    for (String rule : Files.readAllLines(Paths.get(suffixListPath))) {
      if (rule.startsWith("*.")) {
        wildcardParents.add(rule.substring(2));
      } else if (rule.startsWith("!")) {
        exceptions.add(rule.substring(1));
      } else if (!rule.startsWith("//")) {
        suffixes.add(rule);
      }
    }
  }

  /** url is normalized. An IP address, a public suffix and a one-label host are their own domains. */
  public String getDomain(String url) {
    int start = url.indexOf('/') + 2;
    String authority = url.substring(start, url.indexOf('/', start));
    if (authority.startsWith("[")) {
      return authority.substring(0, authority.indexOf(']') + 1);
    }
    String host = authority.indexOf(':') < 0 ? authority : authority.substring(0, authority.indexOf(':'));
    if (Character.isDigit(host.charAt(host.lastIndexOf('.') + 1))) {
      return host;
    }
    // The longest rule wins, so try the names from the host upward.
    for (String child = host, name = host; ; ) {
      int dotIndex = name.indexOf('.');
      if (exceptions.contains(name)) {
        return name;
      }
      String parent = name.substring(dotIndex + 1);
      if (dotIndex < 0 || suffixes.contains(name) || wildcardParents.contains(parent)) {
        return child;
      }
      child = name;
      name = parent;
    }
  }
}
