/*
 * Two source transactions change one observed cell: as a primary, and as a
 * secondary that is rolled forward. Up to three observer runs, which may be
 * concurrent, write the ack and add their effects to a counter. With
 * -DWITH_WATERMARK, the shard publishes a stable timestamp and a client computes
 * a watermark.
 */

#define SOURCE_COUNT 2
#ifndef RUN_COUNT
#define RUN_COUNT 2
#endif
#define TRANSACTION_COUNT (SOURCE_COUNT + RUN_COUNT)
#define READER_COUNT RUN_COUNT
#define OBSERVED_ROW 0
#define OTHER_ROW 1
#define ACK_ROW 2
#ifdef ACK_WITHOUT_CONFLICT_CHECK
#define COUNTER_ROW ACK_ROW
#else
#define COUNTER_ROW 3
#endif
#ifdef WITH_WATERMARK
#define STABLE_ROW OBSERVED_ROW
#define STABLE_ROUND_COUNT 1
/* Effects count from the run's commit timestamp, which the other models justify. */
#define RUN_WRITE_SET BIT(ACK_ROW)
#else
#define RUN_WRITE_SET (BIT(ACK_ROW) | BIT(COUNTER_ROW))
#define STABLE_ROW NO_ROW
#endif
#define PRIMARY(t) primary_row[t]
#define WRITE_SET(t) ((t) < SOURCE_COUNT -> BIT(t) | BIT(OBSERVED_ROW) : RUN_WRITE_SET)
#define RUN_TRANSACTION(r) (SOURCE_COUNT + (r))

byte primary_row[5] = { OBSERVED_ROW, OTHER_ROW, ACK_ROW, ACK_ROW, ACK_ROW };

#include "protocol.pml"
#include "read.pml"

/* The source transactions whose changes each run adds to the counter. */
byte effects[RUN_COUNT];

hidden byte visible, applied;

inline clear_notifications(timestamp) {
	for (i : 0 .. SOURCE_COUNT - 1) {
		if
		:: commit_timestamp[i] <= timestamp -> notifications = notifications & ~BIT(i)
		:: else
		fi
	}
	skip
}

/* Sets result to the greatest timestamps[t] of any transaction t in set, or 0. */
#define FIND_NEWEST(set, timestamps, result) \
	result = 0; \
	EACH_TRANSACTION(i) { \
		result = (HAS(set, i) -> MAX(result, timestamps[i]) : result) \
	} \
	skip

#define RUN (_pid - TRANSACTION_COUNT)
#define SELF RUN_TRANSACTION(RUN)

active [RUN_COUNT] proctype run_observer() {
	byte claimed_timestamp, ack;

	/* A claim excludes no other run, since it may have expired. */
	d_step { notifications != 0 -> FIND_NEWEST(notifications, commit_timestamp, claimed_timestamp) }
	/* The runs are symmetric, so they are numbered in order of start timestamp. */
	d_step { RUN == 0 || start_timestamp[SELF - 1] != 0 -> allocate_timestamp(start_timestamp[SELF]) }
	d_step { check_locks(RUN, ACK_ROW, start_timestamp[SELF]) }
	d_step {
		awaited[RUN] == 0 ->
		read_versions(ACK_ROW, start_timestamp[SELF], visible);
		FIND_NEWEST(visible, start_timestamp, ack)
	}
	if
	:: d_step {
		claimed_timestamp < ack ->
		claimed_timestamp = 0;
#ifdef SKIP_CLEARS_TO_START
		clear_notifications(start_timestamp[SELF])
#else
		clear_notifications(ack)
#endif
	}
	:: d_step {
		claimed_timestamp >= ack ->
		claimed_timestamp = 0;
		check_locks(RUN, OBSERVED_ROW, start_timestamp[SELF])
	}
		/* The observer applies the difference from what the last run saw. */
		d_step {
			awaited[RUN] == 0 ->
			read_versions(OBSERVED_ROW, start_timestamp[SELF], visible);
			read_versions(OBSERVED_ROW, ack, applied);
			effects[RUN] = visible & ~applied;
			ack = 0;
			send_prewrites(SELF)
		}
		d_step {
#ifdef CLEAR_BEFORE_COMMIT
			phase[SELF] == COMMIT_SENT ->
#else
			outcome[SELF] == COMMITTED ->
#endif
#ifdef CLEAR_TO_COMMIT_TIMESTAMP
			clear_notifications(commit_timestamp[SELF])
#else
			clear_notifications(start_timestamp[SELF])
#endif
		}
	fi
}

active proctype start_sources() {
	do
	:: d_step { phase[0] == IDLE -> allocate_timestamp(start_timestamp[0]); send_prewrites(0) }
	:: d_step { phase[1] == IDLE -> allocate_timestamp(start_timestamp[1]); send_prewrites(1) }
	od
}

/* Sets applied to the effects of the runs that committed at or below timestamp. */
inline sum_effects(timestamp) {
	applied = 0;
	for (i : 0 .. RUN_COUNT - 1) {
		if
		:: outcome[RUN_TRANSACTION(i)] == COMMITTED && commit_timestamp[RUN_TRANSACTION(i)] <= timestamp ->
			REQUIRE(AT_MOST_ONCE, (applied & effects[i]) == 0);
			applied = applied | effects[i]
		:: else
		fi
	}
}

#ifdef WITH_WATERMARK
#include "stable.pml"
#include "watermark.pml"
#endif

active proctype check_invariants() {
	do
	:: d_step {
		oracle > 0 ->
		check_transactions();
		sum_effects(oracle);
		for (i : 0 .. SOURCE_COUNT - 1) {
			REQUIRE(NO_LOST_CHANGE, !HAS(version_rows[i], OBSERVED_ROW) || HAS(notifications | applied, i))
		}
#ifdef WITH_WATERMARK
		check_watermark();
#endif
		skip
	}
	od
}
