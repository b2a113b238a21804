/*
 * Three Raft replicas with asynchronous writes. A write of one may stall for any time, and its
 * process may end first. It restarts with a proof, and so takes part at once with what is durable.
 *
 * Its responses wait for the write, and its appends do not, as in internal/multiraft/group.go.
 */

#define REPLICA_COUNT 3
#define STALLED 0
#define MAX_TERM 3
#define MAX_LENGTH 2

/* An entry has its term, which Raft compares, and the run that proposed it, which Raft cannot see. */
#define ENTRY(r, index) log[(r) * MAX_LENGTH + (index)]
#define TERM_OF(entry) ((entry) / 2)
#define LENGTH(r) (ENTRY(r, 1) != 0 -> 2 : (ENTRY(r, 0) != 0 -> 1 : 0))
#define LAST_TERM(r) TERM_OF((ENTRY(r, 1) != 0 -> ENTRY(r, 1) : ENTRY(r, 0)))
#define POSITION(r) (LAST_TERM(r) * (MAX_LENGTH + 1) + LENGTH(r))
#define HAS_COMMITTED(r) ((committed[0] == 0 || committed[0] == ENTRY(r, 0)) && (committed[1] == 0 || committed[1] == ENTRY(r, 1)))
#define IS_MAJORITY(set) ((set) == 3 || (set) >= 5)

#define LOG_AGREEMENT 1

/* vote is the ID of a replica plus one, or zero. */
byte term[REPLICA_COUNT], vote[REPLICA_COUNT], log[REPLICA_COUNT * MAX_LENGTH];
bool is_candidate[REPLICA_COUNT], is_leader[REPLICA_COUNT];
/* These have a bit for each replica that has voted for a candidate, or stored the whole log of a leader. */
byte supporters[REPLICA_COUNT];
byte committed[MAX_LENGTH], committed_term;
byte durable_term, durable_vote, durable_log[MAX_LENGTH];
bit run_index;

#define IS_DURABLE(r) (r != STALLED || (durable_term == term[r] && durable_vote == vote[r] && \
	durable_log[0] == ENTRY(r, 0) && durable_log[1] == ENTRY(r, 1)))
#ifdef REQUEST_VOTES_BEFORE_WRITE
#define MAY_REQUEST_VOTES(r) true
#else
#define MAY_REQUEST_VOTES(r) IS_DURABLE(r)
#endif
#ifdef RESPOND_BEFORE_WRITE
#define MAY_RESPOND(r) true
#else
#define MAY_RESPOND(r) IS_DURABLE(r)
#endif

inline step_down(r) {
	is_leader[r] = false; is_candidate[r] = false; supporters[r] = 0
}

inline follow_term(r, new_term) {
	if
	:: new_term > term[r] -> term[r] = new_term; vote[r] = 0; step_down(r)
	:: else
	fi
}

/* An entry of the same term is kept, whatever its run. */
inline append_entries(r, p) {
	if
	:: ENTRY(p, 0) != 0 && TERM_OF(ENTRY(r, 0)) != TERM_OF(ENTRY(p, 0)) -> ENTRY(r, 0) = ENTRY(p, 0); ENTRY(r, 1) = ENTRY(p, 1)
	:: else ->
		if
		:: ENTRY(p, 1) != 0 && TERM_OF(ENTRY(r, 1)) != TERM_OF(ENTRY(p, 1)) -> ENTRY(r, 1) = ENTRY(p, 1)
		:: else
		fi
	fi
}

#define MATCHES(r, p) (TERM_OF(ENTRY(r, 0)) == TERM_OF(ENTRY(p, 0)) && TERM_OF(ENTRY(r, 1)) == TERM_OF(ENTRY(p, 1)))

/* The steps of replica r that involve the peer p. */
#define PEER_STEPS(r, p) \
	:: d_step { is_candidate[p] && MAY_REQUEST_VOTES(p) && (term[p] > term[r] || (term[p] == term[r] && vote[r] == 0)) && \
			POSITION(p) >= POSITION(r) -> \
		follow_term(r, term[p]); vote[r] = (p) + 1 } \
	:: d_step { is_leader[p] && term[p] >= term[r] -> follow_term(r, term[p]); step_down(r); append_entries(r, p) } \
	RESPONSE_STEP(r, p)

#define RESPONSE_STEP(r, p) \
	:: d_step { term[r] == term[p] && MAY_RESPOND(r) && ((is_candidate[p] && vote[r] == (p) + 1) || (is_leader[p] && MATCHES(r, p))) -> \
		supporters[p] = supporters[p] | (1 << (r)) }

active [REPLICA_COUNT] proctype replica() {
	do
	:: d_step { term[_pid] < MAX_TERM -> follow_term(_pid, term[_pid] + 1); vote[_pid] = _pid + 1; is_candidate[_pid] = true }
	:: d_step { is_candidate[_pid] && IS_MAJORITY(supporters[_pid]) ->
		assert(term[_pid] < committed_term || HAS_COMMITTED(_pid));
		step_down(_pid); is_leader[_pid] = true }
	:: d_step { is_leader[_pid] && LENGTH(_pid) < MAX_LENGTH ->
		supporters[_pid] = 0; ENTRY(_pid, LENGTH(_pid)) = term[_pid] * 2 + (_pid == STALLED -> run_index : 0) }
	:: d_step { is_leader[_pid] && IS_MAJORITY(supporters[_pid]) && LAST_TERM(_pid) == term[_pid] && term[_pid] >= committed_term ->
		assert(HAS_COMMITTED(_pid));
		committed[0] = ENTRY(_pid, 0); committed[1] = ENTRY(_pid, 1); committed_term = term[_pid] }
	RESPONSE_STEP(_pid, _pid)
	PEER_STEPS(_pid, (_pid + 1) % REPLICA_COUNT)
	PEER_STEPS(_pid, (_pid + 2) % REPLICA_COUNT)
	od
}

active proctype disk() {
	do
	:: d_step { durable_term = term[STALLED]; durable_vote = vote[STALLED]; durable_log[0] = ENTRY(STALLED, 0); durable_log[1] = ENTRY(STALLED, 1) }
	:: d_step { run_index == 0 ->
		term[STALLED] = durable_term; vote[STALLED] = durable_vote; ENTRY(STALLED, 0) = durable_log[0]; ENTRY(STALLED, 1) = durable_log[1];
		step_down(STALLED); run_index = 1 }
	od
}
