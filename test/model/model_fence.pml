/*
 * REPLICA_COUNT coordinators, of which one restarts once on a copy of its disk from the initial
 * state. It recovers from a blocking set, by the rules of internal/multiraft/recovery/fence.go.
 *
 * Replica 0 leads term 1, and replicas 0 and 1 campaign. Any one leader appends one entry. A vote or
 * an acknowledgement stays with its receiver, which may complete its quorum after the restart.
 */

#ifndef REPLICA_COUNT
#define REPLICA_COUNT 5
#endif
#define RESTARTED 2
#define QUORUM (REPLICA_COUNT / 2 + 1)
#ifdef SMALLER_BLOCKING_SET
#define BLOCKING_COUNT (REPLICA_COUNT - QUORUM)
#else
#define BLOCKING_COUNT (REPLICA_COUNT - QUORUM + 1)
#endif
#define MAX_CAMPAIGN_COUNT 2
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

/* A term has one leader, and each leader after the term of a committed entry has that entry. */
#define LOG_AGREEMENT 1

byte term[REPLICA_COUNT] = 1;
bool has_voted[REPLICA_COUNT] = true, has_entry[REPLICA_COUNT];
/* votes and acknowledgements are sets of replicas, and won_terms is a set of terms. */
byte votes[2], acknowledgements, won_terms = 2, campaign_count;
bool is_leader[2] = { true, false };
/* entry_term is zero until the entry is appended. */
byte entry_term, last_term_without_entry;

mtype = { RUNNING, LEARNING_TERM, SPREADING_TERM, ENDING_TERM, RECOVERED };
mtype phase = RUNNING;
byte replies, fence_term, bound_term;
bool is_entry_in_bounds;

#define IS_ACTIVE(r) (r != RESTARTED || phase == RUNNING || phase == RECOVERED)
#define HAS_REACHED(r, t) (r < REPLICA_COUNT && IS_ACTIVE(r) && term[r % REPLICA_COUNT] >= t -> 1 : 0)
/* A pre-vote raises the term of its receiver to that of its sender. */
#define HAS_PRE_VOTES(t) (HAS_REACHED(0, t) + HAS_REACHED(1, t) + HAS_REACHED(2, t) + HAS_REACHED(3, t) + HAS_REACHED(4, t) >= QUORUM)
#define ADMITS_VOTE(r, p) (r != RESTARTED || (term[p] > bound_term && has_entry[p] >= is_entry_in_bounds))

inline follow_term(r, new_term) {
	if
	:: new_term > term[r] ->
		term[r] = new_term; has_voted[r] = false;
		if
		:: r < 2 -> votes[r % 2] = 0; is_leader[r % 2] = false
		:: else
		fi
	:: else
	fi
}

inline check_agreement() {
	assert(COUNT(acknowledgements) < QUORUM || last_term_without_entry <= entry_term)
}

/* The steps of replica r on a message of p. */
#define PEER_STEPS(r, p) \
	:: d_step { IS_ACTIVE(r) && term[p] > term[r] && campaign_count < MAX_CAMPAIGN_COUNT -> follow_term(r, term[p]) } \
	:: d_step { IS_ACTIVE(r) && votes[p] != 0 && (term[p] > term[r] || (term[p] == term[r] && !has_voted[r])) && \
			has_entry[p] >= has_entry[r] && ADMITS_VOTE(r, p) -> \
		follow_term(r, term[p]); has_voted[r] = true; votes[p] = votes[p] | 1 << r; \
		if \
		:: COUNT(votes[p]) >= QUORUM -> \
			assert((won_terms >> term[p] & 1) == 0); \
			won_terms = won_terms | 1 << term[p]; votes[p] = 0; is_leader[p] = true; \
			last_term_without_entry = (!has_entry[p] && term[p] > last_term_without_entry -> term[p] : last_term_without_entry); \
			check_agreement() \
		:: else \
		fi } \
	:: d_step { IS_ACTIVE(r) && is_leader[p] && term[p] >= term[r] && (entry_term == term[p] || (entry_term == 0 && r == p)) && \
			COUNT(acknowledgements) < QUORUM -> \
		follow_term(r, term[p]); entry_term = term[p]; has_entry[r] = true; acknowledgements = acknowledgements | 1 << r; check_agreement() }

active [REPLICA_COUNT] proctype replica() {
	do
	:: d_step { _pid < 2 && campaign_count < MAX_CAMPAIGN_COUNT && HAS_PRE_VOTES(term[_pid]) ->
		follow_term(_pid, term[_pid] + 1); has_voted[_pid] = true; votes[_pid] = 1 << _pid; campaign_count++ }
	PEER_STEPS(_pid, 0)
	PEER_STEPS(_pid, 1)
	:: d_step { _pid != RESTARTED && !IS_ACTIVE(RESTARTED) && (replies >> _pid & 1) == 0 && COUNT(replies) < BLOCKING_COUNT ->
#ifndef SKIP_FENCE
		follow_term(_pid, fence_term);
#endif
		replies = replies | 1 << _pid;
		bound_term = (term[_pid] > bound_term -> term[_pid] : bound_term);
#ifdef READ_POSITION_BEFORE_FENCE
		is_entry_in_bounds = is_entry_in_bounds || (phase == LEARNING_TERM && has_entry[_pid])
#else
		is_entry_in_bounds = is_entry_in_bounds || (phase == ENDING_TERM && has_entry[_pid])
#endif
	}
	od
}

active proctype restart() {
	d_step { term[RESTARTED] = 1; has_voted[RESTARTED] = true; has_entry[RESTARTED] = false; phase = LEARNING_TERM };
	d_step { COUNT(replies) == BLOCKING_COUNT -> replies = 0; fence_term = bound_term; phase = SPREADING_TERM };
	d_step { COUNT(replies) == BLOCKING_COUNT ->
#ifndef STAY_IN_TERM
		fence_term++; bound_term = (fence_term > bound_term -> fence_term : bound_term);
#endif
		replies = 0; phase = ENDING_TERM };
	d_step { COUNT(replies) == BLOCKING_COUNT -> replies = 0; fence_term = 0; follow_term(RESTARTED, bound_term); phase = RECOVERED }
}
