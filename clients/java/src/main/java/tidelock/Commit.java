package tidelock;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/**
 * Changes of one {@link Space} that take effect together, and only if every guard holds. Each
 * method adds to this commit, and returns it.
 */
public final class Commit {
  private final List<Map<String, ?>> guards = new ArrayList<>();
  private final List<Map<String, ?>> puts = new ArrayList<>();
  private final List<Map<String, ?>> deletes = new ArrayList<>();

  /** The record has not changed since it had this revision. Zero means that it is absent. */
  public Commit ifRevision(String key, long revision) {
    guards.add(Map.of("key", checked(key), "revision", Long.toString(revision)));
    return this;
  }

  /** Nothing under the prefix has changed since a list at this revision found so many records. */
  public Commit ifUnchanged(String prefix, int count, long revision) {
    guards.add(
        Map.of("prefix", checked(prefix), "count", count, "revision", Long.toString(revision)));
    return this;
  }

  public Commit put(String key, String value) {
    puts.add(Map.of("key", checked(key), "value", checked(value)));
    return this;
  }

  public Commit put(String key, byte[] value) {
    puts.add(Map.of("key", checked(key), "value_base64", base64(value)));
    return this;
  }

  public Commit delete(String key) {
    deletes.add(Map.of("key", checked(key)));
    return this;
  }

  public Commit deletePrefix(String prefix) {
    deletes.add(Map.of("prefix", checked(prefix)));
    return this;
  }

  Map<String, ?> body(String space) {
    return Map.of("space", space, "guards", List.copyOf(guards), "puts", List.copyOf(puts),
        "deletes", List.copyOf(deletes));
  }

  static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** Java would encode half a character as "?", which is another key or value. */
  static String checked(String text) {
    if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw new IllegalArgumentException("the text has an unpaired surrogate");
    }
    return text;
  }
}
