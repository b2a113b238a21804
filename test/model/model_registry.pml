/*
 * Three replicas of a shard, and its record in the commit registry. Each replica in the bit set
 * ROLLED_BACK is copied once, at any time, and later returns to that copy: it either resumes with
 * its memory, as a leader too, or restarts on the disk alone and recovers.
 *
 * With WITH_UPGRADE, the run begins under the earlier rule, by which an entry that all voters
 * have is not registered. The upgrade restarts all replicas, and none resumes with its memory.
 *
 * With WITH_SEAL, a leader without a commit may seal the log, and the leader of the next term then
 * reads before its first commit.
 *
 * A vote or an acknowledgement is counted in a later step, or never, so it can be delayed across
 * the rollback of its sender. An entry counts as committed as soon as it is registered.
 */

#define REPLICA_COUNT 3
#define ALL_REPLICAS 7
#define MAX_LENGTH 2
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifdef WITH_UPGRADE
#define WITHOUT_RESUMPTION
#endif
#ifndef ROLLED_BACK
#define ROLLED_BACK ALL_REPLICAS
#endif

/*
 * An entry is twice its term, plus one if a resumed leader has appended it. A log is a number
 * with one digit for each entry, so it also stands for the checksum of its last entry.
 */
#if MAX_TERM > 3
#define BASE 14
#else
#define BASE 8
#endif
#define LENGTH(log) ((log) >= BASE -> 2 : ((log) > 0 -> 1 : 0))
#define LAST_TERM(log) ((log) % BASE / 2)
#define POSITION(log) (LAST_TERM(log) * BASE + LENGTH(log))
#define IS_PREFIX(prefix, log) ((prefix) == 0 || (prefix) == (log) || (prefix) == (log) / BASE)
#define DIFFERS_AT_END(first, second) ((first) != (second) && POSITION(first) == POSITION(second))
#define HAS_OTHER_ENTRY(log, other) (DIFFERS_AT_END(log, other) || DIFFERS_AT_END((log) / BASE, other))

/* Two committed logs never diverge, and a later leader has every committed entry. */
#define LOG_AGREEMENT 1
/* A confirmed read sees every committed entry. */
#define FRESH_READ 2
/* No two replicas win the same term. */
#define ELECTION_SAFETY 3
/* After a restart, a replica votes for no log that ends before a commit from before that restart. */
#define RECOVERED_VOTE 4

/* No later leader has an entry from before the seal that a read has missed. */
#define REPEATABLE_READ 5

#ifdef CHECKED
#define REQUIRE(property, condition) assert(property != CHECKED || (condition))
#else
#define REQUIRE(property, condition) assert(condition)
#endif

mtype = { FOLLOWER, CANDIDATE, LEADER, RECOVERING };

typedef Replica {
	/* The disk. */
	byte term, log;
	bool has_voted;
	/* The memory. peers is a bit set: of votes, of acknowledgements of acknowledged, or of recovery replies. */
	mtype role = FOLLOWER;
	byte peers, acknowledged;
	/* A leader's log at its last commit, or else before its term. */
	byte released;
	byte bound_term, bound_position
};

Replica replicas[REPLICA_COUNT], copies[REPLICA_COUNT];
byte copied_set, restored_set, resumed_set;

/* The record. */
byte granted_term, registered_log, sealed_term;
bool is_complete;

bool is_upgraded;
/* Only the properties read these. */
byte committed, winners[MAX_TERM + 1], committed_at_restart[REPLICA_COUNT];
/* The term and the log of the last read without a commit. */
byte read_term, read_log;

#define R replicas[_pid]
#define BIT(r) (1 << (r))
#define HAS_ALL_PEERS ((R.peers | BIT(_pid)) == ALL_REPLICAS)
#define HAS_COMMITTED_IN_TERM (R.role == LEADER && LAST_TERM(R.released) == R.term)
#define HAS_NEW_QUORUM (R.role == LEADER && LAST_TERM(R.acknowledged) == R.term && R.acknowledged != R.released)

#ifdef GRANT_TERM_TWICE
#define IS_TERM_FREE (R.term >= granted_term)
#else
#define IS_TERM_FREE (R.term > granted_term)
#endif
#ifdef IGNORE_SEAL
#define IS_EXCLUDED false
#else
#define IS_EXCLUDED (LAST_TERM(R.log) < sealed_term && LAST_TERM(R.log) >= LAST_TERM(registered_log) && LENGTH(R.log) > LENGTH(registered_log))
#endif
#ifdef IGNORE_CANDIDATE_POSITION
#define ADMITS_CANDIDATE IS_TERM_FREE
#else
#define ADMITS_CANDIDATE (IS_TERM_FREE && POSITION(R.log) >= POSITION(registered_log) && !IS_EXCLUDED)
#endif
#ifdef IGNORE_CANDIDATE_CHECKSUM
#define HAS_FORKED_LOG false
#else
#define HAS_FORKED_LOG HAS_OTHER_ENTRY(R.log, registered_log)
#endif

