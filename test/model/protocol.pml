/*
 * Prewrite, commit and resolution, shared by all models. Each d_step is one
 * row operation or one local step of a client.
 *
 * A request that has been sent stays deliverable forever, any number of times
 * including none. That covers delay, reordering, duplication and loss. No
 * process has to take another step, which covers a crash at every step.
 *
 * The including model defines, for at most four rows:
 *   TRANSACTION_COUNT
 *   PRIMARY(t), WRITE_SET(t)   a row, and a bit set of rows that contains it
 *   COUNTER_ROW                holds deltas; all other rows are cells
 *   OBSERVED_ROW               its commits write notifications
 *   STABLE_ROW                 its shard publishes a stable timestamp
 *   READER_COUNT
 */

#define NO_ROW 7
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define EACH_TRANSACTION(t) for (t : 0 .. TRANSACTION_COUNT - 1)

/* Properties. A mutant is checked against one, to show that it can fail. */
#define ATOMICITY        1
#define WRITE_ISOLATION  2
#define SNAPSHOT_READ    4
#define STABLE_IS_FINAL  8
#define STABLE_MONOTONIC 16
#define AT_MOST_ONCE     32
#define NO_LOST_CHANGE   64
#define WATERMARK        128
#ifndef CHECKED
#define CHECKED 255
#endif
#define REQUIRE(property, condition) assert((CHECKED & property) == 0 || (condition))

mtype = { IDLE, PREWRITING, COMMIT_SENT, ABANDONED, UNDECIDED, COMMITTED, ROLLED_BACK };

byte oracle;

/* State of the owner of each transaction. */
mtype phase[TRANSACTION_COUNT] = IDLE;
byte start_timestamp[TRANSACTION_COUNT];
byte commit_timestamp[TRANSACTION_COUNT];
byte acknowledged_rows[TRANSACTION_COUNT];

/* Requests to resolve secondaries, sent by the owner or by any resolver. */
bool roll_forward_sent[TRANSACTION_COUNT];
bool roll_back_sent[TRANSACTION_COUNT];

/* State of the stores. A version and a notification are keyed by commit timestamp. */
mtype outcome[TRANSACTION_COUNT] = UNDECIDED;
byte locked_rows[TRANSACTION_COUNT];
byte version_rows[TRANSACTION_COUNT];
byte notifications;                       /* bit set of transactions */
byte stable_timestamp;
byte stable_row_bound[TRANSACTION_COUNT]; /* bound of the lock on STABLE_ROW */

/* The row that each reader reads, and the transactions whose locks it awaits. */
byte read_row[READER_COUNT];
byte awaited[READER_COUNT];

/* Scratch variables, dead at the end of each d_step. */
hidden byte i, j, k, has_conflict;

inline allocate_timestamp(result) {
	oracle++;
	result = oracle
}

inline release_lock(t, row) {
	locked_rows[t] = locked_rows[t] & ~BIT(row);
	if
	:: row == STABLE_ROW -> stable_row_bound[t] = 0
	:: else
	fi;
	for (k : 0 .. READER_COUNT - 1) {
		if
		:: read_row[k] == row -> awaited[k] = awaited[k] & ~BIT(t)
		:: else
		fi
	}
}

inline commit_row(t, row, is_primary) {
	/* A delta that was locked again may be rewritten, which changes no answer. */
	REQUIRE(STABLE_IS_FINAL, row != STABLE_ROW || HAS(version_rows[t], row) || commit_timestamp[t] > stable_timestamp);
#ifdef DELTA_WITHOUT_COMMIT_KEY
	/* Under any other key, the rewrite is a second delta. */
	REQUIRE(ATOMICITY, !HAS(version_rows[t], row));
#endif
	version_rows[t] = version_rows[t] | BIT(row);
	if
#ifdef NO_NOTIFICATION_ON_ROLL_FORWARD
	:: row == OBSERVED_ROW && is_primary ->
#else
	:: row == OBSERVED_ROW ->
#endif
		notifications = notifications | BIT(t)
	:: else
	fi;
	release_lock(t, row)
}

inline prewrite_row(t, row) {
	has_conflict = false;
#ifndef NO_OUTCOME_CHECK_AT_PREWRITE
	has_conflict = (row == PRIMARY(t) && outcome[t] != UNDECIDED);
#endif
	EACH_TRANSACTION(i) {
		if
#ifndef NO_LOCK_CONFLICT_CHECK
		:: row != COUNTER_ROW && HAS(locked_rows[i], row) -> has_conflict = true
#endif
#ifndef NO_WRITE_CONFLICT_CHECK
		:: row != COUNTER_ROW && HAS(version_rows[i], row) && commit_timestamp[i] > start_timestamp[t] -> has_conflict = true
#endif
		:: else
		fi
	}
	if
	:: !has_conflict ->
		locked_rows[t] = locked_rows[t] | BIT(row);
		if
		:: phase[t] == PREWRITING -> acknowledged_rows[t] = acknowledged_rows[t] | BIT(row)
		:: else
		fi;
		if
#ifdef BOUND_IGNORES_STABLE
		:: row == STABLE_ROW -> stable_row_bound[t] = start_timestamp[t]
#else
		/* The least and the greatest value that the store's last timestamp can give. */
		:: row == STABLE_ROW -> stable_row_bound[t] = MAX(start_timestamp[t], stable_timestamp)
		:: row == STABLE_ROW -> stable_row_bound[t] = oracle
#endif
		:: else
		fi
	:: else
	fi
}

