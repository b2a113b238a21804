package peers.fluo;

import java.util.Optional;
import org.apache.fluo.api.observer.ObserverProvider;
import org.apache.fluo.recipes.core.combine.CombineQueue;
import org.apache.fluo.recipes.core.combine.Combiner;
import peers.ViewUpdates;
import peers.fluo.CounterSerializer.Counters;

/** Registers the observer that sums the queued deltas. */
public final class CounterObservers implements ObserverProvider {
  @Override
  public void provide(Registry registry, Context context) {
    // The combined values are the views themselves, so no change needs to be propagated.
    CombineQueue.<String, Counters>getInstance(Schema.QUEUE_ID, context.getAppConfiguration())
        .registerObserver(registry, CounterObservers::sumCounters, (transaction, changes) -> {});
  }

  private static Optional<Counters> sumCounters(Combiner.Input<String, Counters> input) {
    return input.stream().map(counters -> counters.values.clone()).reduce(ViewUpdates::addCounters)
        .filter(sums -> !ViewUpdates.isZero(sums)).map(Counters::new);
  }
}
