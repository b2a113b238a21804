package peers.flink;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.ConfigurationUtils;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import peers.Peer;

/** Runs the job on a cluster inside this JVM. Arguments: data directory, suffix list. */
public final class FlinkPeer implements Peer {
  /** Each slot runs three busy threads and the background threads of two RocksDB instances. */
  private static final int PARALLELISM = Integer.getInteger("parallelism", Math.max(1, Runtime.getRuntime().availableProcessors() / 2));

  private final Path checkpointDirectory;
  private final String suffixListPath;
  private JobClient job;

  private FlinkPeer(String dataDirectory, String suffixListPath) {
    this.checkpointDirectory = Path.of(dataDirectory, "checkpoints");
    this.suffixListPath = suffixListPath;
  }

  public static void main(String[] arguments) {
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "warn");
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.flink.runtime.checkpoint.CheckpointCoordinator", "info");
    new FlinkPeer(arguments[0], arguments[1]).serveCommands();
  }

  /** System properties override flink.properties. */
  private StreamExecutionEnvironment createEnvironment() throws IOException {
    Properties properties = new Properties();
    try (InputStream input = FlinkPeer.class.getResourceAsStream("/flink.properties")) {
      properties.load(input);
    }
    properties.putAll(System.getProperties());
    Configuration configuration = ConfigurationUtils.createConfiguration(properties);
    configuration.setString("execution.checkpointing.dir", checkpointDirectory.toUri().toString());
    return StreamExecutionEnvironment.createLocalEnvironment(PARALLELISM, configuration);
  }

  @Override
  public void startServers() throws Exception {
    StreamExecutionEnvironment environment = createEnvironment();
    environment.addSource(new ChunkSource(), Message.TYPE).uid("source")
        .keyBy(Message::getKey, Message.KEY_TYPE).transform("pages", Message.TYPE, new PageOperator(suffixListPath)).uid("pages")
        .keyBy(Message::getKey, Message.KEY_TYPE).transform("views", Types.VOID, new ViewOperator()).uid("views");
    job = environment.executeAsync("link index");
  }

  @Override
  public void loadChanges(String inputPath) throws Exception {
    ChunkSource.INPUT_PATH.complete(inputPath);
    while (!ChunkSource.COMMITTED_SUBTASKS.tryAcquire(PARALLELISM, 1, TimeUnit.SECONDS)) {
      if (job.getJobExecutionResult().isDone()) {
        throw new IllegalStateException("the job ended early: " + job.getJobExecutionResult().get());
      }
    }
  }

  /** Every checkpoint flushes the memtables, so only the shutdown remains. */
  @Override
  public void flushBuffers() throws Exception {
    job.cancel().get();
    job.getJobExecutionResult().exceptionally(cancellation -> null).get();
  }

  @Override
  public void exportViews(String outputDirectory) throws Exception {
    try (Stream<Path> files = Files.find(checkpointDirectory, 3, (path, attributes) -> path.endsWith("_metadata"))) {
      Path checkpoint = files.max(Comparator.comparingLong(path -> path.toFile().lastModified())).orElseThrow();
      StreamExecutionEnvironment environment = createEnvironment();
      environment.getCheckpointConfig().disableCheckpointing();
      environment.setParallelism(2 * PARALLELISM);
      CheckpointExport.exportCheckpoint(environment, checkpoint.getParent().toUri().toString(), outputDirectory);
    }
  }
}
