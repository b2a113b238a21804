package peers.fluo;

import java.io.File;
import java.io.RandomAccessFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.accumulo.core.client.admin.TableOperations;
import org.apache.accumulo.minicluster.MemoryUnit;
import org.apache.accumulo.minicluster.MiniAccumuloCluster;
import org.apache.accumulo.minicluster.MiniAccumuloConfig;
import org.apache.accumulo.minicluster.ServerType;
import org.apache.fluo.api.client.FluoAdmin;
import org.apache.fluo.api.client.FluoClient;
import org.apache.fluo.api.client.FluoFactory;
import org.apache.fluo.api.client.Snapshot;
import org.apache.fluo.api.config.FluoConfiguration;
import org.apache.fluo.api.mini.MiniFluo;
import org.apache.fluo.recipes.core.combine.CombineQueue;
import org.apache.fluo.recipes.core.serialization.SimpleSerializer;
import org.apache.hadoop.io.Text;
import peers.DomainResolver;
import peers.ExportWriter;
import peers.Page;
import peers.PageParser;
import peers.Peer;
import peers.fluo.CounterSerializer.Counters;

/** Runs MiniFluo in this JVM, on Accumulo in child processes. Arguments: data directory, suffix list. */
public final class FluoPeer implements Peer {
  private static final String TABLE = "links", USER = "root", PASSWORD = "benchmark";
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int BUCKET_COUNT = Integer.getInteger("buckets", 4 * CORE_COUNT);
  private static final int PAGES_PER_TRANSACTION = Integer.getInteger("pagesPerTransaction", 200);
  private static final int MAX_QUEUED_TRANSACTIONS = 4;
  private static final int COMPACTION_INTERVAL_SECONDS = 5;

  private final File dataDirectory;
  private final DomainResolver resolver;
  private final ExecutorService loaderThreads = Executors.newCachedThreadPool();
  private TableOperations tables;
  private MiniFluo fluo;
  private FluoClient client;

  private FluoPeer(File dataDirectory, DomainResolver resolver) {
    this.dataDirectory = dataDirectory;
    this.resolver = resolver;
  }

  public static void main(String[] arguments) throws Exception {
    new FluoPeer(new File(arguments[0], "accumulo"), new DomainResolver(arguments[1])).serveCommands();
  }

  /** The Accumulo that MiniFluo starts by itself is sized for unit tests. A shutdown hook stops this one. */
  private MiniAccumuloCluster startAccumulo() throws Exception {
    Map<String, String> settings = new HashMap<>();
    settings.put("tserver.memory.maps.max", "3G");
    settings.put("tserver.cache.data.size", "2G");
    settings.put("tserver.cache.index.size", "256M");
    settings.put("tserver.walog.max.size", "2G");
    settings.put("tserver.server.threads.minimum", "128");
    settings.put("tserver.readahead.concurrent.max", "64");
    settings.put("table.durability", "flush");
    MiniAccumuloCluster accumulo = new MiniAccumuloCluster(new MiniAccumuloConfig(dataDirectory, PASSWORD)
        .setNumTservers(1).setSiteConfig(settings).setDefaultMemory(512, MemoryUnit.MEGABYTE)
        .setMemory(ServerType.TABLET_SERVER, 12, MemoryUnit.GIGABYTE));
    accumulo.start();
    return accumulo;
  }

