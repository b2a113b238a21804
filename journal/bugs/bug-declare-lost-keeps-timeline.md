# An accepted loss could keep the timeline

**How it showed.** `TestDeclareLostStartsNewTimelineUnderAnyLeader` failed on two cores, in 69 of 300 runs. After a coordinator had restarted with `--declare-lost` and `--accept-data-loss`, its peer led in the old timeline, so tokens of dropped commits would have been accepted. It was not repeated with real processes, where that restart must come within one poll of the peers, 0.5 to 2.5 s.

**Cause.** A new leader keeps the timeline if enough peers prove it, and takes those proofs from its last polls. Since a follower campaigns as soon as its leader's process has exited, the election can precede the next poll. The leader then counted the proofs of two runs that had ended.

**Wrong guess.** The test kills two nodes in turn, so an election might have fitted between the kills. With the opposite order, 36 of 200 runs still failed.

**Fix.** A peer's notice that it may drop commits discards all earlier proofs. The test then passed 300 of 300 runs.
