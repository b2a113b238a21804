/*
 * The recovery of model_recovery.pml, through changes of the membership. One replica restarts
 * once, on a copy of its disk from any earlier time, after the last change, which makes it
 * one of three voters. It recovers by the rules of internal/multiraft/membership_registry.go.
 *
 * Each entry but the last is the next change of a fixed sequence, and takes effect at a replica
 * that knows it to be committed. So a log is its length, and the term of its last entry, which
 * may be a leader's empty one. A replica outside a membership is a learner, or has been removed.
 */

#define RESTARTED 0
#define MAX_TERM 2
#define MAX_LENGTH 3

/* These have a bit for each voter of the membership after some entries. They differ while it is joint. */
#ifdef WITH_REPLACEMENT
#define REPLICA_COUNT 4
#define NEW_VOTERS(length) ((length) == 0 -> 7 : 13)
#ifdef WITHOUT_JOINT_MEMBERSHIP
#define OLD_VOTERS(length) NEW_VOTERS(length)
#else
#define OLD_VOTERS(length) ((length) <= 1 -> 7 : 13)
#endif
/* The first leader is fixed and the added replica never leads, which keeps the search small. */
#define MAY_CAMPAIGN(r) (term[r] == 0 -> (r) == 2 : (r) != 3)
#else
#define REPLICA_COUNT 3
#define NEW_VOTERS(length) ((length) == 0 -> 1 : ((length) == 1 -> 3 : 7))
#define OLD_VOTERS(length) NEW_VOTERS(length)
#define MAY_CAMPAIGN(r) true
#endif

#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define VOTERS(length) (OLD_VOTERS(length) | NEW_VOTERS(length))
#define HAS_MAJORITY(r, voters) (2 * COUNT(supporters[r] & voters) > COUNT(voters))
#define HAS_QUORUM(r) (HAS_MAJORITY(r, OLD_VOTERS(applied[r])) && HAS_MAJORITY(r, NEW_VOTERS(applied[r])))
#define POSITION(r) (last_term[r] * (MAX_LENGTH + 1) + length[r])

/* A term has one leader, which has every entry that an earlier term commits. */
#define LOG_AGREEMENT 1

byte term[REPLICA_COUNT], length[REPLICA_COUNT], last_term[REPLICA_COUNT], applied[REPLICA_COUNT];
bool has_voted[REPLICA_COUNT], is_candidate[REPLICA_COUNT], is_leader[REPLICA_COUNT], has_committed_in_term[REPLICA_COUNT];
/* These have a bit for each replica that has voted for a candidate, or stored the whole log of a leader. */
byte supporters[REPLICA_COUNT];
/* By term: the length that it has committed, and that of its winner's log plus one. */
byte committed[MAX_TERM + 1], won_length[MAX_TERM + 1];
byte registered, granted_term, index;

mtype = { RUNNING, RECOVERING, RECOVERED };
mtype phase = RUNNING;
byte copied_term, copied_length, copied_last_term, copied_applied;
bool copied_vote;
/* What the restarted replica has learned. replies has a bit for itself and each peer. */
byte replies, learned_term, learned_position, learned_applied;

#define IS_ACTIVE(r) (r != RESTARTED || phase != RECOVERING)
#define IS_CAUGHT_UP(r) (r != RESTARTED || POSITION(r) >= learned_position)
#define ADMITS_VOTE(r, candidate) (r != RESTARTED || (term[candidate] > learned_term && POSITION(candidate) >= learned_position))
#if defined(USE_BEFORE_REGISTRATION) || defined(WITHOUT_REGISTRY)
#define IS_REGISTERED(r) true
#else
#define IS_REGISTERED(r) (registered >= applied[r])
#endif
/*
 * A removed voter is not asked, and may hold a forgotten vote. The registry of commit_registry.go
 * gives each term to one candidate, and then lets an earlier term commit only what all voters have.
 */
#if defined(WITH_REPLACEMENT) && !defined(WITHOUT_REGISTRY) && !defined(WITHOUT_GRANTED_TERM)
#define GRANT(new_term) granted_term = new_term
#else
#define GRANT(new_term) skip
#endif
#define MAY_COMMIT(r) (granted_term <= term[r] || (supporters[r] & VOTERS(applied[r])) == VOTERS(applied[r]))
/* Coordinators have no registry, and ask every node. */
#if defined(WITHOUT_REGISTRY) && !defined(TRUST_OWN_MEMBERSHIP)
#define REQUIRED_REPLIES ((1 << REPLICA_COUNT) - 1)
#else
#define REQUIRED_REPLIES VOTERS(learned_applied)
#endif

inline raise(variable, value) {
	variable = (value > variable -> value : variable)
}

inline step_down(r) {
	is_leader[r] = false; is_candidate[r] = false; has_committed_in_term[r] = false; supporters[r] = 0
}

