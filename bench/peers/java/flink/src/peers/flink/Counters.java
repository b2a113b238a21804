package peers.flink;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The counters of one target, cluster or domain; kind is a constant of Message. */
record Counters(byte kind, byte[] name, long[] values) {
  byte[] encodeCounters() {
    ByteBuffer output = ByteBuffer.allocate(1 + 8 * values.length + name.length).put(kind);
    for (long value : values) {
      output.putLong(value);
    }
    return output.put(name).array();
  }

  static Counters decodeCounters(byte[] encoded) {
    ByteBuffer input = ByteBuffer.wrap(encoded);
    byte kind = input.get();
    long[] values = new long[kind == Message.DOMAIN ? 4 : 1];
    Arrays.setAll(values, index -> input.getLong());
    return new Counters(kind, Arrays.copyOfRange(encoded, input.position(), encoded.length), values);
  }
}
