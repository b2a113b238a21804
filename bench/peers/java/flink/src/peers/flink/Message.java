package peers.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.commons.codec.digest.MurmurHash3;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.api.java.tuple.Tuple7;

/**
 * The record of both shuffles: a 128-bit hash of kind and name (f0, f1), which is the state key, then
 * kind, count delta, name, member and value. Tuples of primitives and byte arrays have Flink's
 * cheapest serializers.
 */
public final class Message extends Tuple7<Long, Long, Byte, Byte, byte[], byte[], byte[]> {
  static final byte PAGE = 0, TARGET = 1, CLUSTER = 2, DOMAIN = 3;
  static final byte[] EMPTY = {};
  static final TypeInformation<byte[]> BYTES_TYPE = PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO;
  static final TypeInformation<Tuple2<Long, Long>> KEY_TYPE = Types.TUPLE(Types.LONG, Types.LONG);
  static final TypeInformation<Message> TYPE = TypeInformation.of(Message.class);

  static Message createMessage(byte kind, String name, int countDelta, byte[] member, byte[] value) {
    byte[] nameBytes = name.getBytes(UTF_8);
    long[] hash = MurmurHash3.hash128x64(nameBytes, 0, nameBytes.length, kind);
    Message message = new Message();
    message.setFields(hash[0], hash[1], kind, (byte) countDelta, nameBytes, member, value);
    return message;
  }

  Tuple2<Long, Long> getKey() { return Tuple2.of(f0, f1); }

  byte getKind() { return f2; }

  int getCountDelta() { return f3; }

  byte[] getName() { return f4; }

  /** Returns the source of a link, or the URL that joins or leaves a cluster. */
  byte[] getMember() { return f5; }

  byte[] getValue() { return f6; }
}
