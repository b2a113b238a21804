package peers.flink;

import java.io.RandomAccessFile;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.streaming.api.checkpoint.ListCheckpointed;
import org.apache.flink.streaming.api.functions.source.legacy.RichParallelSourceFunction;
import peers.Page;
import peers.PageParser;

/**
 * Reads the chunks of one file in turn with the other subtasks, so changes arrive nearly in file order,
 * as from a partitioned log. With FileSource's large splits, new versions would overtake old ones, whose
 * work would be skipped. The source stays open at the end, because a finished job drops its state.
 */
final class ChunkSource extends RichParallelSourceFunction<Message> implements ListCheckpointed<Long>, CheckpointListener {
  // The driver and all subtasks share one JVM.
  static final CompletableFuture<String> INPUT_PATH = new CompletableFuture<>();
  /** Gets one permit from each subtask, once a complete checkpoint covers all its chunks. */
  static final Semaphore COMMITTED_SUBTASKS = new Semaphore(0);

  private final Semaphore cancellation = new Semaphore(0);
  private long emittedChunkCount;
  private volatile boolean isExhausted;
  private long coveringCheckpointId = Long.MAX_VALUE;
  private boolean isCommitted;

  @Override
  public void run(SourceContext<Message> context) throws Exception {
    int subtaskIndex = getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
    int subtaskCount = getRuntimeContext().getTaskInfo().getNumberOfParallelSubtasks();
    try (RandomAccessFile file = new RandomAccessFile(INPUT_PATH.get(), "r")) {
      for (long chunk; (chunk = subtaskIndex + emittedChunkCount * subtaskCount) < PageParser.countChunks(file); ) {
        List<Page> pages = PageParser.readChunk(file, chunk);
        synchronized (context.getCheckpointLock()) {
          for (Page page : pages) {
            context.collect(Message.createMessage(Message.PAGE, page.url, 0, Message.EMPTY, page.encodePage()));
          }
          emittedChunkCount++;
        }
      }
    }
    isExhausted = true;
    cancellation.acquire();
  }

  @Override
  public void cancel() {
    cancellation.release();
  }

  @Override
  public List<Long> snapshotState(long checkpointId, long timestamp) {
    if (isExhausted) {
      coveringCheckpointId = Math.min(coveringCheckpointId, checkpointId);
    }
    return List.of(emittedChunkCount);
  }

  @Override
  public void restoreState(List<Long> state) {
    emittedChunkCount = state.get(0);
  }

  @Override
  public void notifyCheckpointComplete(long checkpointId) {
    if (checkpointId >= coveringCheckpointId && !isCommitted) {
      isCommitted = true;
      COMMITTED_SUBTASKS.release();
    }
  }
}
