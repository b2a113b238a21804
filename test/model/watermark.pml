/* One computation of the watermark (W, V), at any time. */

byte processed_timestamp; /* W */
byte visible_timestamp;   /* V */
bool has_watermark;

inline lower_to_notifications() {
#ifndef WATERMARK_IGNORES_NOTIFICATIONS
	for (i : 0 .. SOURCE_COUNT - 1) {
		if
		:: HAS(notifications, i) && commit_timestamp[i] <= processed_timestamp -> processed_timestamp = commit_timestamp[i] - 1
		:: else
		fi
	}
#endif
	skip
}

/* The shard reads its stable timestamp first; the two reads need not be atomic. */
active proctype compute_watermark() {
#if defined(NOTIFICATIONS_BEFORE_STABLE)
	d_step { processed_timestamp = 255; lower_to_notifications() }
	processed_timestamp = (stable_timestamp < processed_timestamp -> stable_timestamp : processed_timestamp);
#elif defined(WATERMARK_IGNORES_STABLE)
	d_step { processed_timestamp = oracle; lower_to_notifications() }
#else
	d_step {
		stable_timestamp > 0 ->
#ifdef EARLY_VISIBLE_TIMESTAMP
		allocate_timestamp(visible_timestamp);
#endif
		processed_timestamp = stable_timestamp
	}
	d_step { skip; lower_to_notifications() }
#endif
	d_step {
#ifndef EARLY_VISIBLE_TIMESTAMP
		allocate_timestamp(visible_timestamp);
#endif
		has_watermark = true
	}
}

/* Holds in every later state too, so a late source commit at or below W fails it. */
inline check_watermark() {
	sum_effects(visible_timestamp);
	for (i : 0 .. SOURCE_COUNT - 1) {
		REQUIRE(WATERMARK, !has_watermark || outcome[i] != COMMITTED || commit_timestamp[i] > processed_timestamp || HAS(applied, i))
	}
}
