package peers.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.state.api.OperatorIdentifier;
import org.apache.flink.state.api.SavepointReader;
import org.apache.flink.state.api.functions.KeyedStateReaderFunction;
import org.apache.flink.state.rocksdb.EmbeddedRocksDBStateBackend;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.util.Collector;
import peers.ExportWriter;
import peers.Link;
import peers.Page;

/** Exports the state of a retained checkpoint with the State Processor API. */
final class CheckpointExport {
  /** Shared by the subtasks, which run in the JVM of the driver. */
  private static volatile ExportWriter writer;

  private CheckpointExport() {}

  static void exportCheckpoint(StreamExecutionEnvironment environment, String checkpointPath, String outputDirectory) throws Exception {
    SavepointReader reader = SavepointReader.read(environment, checkpointPath, new EmbeddedRocksDBStateBackend());
    reader.readKeyedState(OperatorIdentifier.forUid("pages"), new PageReader(), Message.KEY_TYPE, Types.VOID).sinkTo(new DiscardingSink<>());
    reader.readKeyedState(OperatorIdentifier.forUid("views"), new ViewReader(), Message.KEY_TYPE, Types.VOID).sinkTo(new DiscardingSink<>());
    try (ExportWriter openedWriter = new ExportWriter(outputDirectory)) {
      writer = openedWriter;
      environment.execute("export");
    }
  }

  private static final class PageReader extends KeyedStateReaderFunction<Tuple2<Long, Long>, Void> {
    private transient ValueState<byte[]> pageState;

    @Override
    public void open(OpenContext context) {
      pageState = getRuntimeContext().getState(PageOperator.describePageState());
    }

    @Override
    public void readKey(Tuple2<Long, Long> key, Context context, Collector<Void> collector) throws Exception {
      writer.writePage(Page.decodePage(pageState.value()));
    }
  }

  private static final class ViewReader extends KeyedStateReaderFunction<Tuple2<Long, Long>, Void> {
    /** The State Processor API may pass a key more than once if it has both states. */
    private final Set<Tuple2<Long, Long>> exportedKeys = new HashSet<>();
    private transient ValueState<byte[]> counterState;
    private transient MapState<byte[], byte[]> memberState;

    @Override
    public void open(OpenContext context) {
      counterState = getRuntimeContext().getState(ViewOperator.describeCounterState());
      memberState = getRuntimeContext().getMapState(ViewOperator.describeMemberState());
    }

    @Override
    public void readKey(Tuple2<Long, Long> key, Context context, Collector<Void> collector) throws Exception {
      if (!exportedKeys.add(key.copy())) {
        return;
      }
      Counters counters = Counters.decodeCounters(counterState.value());
      String name = new String(counters.name(), UTF_8);
      switch (counters.kind()) {
        case Message.DOMAIN -> writer.writeDomain(name, counters.values());
        case Message.CLUSTER -> writer.writeCluster(name, counters.values()[0], new String(memberState.iterator().next().getKey(), UTF_8));
        default -> {
          writer.writeInlinkCount(name, counters.values()[0]);
          for (Map.Entry<byte[], byte[]> inlink : memberState.entries()) {
            writer.writeInlink(new String(inlink.getKey(), UTF_8), Link.decodeAttributes(name, inlink.getValue()));
          }
        }
      }
    }
  }
}
