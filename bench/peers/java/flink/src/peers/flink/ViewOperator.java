package peers.flink;

import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import peers.ViewUpdates;

/** Holds the four views in one RocksDB instance per subtask. Members are written without a read. */
final class ViewOperator extends AbstractStreamOperator<Void> implements OneInputStreamOperator<Message, Void> {
  /** A mini-batch: each counter is read and written once per checkpoint. */
  private final Map<Tuple2<Long, Long>, Counters> pendingDeltas = new HashMap<>();
  private transient ValueState<byte[]> counterState;
  private transient MapState<byte[], byte[]> memberState;

  static ValueStateDescriptor<byte[]> describeCounterState() {
    return new ValueStateDescriptor<>("counters", Message.BYTES_TYPE);
  }

  /**
   * The inlinks of a target, or the pages of a cluster. A byte array is serialized after its length,
   * so the first key of a cluster is its canonical URL.
   */
  static MapStateDescriptor<byte[], byte[]> describeMemberState() {
    return new MapStateDescriptor<>("members", Message.BYTES_TYPE, Message.BYTES_TYPE);
  }

  @Override
  public void open() {
    counterState = getRuntimeContext().getState(describeCounterState());
    memberState = getRuntimeContext().getMapState(describeMemberState());
  }

  @Override
  public void processElement(StreamRecord<Message> record) throws Exception {
    Message message = record.getValue();
    long[] deltas = {message.getCountDelta()};
    if (message.getKind() == Message.DOMAIN) {
      deltas = Counters.decodeCounters(message.getValue()).values();
    } else if (message.getCountDelta() < 0) {
      memberState.remove(message.getMember());
    } else {
      memberState.put(message.getMember(), message.getValue());
    }
    Counters pending = pendingDeltas.putIfAbsent(message.getKey(), new Counters(message.getKind(), message.getName(), deltas));
    if (pending != null) {
      ViewUpdates.addCounters(pending.values(), deltas);
    }
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) throws Exception {
    for (Map.Entry<Tuple2<Long, Long>, Counters> entry : pendingDeltas.entrySet()) {
      Counters counters = entry.getValue();
      if (ViewUpdates.isZero(counters.values())) {
        continue;
      }
      setCurrentKey(entry.getKey());
      byte[] stored = counterState.value();
      if (stored != null) {
        ViewUpdates.addCounters(counters.values(), Counters.decodeCounters(stored).values());
      }
      counterState.update(ViewUpdates.isZero(counters.values()) ? null : counters.encodeCounters());
    }
    pendingDeltas.clear();
  }
}