inline send_prewrites(t) {
#ifdef EARLY_COMMIT_TIMESTAMP
	allocate_timestamp(commit_timestamp[t]);
#endif
	phase[t] = PREWRITING
}

inline send_commit(t) {
#ifndef EARLY_COMMIT_TIMESTAMP
	allocate_timestamp(commit_timestamp[t]);
#endif
	acknowledged_rows[t] = 0;
	phase[t] = COMMIT_SENT
}

inline commit_primary(t) {
	outcome[t] = COMMITTED;
	commit_row(t, PRIMARY(t), true);
	roll_forward_sent[t] = true
}

inline roll_back_primary(t) {
	if
#ifdef NO_RECORD_FOR_MISSING_PRIMARY
	:: !HAS(locked_rows[t], PRIMARY(t))
#endif
	:: else -> outcome[t] = ROLLED_BACK
	fi;
	release_lock(t, PRIMARY(t));
	roll_back_sent[t] = true
}

#ifdef COMMIT_BEFORE_ALL_LOCKS
#define MAY_SEND_COMMIT(t) HAS(acknowledged_rows[t], PRIMARY(t))
#else
#define MAY_SEND_COMMIT(t) (acknowledged_rows[t] == WRITE_SET(t))
#endif

#ifdef OWNER_ROLLBACK_AFTER_COMMIT
#define MAY_ABANDON(t) (phase[t] == PREWRITING || phase[t] == COMMIT_SENT)
#else
#define MAY_ABANDON(t) (phase[t] == PREWRITING)
#endif

#ifdef NO_OUTCOME_CHECK_AT_COMMIT
#define MAY_COMMIT(t) (outcome[t] != COMMITTED)
#else
#define MAY_COMMIT(t) (outcome[t] == UNDECIDED)
#endif

#define IS_LOCKED_SECONDARY(t, row) (row != PRIMARY(t) && HAS(locked_rows[t], row))

/* Delivery of the requests to one row. Secondaries keep no rollback record. */
#define ROW_OPERATIONS(t, row) \
	:: d_step { phase[t] != IDLE && HAS(WRITE_SET(t) & ~locked_rows[t], row) -> prewrite_row(t, row); skip } \
	:: d_step { roll_forward_sent[t] && IS_LOCKED_SECONDARY(t, row) -> commit_row(t, row, false); skip } \
	:: d_step { roll_back_sent[t] && IS_LOCKED_SECONDARY(t, row) -> release_lock(t, row); skip }

/* Everything that can happen to the transaction _pid once its prewrites are sent. */
active [TRANSACTION_COUNT] proctype run_commit_protocol() {
	do
	ROW_OPERATIONS(_pid, 0)
	ROW_OPERATIONS(_pid, 1)
	ROW_OPERATIONS(_pid, 2)
	ROW_OPERATIONS(_pid, 3)
	:: d_step { phase[_pid] == PREWRITING && MAY_SEND_COMMIT(_pid) -> send_commit(_pid) }
	:: d_step { phase[_pid] == COMMIT_SENT && MAY_COMMIT(_pid) -> commit_primary(_pid) }
	/* The owner gives up, for any reason, and rolls back its secondaries directly. */
	:: d_step {
		MAY_ABANDON(_pid) ->
		phase[_pid] = ABANDONED;
		acknowledged_rows[_pid] = 0;
		roll_back_sent[_pid] = true
	}
	/* A resolver or the owner rolls back at the primary. The TTL may expire at any time. */
	:: d_step { phase[_pid] != IDLE && outcome[_pid] == UNDECIDED -> roll_back_primary(_pid) }
	od
}

inline check_transactions() {
	EACH_TRANSACTION(i) {
		/* Each row of a committed transaction is written or will be rolled forward. */
		REQUIRE(ATOMICITY, outcome[i] != COMMITTED || (!roll_back_sent[i] && (version_rows[i] | locked_rows[i]) == WRITE_SET(i)));
		REQUIRE(ATOMICITY, outcome[i] == COMMITTED || version_rows[i] == 0);
		/* Nothing would ever release a primary lock that outlives the decision. */
		REQUIRE(ATOMICITY, outcome[i] == UNDECIDED || !HAS(locked_rows[i], PRIMARY(i)));
		EACH_TRANSACTION(j) {
			REQUIRE(WRITE_ISOLATION, i == j || outcome[i] != COMMITTED || outcome[j] != COMMITTED ||
				(WRITE_SET(i) & WRITE_SET(j) & ~BIT(COUNTER_ROW)) == 0 ||
				commit_timestamp[i] < start_timestamp[j] || commit_timestamp[j] < start_timestamp[i])
		}
	}
	skip
}
