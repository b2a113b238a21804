package peers.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import peers.DomainResolver;
import peers.Link;
import peers.Page;
import peers.ViewUpdates;

/** Keeps the winning version of each page, and emits the updates of the views. */
final class PageOperator extends AbstractStreamOperator<Message> implements OneInputStreamOperator<Message, Message>, ViewUpdates {
  private final String suffixListPath;
  /** Local aggregation between two checkpoint barriers. */
  private final Map<String, long[]> domainDeltas = new HashMap<>();
  private transient DomainResolver resolver;
  private transient ValueState<byte[]> pageState;

  PageOperator(String suffixListPath) {
    this.suffixListPath = suffixListPath;
  }

  static ValueStateDescriptor<byte[]> describePageState() {
    return new ValueStateDescriptor<>("page", Message.BYTES_TYPE);
  }

  @Override
  public void open() throws Exception {
    resolver = new DomainResolver(suffixListPath);
    pageState = getRuntimeContext().getState(describePageState());
  }

  @Override
  public void processElement(StreamRecord<Message> record) throws Exception {
    Page page = Page.decodePage(record.getValue().getValue());
    Page stored = Page.decodePage(pageState.value());
    if (page.winsOver(stored)) {
      pageState.update(record.getValue().getValue());
      replacePage(stored, page, resolver);
    }
  }

  @Override
  public void updateLink(String source, Link link, int countDelta) {
    emitMessage(Message.TARGET, link.url, countDelta, source, countDelta < 0 ? Message.EMPTY : link.encodeAttributes());
  }

  @Override
  public void updateCluster(String contentHash, String url, int sizeDelta) {
    emitMessage(Message.CLUSTER, contentHash, sizeDelta, url, Message.EMPTY);
  }

  @Override
  public void updateDomain(String domain, long[] deltas) {
    domainDeltas.merge(domain, deltas, ViewUpdates::addCounters);
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    domainDeltas.forEach((domain, deltas) ->
        emitMessage(Message.DOMAIN, domain, 0, "", new Counters(Message.DOMAIN, Message.EMPTY, deltas).encodeCounters()));
    domainDeltas.clear();
  }

  private void emitMessage(byte kind, String name, int countDelta, String member, byte[] value) {
    output.collect(new StreamRecord<>(Message.createMessage(kind, name, countDelta, member.getBytes(UTF_8), value)));
  }
}