inline follow_term(r, new_term) {
	if
	:: new_term > term[r] -> term[r] = new_term; has_voted[r] = false; step_down(r)
	:: else
	fi
}

inline check_agreement() {
	for (index : 1 .. MAX_TERM - 1) {
		assert(won_length[index + 1] == 0 || won_length[index + 1] > committed[index])
	}
	index = 0
}

/* The steps of replica r that involve the peer p. */
#define PEER_STEPS(r, p) \
	:: d_step { is_candidate[p] && IS_REGISTERED(p) && IS_ACTIVE(r) && (term[p] > term[r] || (term[p] == term[r] && !has_voted[r])) && \
			(VOTERS(applied[p]) >> (r) & 1) && POSITION(p) >= POSITION(r) && ADMITS_VOTE(r, p) -> \
		follow_term(r, term[p]); has_voted[r] = true; supporters[p] = supporters[p] | (1 << (r)) } \
	:: d_step { is_leader[p] && IS_ACTIVE(r) && term[p] >= term[r] -> \
		follow_term(r, term[p]); step_down(r); length[r] = length[p]; last_term[r] = last_term[p]; raise(applied[r], applied[p]); \
		supporters[p] = supporters[p] | (1 << (r)) } \
	:: d_step { r == RESTARTED && phase == RECOVERING && (replies >> (p) & 1) == 0 -> \
		replies = replies | (1 << (p)); raise(learned_term, term[p]); raise(learned_position, POSITION(p)); raise(learned_applied, applied[p]) }

active [REPLICA_COUNT] proctype replica() {
	do
	:: d_step { IS_ACTIVE(_pid) && IS_CAUGHT_UP(_pid) && (VOTERS(applied[_pid]) >> _pid & 1) && MAY_CAMPAIGN(_pid) && term[_pid] < MAX_TERM &&
			term[_pid] >= granted_term ->
		follow_term(_pid, term[_pid] + 1); GRANT(term[_pid]); has_voted[_pid] = true; is_candidate[_pid] = true; supporters[_pid] = 1 << _pid }
#ifndef WITHOUT_REGISTRY
	:: d_step { is_candidate[_pid] || is_leader[_pid] -> raise(registered, applied[_pid]) }
#endif
	:: d_step { is_candidate[_pid] && HAS_QUORUM(_pid) ->
		assert(won_length[term[_pid]] == 0);
		won_length[term[_pid]] = length[_pid] + 1; check_agreement();
		is_candidate[_pid] = false; is_leader[_pid] = true; last_term[_pid] = term[_pid]; supporters[_pid] = 1 << _pid }
	:: d_step { has_committed_in_term[_pid] && applied[_pid] == length[_pid] && IS_REGISTERED(_pid) && length[_pid] < MAX_LENGTH ->
		length[_pid]++; supporters[_pid] = 1 << _pid }
	:: d_step { is_leader[_pid] && HAS_QUORUM(_pid) && MAY_COMMIT(_pid) ->
		committed[term[_pid]] = length[_pid]; check_agreement();
		applied[_pid] = length[_pid]; has_committed_in_term[_pid] = true;
		if
		:: (VOTERS(applied[_pid]) >> _pid & 1) == 0 -> step_down(_pid)
		:: else
		fi }
	PEER_STEPS(_pid, (_pid + 1) % REPLICA_COUNT)
	PEER_STEPS(_pid, (_pid + 2) % REPLICA_COUNT)
#if REPLICA_COUNT == 4
	PEER_STEPS(_pid, (_pid + 3) % REPLICA_COUNT)
#endif
	od
}

active proctype restart() {
	d_step {
		copied_term = term[RESTARTED]; copied_vote = has_voted[RESTARTED];
		copied_length = length[RESTARTED]; copied_last_term = last_term[RESTARTED]; copied_applied = applied[RESTARTED]
	};
	d_step { committed[1] >= 2 || committed[2] >= 2 ->
		term[RESTARTED] = copied_term; has_voted[RESTARTED] = copied_vote;
		length[RESTARTED] = copied_length; last_term[RESTARTED] = copied_last_term; applied[RESTARTED] = copied_applied;
		learned_applied = copied_applied; replies = 1 << RESTARTED;
		copied_term = 0; copied_vote = false; copied_length = 0; copied_last_term = 0; copied_applied = 0;
		step_down(RESTARTED); phase = RECOVERING
	};
#ifndef TRUST_OWN_MEMBERSHIP
	raise(learned_applied, registered);
#endif
	d_step { (replies & REQUIRED_REPLIES) == REQUIRED_REPLIES ->
		follow_term(RESTARTED, learned_term); phase = RECOVERED; replies = 0; learned_applied = 0 }
}
