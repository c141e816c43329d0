package tidelock;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;

/**
 * One record of a {@link Space}. The key or the value is null if it is not UTF-8; then its Base64
 * field has it. In a watch, a deletion is an entry that does not exist.
 */
public record Entry(String key, String keyBase64, boolean exists, String value, String valueBase64,
    long revision, long created, long version) {
  /** The value, whether or not it is text. */
  public byte[] bytes() {
    return value != null ? value.getBytes(UTF_8) : Base64.getDecoder().decode(valueBase64);
  }

  String keyAsBase64() {
    return key != null ? Commit.base64(key.getBytes(UTF_8)) : keyBase64;
  }
}
