/*
 * The conditional write, across one change of leader. Two writes set one cell, beside
 * one more process: WITH_TRANSACTION, WITH_READER or WITH_STABLE_ROUND.
 *
 * Leader 0 is deposed at any time and never learns of it, except that its proposals
 * and confirmations fail. A proposal that fails may have been committed. Whether a
 * write's value is the newer one is arbitrary.
 */

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define COMPARES_LATEST 1
#define FRESH_ANSWER    2
#define WRITE_ISOLATION 4
#define SNAPSHOT_READ   8
#define STABLE_IS_FINAL 16
#ifndef CHECKED
#define CHECKED 255
#endif
#define REQUIRE(property, condition) assert((CHECKED & property) == 0 || (condition))

/* The writers of the cell. Conditional writes are 1 and 2. */
#define NOBODY      0
#define TRANSACTION 3

byte oracle;
bit current_leader;
/* The writers whose versions the log has committed. */
byte committed;
byte commit_timestamp[4];
/* The memory of each leader. */
byte applied[2], holder[2], bound[2], last_commit[2], stable_timestamp[2];
byte answered_read_timestamp;
hidden byte i;

inline allocate_timestamp(timestamp) { oracle++; timestamp = oracle }

inline advance_stable(leader, timestamp, respects_writes) {
	if
	:: (holder[leader] == TRANSACTION || (holder[leader] != NOBODY && respects_writes)) && bound[leader] < timestamp ->
		stable_timestamp[leader] = MAX(stable_timestamp[leader], bound[leader])
	:: else -> stable_timestamp[leader] = MAX(stable_timestamp[leader], timestamp)
	fi
}

/* An entry that its own leader applies confirms that leader after timestamp was allocated. */
inline advance_stable_at_apply(leader, timestamp) {
#ifdef APPLY_IGNORES_WRITE_LOCK
	advance_stable(leader, timestamp, false)
#else
	advance_stable(leader, timestamp, true)
#endif
}

inline commit_version(writer) {
	REQUIRE(STABLE_IS_FINAL, commit_timestamp[writer] > MAX(stable_timestamp[0], stable_timestamp[1]));
	REQUIRE(SNAPSHOT_READ, commit_timestamp[writer] > answered_read_timestamp);
	committed = committed | BIT(writer)
}

inline apply_version(leader, writer) {
	applied[leader] = applied[leader] | BIT(writer);
	holder[leader] = NOBODY;
#ifndef WRITE_SKIPS_HISTORY
	last_commit[leader] = commit_timestamp[writer];
#endif
	advance_stable_at_apply(leader, commit_timestamp[writer])
}

#define WRITER (_pid + 1)

active [2] proctype write_conditionally() {
	bit leader;
	byte compared, committed_at_arrival;
	atomic { if :: leader = 0 :: leader = current_leader fi; committed_at_arrival = committed }
#if defined(TIMESTAMP_BEFORE_LOCK)
	d_step { allocate_timestamp(commit_timestamp[WRITER]) }
#elif defined(COMPARE_BEFORE_LOCK)
	compared = applied[leader];
#endif
	d_step {
#ifdef WRITE_IGNORES_TRANSACTION_LOCK
		holder[leader] == TRANSACTION ||
#endif
		holder[leader] == NOBODY -> holder[leader] = WRITER; bound[leader] = oracle
	}
#ifndef COMPARE_BEFORE_LOCK
	compared = applied[leader];
#endif
#ifndef TIMESTAMP_BEFORE_LOCK
	d_step { allocate_timestamp(commit_timestamp[WRITER]) }
#endif
	if
	:: holder[leader] = NOBODY; /* The stored value is not older. */
#ifndef ANSWER_WITHOUT_CONFIRMATION
		leader == current_leader;
#endif
		REQUIRE(FRESH_ANSWER, (committed_at_arrival & ~compared) == 0)
	:: d_step { leader == current_leader -> REQUIRE(COMPARES_LATEST, compared == committed); commit_version(WRITER) }
		if
		:: d_step { apply_version(leader, WRITER) }
#ifdef UNLOCK_AFTER_FAILED_PROPOSAL
		:: d_step { leader != current_leader -> holder[leader] = NOBODY }
#endif
		fi
	fi;
	skip;
	d_step { leader = 0; compared = 0; committed_at_arrival = 0 }
}

#ifdef WITH_TRANSACTION
/* Its lock and its commit go through the log, so only the current leader serves it. */
active proctype run_transaction() {
	byte start_timestamp;
	d_step { allocate_timestamp(start_timestamp) }
	d_step {
#ifndef PREWRITE_IGNORES_WRITE_LOCK
		holder[current_leader] == NOBODY &&
#endif
		last_commit[current_leader] < start_timestamp -> holder[current_leader] = TRANSACTION; bound[current_leader] = oracle
	}
	d_step { allocate_timestamp(commit_timestamp[TRANSACTION]) }
	d_step {
		for (i : 1 .. 2) {
			REQUIRE(WRITE_ISOLATION, !HAS(committed, i) || commit_timestamp[i] < start_timestamp)
		}
		commit_version(TRANSACTION);
		apply_version(current_leader, TRANSACTION);
		start_timestamp = 0
	}
}
#endif

#ifdef WITH_READER
active proctype read_cell() {
	bit leader;
	byte timestamp, awaited;
	atomic { allocate_timestamp(timestamp); if :: leader = 0 :: leader = current_leader fi }
	if
	:: timestamp <= stable_timestamp[leader]
	:: leader == current_leader;
#ifdef READER_IGNORES_WRITE_LOCK
		awaited = (bound[leader] < timestamp && holder[leader] == TRANSACTION -> TRANSACTION : NOBODY);
#else
		awaited = (bound[leader] < timestamp -> holder[leader] : NOBODY);
#endif
		awaited == NOBODY || holder[leader] != awaited
	fi;
	skip;
	d_step {
		for (i : 1 .. TRANSACTION) {
			REQUIRE(SNAPSHOT_READ, !HAS(committed, i) || commit_timestamp[i] > timestamp || HAS(applied[leader], i))
		}
		answered_read_timestamp = timestamp;
		leader = 0; timestamp = 0; awaited = NOBODY
	}
}
#endif

#ifdef WITH_STABLE_ROUND
/* A stable round, or a commit to another row, whose entry is then the confirmation. */
active proctype advance_stable_timestamp() {
	bit leader;
	byte timestamp;
	d_step { allocate_timestamp(timestamp) }
	leader = current_leader;
	if
	:: d_step { advance_stable(leader, timestamp, true); leader = 0; timestamp = 0 }
#ifdef ROUND_IGNORES_WRITE_LOCK
	:: d_step { advance_stable(leader, timestamp, false); leader = 0; timestamp = 0 }
#endif
	:: d_step { advance_stable_at_apply(leader, timestamp); leader = 0; timestamp = 0 }
	fi
}
#endif

/* A new leader has applied the whole log, which has no lock of a conditional write. */
active proctype elect_leader() {
	d_step {
		current_leader = 1;
		applied[1] = committed;
		for (i : 1 .. TRANSACTION) {
			last_commit[1] = (HAS(committed, i) -> MAX(last_commit[1], commit_timestamp[i]) : last_commit[1])
		}
		if
		:: holder[0] == TRANSACTION -> holder[1] = TRANSACTION; bound[1] = bound[0]
		:: else
		fi
	}
}