#if defined(ADMIT_EARLIER_TERM)
#define ADMITS_LEADER (POSITION(R.released) >= POSITION(registered_log))
#elif defined(IGNORE_PREVIOUS_POSITION)
#define ADMITS_LEADER (R.term >= granted_term)
#else
#define ADMITS_LEADER (R.term >= granted_term && POSITION(R.released) >= POSITION(registered_log))
#endif

#ifdef COMMIT_IF_UNANIMOUS
#define SKIPS_REGISTRATION HAS_ALL_PEERS
#else
#define SKIPS_REGISTRATION (HAS_ALL_PEERS && !is_upgraded)
#endif

/* The quorum that a read also needs is omitted: it guards only against a registry that is rolled back. */
#define HAS_REGISTERED_ENTRY (R.term >= granted_term && IS_PREFIX(registered_log, R.log))
#if defined(READ_IF_UNANIMOUS)
#define CONFIRMS_READ (ADMITS_LEADER || (replicas[0].term == R.term && replicas[1].term == R.term && replicas[2].term == R.term))
#elif defined(READ_BEFORE_REGISTERED_INDEX)
#define CONFIRMS_READ HAS_REGISTERED_ENTRY
#else
#define CONFIRMS_READ ADMITS_LEADER
#endif

#ifdef TRUST_INCOMPLETE_RECORD
#define IS_RECORD_SUFFICIENT true
#else
#define IS_RECORD_SUFFICIENT is_complete
#endif

inline raise(variable, value) {
	variable = (value > variable -> value : variable)
}

inline set_role(r, new_role) {
	replicas[r].role = new_role; replicas[r].peers = 0; replicas[r].acknowledged = 0; replicas[r].released = 0
}

inline follow_term(new_term) {
	if
	:: new_term > R.term -> R.term = new_term; R.has_voted = false; set_role(_pid, FOLLOWER)
	:: else
	fi
}

inline copy_replica(target, source) {
	target.term = source.term; target.log = source.log; target.has_voted = source.has_voted;
	target.role = source.role; target.peers = source.peers; target.acknowledged = source.acknowledged; target.released = source.released;
	target.bound_term = source.bound_term; target.bound_position = source.bound_position
}

hidden Replica empty_replica;

inline restore_copy() {
	copy_replica(R, copies[_pid]); copy_replica(copies[_pid], empty_replica); restored_set = restored_set | BIT(_pid)
}

inline commit_acknowledged() {
	REQUIRE(LOG_AGREEMENT, IS_PREFIX(committed, R.acknowledged) || IS_PREFIX(R.acknowledged, committed));
	R.released = R.acknowledged; raise(committed, R.acknowledged)
}

#define IS_COPIED ((copied_set & ~restored_set & BIT(_pid)) != 0)

/* The steps of a replica that involve its peer P, whose number is p. */
#define PEER_STEPS(P, p) \
	:: d_step { P.role == CANDIDATE && R.role != RECOVERING && (P.term > R.term || (P.term == R.term && !R.has_voted)) && \
			POSITION(P.log) >= POSITION(R.log) && P.term > R.bound_term && POSITION(P.log) >= R.bound_position -> \
		REQUIRE(RECOVERED_VOTE, POSITION(P.log) >= POSITION(committed_at_restart[_pid])); \
		follow_term(P.term); R.has_voted = true; P.peers = ALL_REPLICAS } \
	:: d_step { P.role == LEADER && R.role != RECOVERING && P.term >= R.term && LAST_TERM(P.log) == P.term && \
			!HAS_OTHER_ENTRY(R.log, P.log) && !HAS_OTHER_ENTRY(P.log, R.log) -> \
		follow_term(P.term); set_role(_pid, FOLLOWER); R.log = (IS_PREFIX(P.log, R.log) -> R.log : P.log); \
		P.peers = (P.acknowledged == P.log -> P.peers : 0) | BIT(_pid); P.acknowledged = P.log } \
	:: d_step { R.role == RECOVERING && !is_complete && (R.peers & BIT(p)) == 0 -> \
		R.peers = R.peers | BIT(p); raise(R.bound_term, P.term); raise(R.bound_position, POSITION(P.log)) }

