/*
 * Three Raft replicas, of which one restarts once, on a copy of its disk from any earlier
 * time. It recovers from both peers, without a registry, as in internal/multiraft/recovery.
 *
 * A vote or an acknowledgement takes effect at its receiver in a later step, or never,
 * so it can be delayed across the restart.
 */

#define REPLICA_COUNT 3
#define RESTARTED 1
#define MAX_TERM 3
#define MAX_LENGTH 2

/* An entry is its term, and a log is a number with one digit for each entry. */
#define BASE (MAX_TERM + 1)
#define LENGTH(log) ((log) >= BASE -> 2 : ((log) > 0 -> 1 : 0))
#define POSITION(log) ((log) % BASE * BASE + LENGTH(log))
#define IS_PREFIX(prefix, log) ((prefix) == 0 || (prefix) == (log) || (prefix) == (log) / BASE)

/* Two committed logs never diverge, and a later leader has every committed entry. */
#define LOG_AGREEMENT 1

byte term[REPLICA_COUNT], log[REPLICA_COUNT];
bool has_voted[REPLICA_COUNT], is_candidate[REPLICA_COUNT], has_second_vote[REPLICA_COUNT], is_leader[REPLICA_COUNT];
/* The longest log that a follower has acknowledged to each leader. */
byte acknowledged[REPLICA_COUNT];
byte committed, committed_term;

mtype = { RUNNING, COPIED, RECOVERING, RECOVERED };
mtype phase = RUNNING;
byte copied_term, copied_log;
bool copied_vote;

/* What the restarted replica has learned. replies has a bit for each peer. */
byte replies, learned_term, learned_position;
bool has_met_leader;

#define IS_ACTIVE(r) (r != RESTARTED || phase != RECOVERING)
#define IS_CAUGHT_UP(r) (r != RESTARTED || POSITION(log[r]) >= learned_position)
#ifdef IGNORE_BOUNDS
#define ADMITS_VOTE(r, candidate) true
#else
#define ADMITS_VOTE(r, candidate) (r != RESTARTED || (term[candidate] > learned_term && POSITION(log[candidate]) >= learned_position))
#endif
#ifdef TRUST_ANY_LEADER
#define HAS_ENOUGH_REPLIES (replies == 5 || has_met_leader)
#else
#define HAS_ENOUGH_REPLIES (replies == 5)
#endif

inline raise(variable, value) {
	variable = (value > variable -> value : variable)
}

inline step_down(r) {
	is_leader[r] = false; is_candidate[r] = false; has_second_vote[r] = false; acknowledged[r] = 0
}

inline follow_term(r, new_term) {
	if
	:: new_term > term[r] -> term[r] = new_term; has_voted[r] = false; step_down(r)
	:: else
	fi
}

/* The steps of replica r that involve the peer p. */
#define PEER_STEPS(r, p) \
	:: d_step { is_candidate[p] && IS_ACTIVE(r) && (term[p] > term[r] || (term[p] == term[r] && !has_voted[r])) && \
			POSITION(log[p]) >= POSITION(log[r]) && ADMITS_VOTE(r, p) -> \
		follow_term(r, term[p]); has_voted[r] = true; has_second_vote[p] = true } \
	:: d_step { is_leader[p] && IS_ACTIVE(r) && term[p] >= term[r] -> \
		follow_term(r, term[p]); step_down(r); \
		log[r] = (IS_PREFIX(log[p], log[r]) -> log[r] : log[p]); acknowledged[p] = log[p] } \
	:: d_step { r == RESTARTED && phase == RECOVERING && (replies & (1 << (p))) == 0 -> \
		replies = replies | (1 << (p)); has_met_leader = has_met_leader || is_leader[p]; \
		raise(learned_term, term[p]); raise(learned_position, POSITION(log[p])) }

active [REPLICA_COUNT] proctype replica() {
	do
	:: d_step { IS_ACTIVE(_pid) && IS_CAUGHT_UP(_pid) && term[_pid] < MAX_TERM ->
		follow_term(_pid, term[_pid] + 1); has_voted[_pid] = true; is_candidate[_pid] = true }
	:: d_step { is_candidate[_pid] && has_second_vote[_pid] ->
		assert(term[_pid] < committed_term || IS_PREFIX(committed, log[_pid]));
		step_down(_pid); is_leader[_pid] = true }
	:: d_step { is_leader[_pid] && LENGTH(log[_pid]) < MAX_LENGTH -> log[_pid] = log[_pid] * BASE + term[_pid] }
	:: d_step { is_leader[_pid] && acknowledged[_pid] % BASE == term[_pid] && !IS_PREFIX(acknowledged[_pid], committed) ->
		assert(IS_PREFIX(committed, acknowledged[_pid]));
		committed = acknowledged[_pid]; committed_term = term[_pid] }
	:: d_step { is_leader[_pid] -> step_down(_pid) }
	PEER_STEPS(_pid, (_pid + 1) % REPLICA_COUNT)
	PEER_STEPS(_pid, (_pid + 2) % REPLICA_COUNT)
	od
}

active proctype restart() {
	d_step { copied_term = term[RESTARTED]; copied_log = log[RESTARTED]; copied_vote = has_voted[RESTARTED]; phase = COPIED };
	d_step {
		term[RESTARTED] = copied_term; log[RESTARTED] = copied_log; has_voted[RESTARTED] = copied_vote;
		copied_term = 0; copied_log = 0; copied_vote = false;
		step_down(RESTARTED); phase = RECOVERING
	};
	d_step { HAS_ENOUGH_REPLIES ->
		follow_term(RESTARTED, learned_term); phase = RECOVERED;
		replies = 0; has_met_leader = false }
}