  @Override
  public void startServers() throws Exception {
    MiniAccumuloCluster accumulo = startAccumulo();
    FluoConfiguration configuration = new FluoConfiguration().setApplicationName(TABLE).setMiniStartAccumulo(false)
        .setAccumuloInstance(accumulo.getInstanceName()).setAccumuloZookeepers(accumulo.getZooKeepers())
        .setAccumuloUser(USER).setAccumuloPassword(PASSWORD).setAccumuloTable(TABLE)
        .setInstanceZookeepers(accumulo.getZooKeepers() + "/fluo")
        .setWorkerThreads(4 * CORE_COUNT);
    configuration.setObserverProvider(CounterObservers.class);
    configuration.setProperty("fluo.impl.worker.finder.minSleep", 1000);
    configuration.setProperty("fluo.impl.worker.finder.maxSleep", 1000);
    // Garbage collection stops at the oldest timestamp that a client has published.
    configuration.setProperty("fluo.impl.timestamp.update.period", 1000);
    SimpleSerializer.setSerializer(configuration, CounterSerializer.class);
    CombineQueue.configure(Schema.QUEUE_ID).keyType(String.class).valueType(Counters.class)
        .buckets(BUCKET_COUNT).bucketsPerTablet(4).save(configuration);
    try (FluoAdmin admin = FluoFactory.newAdmin(configuration)) {
      admin.initialize(new FluoAdmin.InitializationOptions());
    }
    tables = accumulo.getConnector(USER, PASSWORD).tableOperations();
    tables.addSplits(TABLE, Schema.listSplits(configuration));
    fluo = FluoFactory.newMiniFluo(configuration);
    client = FluoFactory.newClient(configuration);
  }

  @Override
  public void loadChanges(String inputPath) throws Exception {
    CombineQueue<String, Counters> queue = CombineQueue.getInstance(Schema.QUEUE_ID, client.getAppConfiguration());
    CountDownLatch loadFinished = new CountDownLatch(1);
    Future<Void> compactions = loaderThreads.submit(() -> compactQueue(loadFinished));
    // Each domain has one partition, whose transactions run in sequence and so never collide on a page.
    Partition[] partitions = new Partition[CORE_COUNT];
    Arrays.setAll(partitions, index -> new Partition(queue));
    try (RandomAccessFile file = new RandomAccessFile(inputPath, "r")) {
      for (long chunkIndex = 0; chunkIndex < PageParser.countChunks(file); chunkIndex++) {
        for (Page page : PageParser.readChunk(file, chunkIndex)) {
          partitions[Math.floorMod(resolver.getDomain(page.url).hashCode(), partitions.length)].addPage(page);
        }
      }
    }
    for (Partition partition : partitions) {
      partition.submitBatch();
    }
    for (Partition partition : partitions) {
      partition.transactions.getLast().get();
    }
    fluo.waitForObservers();
    loadFinished.countDown();
    compactions.get();
  }

  /** Removes processed deltas, which the observers would otherwise scan again on every run. */
  private Void compactQueue(CountDownLatch loadFinished) throws Exception {
    while (!loadFinished.await(COMPACTION_INTERVAL_SECONDS, TimeUnit.SECONDS)) {
      tables.compact(TABLE, new Text(Schema.DELTAS), new Text(Schema.DELTAS + '~'), true, true);
    }
    return null;
  }

  private final class Partition {
    private final CombineQueue<String, Counters> queue;
    private final Deque<CompletableFuture<Void>> transactions = new ArrayDeque<>();
    private List<Page> batch = new ArrayList<>();

    Partition(CombineQueue<String, Counters> queue) {
      this.queue = queue;
      transactions.add(CompletableFuture.completedFuture(null));
    }

    void addPage(Page page) {
      batch.add(page);
      if (batch.size() == PAGES_PER_TRANSACTION) {
        submitBatch();
      }
    }

    void submitBatch() {
      PageTransaction transaction = new PageTransaction(batch, resolver, queue);
      batch = new ArrayList<>();
      transactions.add(transactions.getLast().thenRunAsync(() -> transaction.commitPages(client), loaderThreads));
      if (transactions.size() > MAX_QUEUED_TRANSACTIONS) {
        transactions.remove().join();
      }
    }
  }

  /** The flush also runs Fluo's garbage collection iterator. */
  @Override
  public void flushBuffers() throws Exception {
    tables.flush(TABLE, null, null, true);
  }

  @Override
  public void exportViews(String outputDirectory) throws Exception {
    try (Snapshot snapshot = client.newSnapshot(); ExportWriter writer = new ExportWriter(outputDirectory)) {
      SnapshotExport.exportSnapshot(snapshot, writer);
    }
  }
}