active [REPLICA_COUNT] proctype replica() {
	granted_term > 0;
	do
	:: d_step { R.role != RECOVERING && POSITION(R.log) >= R.bound_position && R.term < MAX_TERM ->
		REQUIRE(RECOVERED_VOTE, POSITION(R.log) >= POSITION(committed_at_restart[_pid]));
		follow_term(R.term + 1); R.has_voted = true;
		if
		:: ADMITS_CANDIDATE ->
			granted_term = R.term; R.role = (HAS_FORKED_LOG -> FOLLOWER : CANDIDATE);
#ifdef COMPLETE_AFTER_CANDIDACY
			is_complete = is_upgraded
#endif
		:: else
		fi }
	:: d_step { R.role == CANDIDATE && R.peers != 0 ->
		REQUIRE(LOG_AGREEMENT, R.term <= LAST_TERM(committed) || IS_PREFIX(committed, R.log));
		REQUIRE(REPEATABLE_READ, R.term <= read_term || R.log == read_log || LAST_TERM(R.log) >= read_term);
		REQUIRE(ELECTION_SAFETY, (winners[R.term] & ~BIT(_pid)) == 0);
		winners[R.term] = BIT(_pid); set_role(_pid, LEADER); R.released = R.log }
	:: d_step { R.role == LEADER && LENGTH(R.log) < MAX_LENGTH -> R.log = R.log * BASE + 2 * R.term + (resumed_set >> _pid & 1) }
	:: d_step { HAS_NEW_QUORUM && ADMITS_LEADER ->
		granted_term = R.term; registered_log = R.acknowledged; sealed_term = 0; is_complete = is_upgraded; commit_acknowledged() }
	:: d_step { HAS_NEW_QUORUM && SKIPS_REGISTRATION -> commit_acknowledged() }
	:: d_step { HAS_COMMITTED_IN_TERM && CONFIRMS_READ -> REQUIRE(FRESH_READ, IS_PREFIX(committed, R.released)) }
#ifdef WITH_SEAL
	:: d_step { R.role == LEADER && !HAS_COMMITTED_IN_TERM && R.term < MAX_TERM && is_complete && LENGTH(registered_log) == 1 ->
		follow_term(R.term + 1);
		if
		:: IS_TERM_FREE -> granted_term = R.term; sealed_term = R.term
		:: else
		fi }
	:: d_step { R.role == FOLLOWER && R.term >= sealed_term && IS_EXCLUDED && IS_PREFIX(registered_log, R.log) -> R.log = registered_log * BASE + 2 * sealed_term }
	:: d_step { R.role == LEADER && sealed_term != 0 && R.term == sealed_term + 1 && ADMITS_LEADER ->
		REQUIRE(FRESH_READ, IS_PREFIX(committed, registered_log)); read_term = sealed_term; read_log = registered_log }
#endif

	:: d_step { (ROLLED_BACK & ~copied_set & BIT(_pid)) != 0 ->
#ifdef WITHOUT_RESUMPTION
		copies[_pid].term = R.term; copies[_pid].log = R.log; copies[_pid].has_voted = R.has_voted;
#else
		copy_replica(copies[_pid], R);
#endif
		copied_set = copied_set | BIT(_pid) }
#ifndef WITHOUT_RESUMPTION
	:: d_step { IS_COPIED -> restore_copy(); resumed_set = resumed_set | (R.role == FOLLOWER -> 0 : BIT(_pid)) }
#endif
#ifndef WITHOUT_RESTART
	:: d_step { IS_COPIED && is_upgraded ->
		restore_copy(); set_role(_pid, RECOVERING); R.bound_term = 0; R.bound_position = 0; committed_at_restart[_pid] = committed }
#endif
	:: d_step { R.role == RECOVERING && (IS_RECORD_SUFFICIENT || HAS_ALL_PEERS) ->
#ifndef IGNORE_REGISTERED_BOUNDS
		raise(R.bound_term, granted_term); raise(R.bound_position, POSITION(registered_log));
#endif
		set_role(_pid, FOLLOWER); follow_term(R.bound_term) }
	PEER_STEPS(replicas[(_pid + 1) % REPLICA_COUNT], (_pid + 1) % REPLICA_COUNT)
	PEER_STEPS(replicas[(_pid + 2) % REPLICA_COUNT], (_pid + 2) % REPLICA_COUNT)
	od
}

/* By symmetry, replica 0 has won the first term with the vote of replica 1. */
active proctype cluster() {
	d_step {
		replicas[0].term = 1; replicas[0].has_voted = true; replicas[0].role = LEADER;
		replicas[1].term = 1; replicas[1].has_voted = true;
		granted_term = 1; winners[1] = BIT(0);
#ifndef WITH_UPGRADE
		is_upgraded = true; is_complete = true
#endif
	};
	d_step { !is_upgraded -> is_upgraded = true; set_role(0, FOLLOWER); set_role(1, FOLLOWER); set_role(2, FOLLOWER) }
}
