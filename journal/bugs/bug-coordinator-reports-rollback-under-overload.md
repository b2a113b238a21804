# A coordinator reports a rollback under overload

**Open.** It was seen once, has no test, and its logs were not kept.

## How it showed

7d429906 ran this on an otherwise idle 32-core VM, with no injected fault:

```sh
cutwater bench --stores 400 --workers 1000 --memory 512MiB --node-cores 2 --preload 20000 \
  --rate 500 --query-rate 100 --duration 20s --gc-retention 5s --seed 4414
```

The 1,404 processes used about 28 cores on average. 3,960 changes were acknowledged, and then no more. One coordinator exited with `the log lacks writes that this node had synced: a store has see`, where the captured line ends. The run was killed after 250 s, so `verify` did not run.

## What is known

Only `checkReportedPosition` has that message. A leader fails there if a store reports a commit that it does not find, and a quorum then confirms its leadership. No disk was rolled back, so either the check was wrong or the group did forget a commit.

One guess is untested. The function looks for the entry before `ConfirmLeadership`, which waits for committed entries to be applied, and does not look again afterwards. `HasAppliedCommand` would then be false on a leader whose apply lags.

One repeat, of 20de41a0 for 200 s on another VM, did not show it. That run did not finish its preload: the coordinators' log writes took up to 2 s, and they reached term 14. The next step is a longer repeat with `--data-dir`, which keeps the logs.
