package peers.fluo;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.apache.fluo.api.config.SimpleConfiguration;
import org.apache.fluo.recipes.core.serialization.SimpleSerializer;

/** Serializes the keys (String) and the values (Counters) of the CombineQueue. */
public final class CounterSerializer implements SimpleSerializer {
  /** A class, because CombineQueue loads its value type by name, which fails for an array. */
  public static final class Counters {
    final long[] values;

    Counters(long... values) {
      this.values = values;
    }
  }

  @Override
  public void init(SimpleConfiguration configuration) {}

  @Override
  public <T> byte[] serialize(T object) {
    if (object instanceof String) {
      return ((String) object).getBytes(UTF_8);
    }
    long[] values = ((Counters) object).values;
    ByteBuffer output = ByteBuffer.allocate(8 * values.length);
    output.asLongBuffer().put(values);
    return output.array();
  }

  @Override
  public <T> T deserialize(byte[] encoded, Class<T> type) {
    if (type == String.class) {
      return type.cast(new String(encoded, UTF_8));
    }
    long[] values = new long[encoded.length / 8];
    ByteBuffer.wrap(encoded).asLongBuffer().get(values);
    return type.cast(new Counters(values));
  }
}
