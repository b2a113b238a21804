/* The leader of the shard of STABLE_ROW publishes STABLE_ROUND_COUNT stable timestamps. */

inline lower_to_lock_bounds(timestamp) {
#ifndef STABLE_IGNORES_LOCKS
	EACH_TRANSACTION(i) {
		if
		:: HAS(locked_rows[i], STABLE_ROW) && stable_row_bound[i] < timestamp -> timestamp = stable_row_bound[i]
		:: else
		fi
	}
#endif
	skip
}

inline publish(timestamp) {
	REQUIRE(STABLE_MONOTONIC, timestamp >= stable_timestamp);
	stable_timestamp = timestamp;
	timestamp = 0
}

active proctype publish_stable_timestamps() {
	byte round_count, candidate;
	do
#ifdef LOCK_SCAN_BEFORE_TIMESTAMP
	:: d_step { round_count < STABLE_ROUND_COUNT -> round_count++; candidate = 255; lower_to_lock_bounds(candidate) }
		d_step { oracle++; candidate = (oracle < candidate -> oracle : candidate); publish(candidate) }
#else
	:: d_step { round_count < STABLE_ROUND_COUNT -> round_count++; allocate_timestamp(candidate) }
		d_step { skip; lower_to_lock_bounds(candidate); publish(candidate) }
#endif
	od
}
