/*
 * The leader of four coordinators resumes once from a snapshot of its memory, within its term, and
 * one follower restarts once. They follow the rules of internal/multiraft/continuity.
 *
 * The nonce of a round is the branch of the leader's run in which it began. One heartbeat and one
 * response can be delayed for any time, also across the resume, and delivered repeatedly.
 */

#ifndef FOLLOWER_COUNT
#define FOLLOWER_COUNT 3
#endif
#define FOLLOWER_QUORUM ((FOLLOWER_COUNT + 1) / 2)
#define MAX_ROUND 2

/* The forgotten branch and the resumed one do not both confirm a round of their own. */
#define ONE_BRANCH 1

#define BEFORE_SNAPSHOT 0
#define FORGOTTEN 1
#define RESUMED 2
#define NONCE(branch, round) ((round) <= snapshot_last -> BEFORE_SNAPSHOT : (branch))

/* The leader's memory. restart_round is zero until it has heard of the restart of follower 0. */
byte branch, last, confirmed, acknowledged[3], restart_round;
byte snapshot_last, snapshot_confirmed, snapshot_acknowledged[3], snapshot_restart_round;
byte accepted_round[3], accepted_nonce[3];
bool has_restarted, has_forgotten_response;
byte delayed_branch, delayed_last, delayed_confirmed;
byte delayed_round, delayed_nonce;
bool is_delayed_restarted;

#ifdef COMPARE_ONLY_ROUND_IDS
#define CONTAINS(b, l, c, round, nonce) ((round) < (l) || ((round) == (l) && NONCE(b, round) == (nonce)))
#else
#define CONTAINS(b, l, c, round, nonce) ((round) <= (c) || ((round) <= (l) && NONCE(b, round) == (nonce)))
#endif
#ifdef TRUST_RESTARTED_FOLLOWER
#define HAS_LOST_ROUNDS(f) false
#else
#define HAS_LOST_ROUNDS(f) (f == 0 && confirmed < restart_round)
#endif
#define IS_AHEAD(f) (acknowledged[f] > confirmed -> 1 : 0)

inline receive_heartbeat(f, b, l, c) {
	if
	:: l > c && CONTAINS(b, l, c, accepted_round[f], accepted_nonce[f]) -> accepted_round[f] = l; accepted_nonce[f] = NONCE(b, l)
	:: else
	fi
}

/* A response that would end the term is treated as lost. */
inline receive_response(f, round, nonce, is_restarted) {
	if
	:: CONTAINS(branch, last, confirmed, round, nonce) ->
		restart_round = (is_restarted && restart_round == 0 -> last + 1 : restart_round);
		acknowledged[f] = (!HAS_LOST_ROUNDS(f) && round > acknowledged[f] -> round : acknowledged[f])
	:: else
	fi
}

active [FOLLOWER_COUNT] proctype follower() {
	do
	:: d_step { receive_heartbeat(_pid, branch, last, confirmed) }
	:: d_step { receive_heartbeat(_pid, delayed_branch, delayed_last, delayed_confirmed) }
	:: d_step { receive_response(_pid, accepted_round[_pid], accepted_nonce[_pid], (_pid == 0 && has_restarted)) }
	od
}

active proctype leader() {
	do
	:: d_step { last < MAX_ROUND -> last++ }
	:: d_step { IS_AHEAD(0) + IS_AHEAD(1) + IS_AHEAD(2) >= FOLLOWER_QUORUM ->
		confirmed++;
		has_forgotten_response = has_forgotten_response || NONCE(branch, confirmed) == FORGOTTEN;
		assert(!has_forgotten_response || NONCE(branch, confirmed) != RESUMED) }
	:: d_step { branch == BEFORE_SNAPSHOT ->
		branch = FORGOTTEN; snapshot_last = last; snapshot_confirmed = confirmed; snapshot_restart_round = restart_round;
		snapshot_acknowledged[0] = acknowledged[0]; snapshot_acknowledged[1] = acknowledged[1]; snapshot_acknowledged[2] = acknowledged[2] }
	:: d_step { branch == FORGOTTEN ->
		branch = RESUMED; last = snapshot_last; confirmed = snapshot_confirmed; restart_round = snapshot_restart_round;
		acknowledged[0] = snapshot_acknowledged[0]; acknowledged[1] = snapshot_acknowledged[1]; acknowledged[2] = snapshot_acknowledged[2];
		snapshot_confirmed = 0; snapshot_restart_round = 0; snapshot_acknowledged[0] = 0; snapshot_acknowledged[1] = 0; snapshot_acknowledged[2] = 0 }
	:: d_step { !has_restarted -> has_restarted = true; accepted_round[0] = 0; accepted_nonce[0] = 0 }
	:: d_step { delayed_last == 0 && last > confirmed -> delayed_branch = branch; delayed_last = last; delayed_confirmed = confirmed }
	:: d_step { delayed_round == 0 && accepted_round[0] != 0 ->
		delayed_round = accepted_round[0]; delayed_nonce = accepted_nonce[0]; is_delayed_restarted = has_restarted }
	:: d_step { receive_response(0, delayed_round, delayed_nonce, is_delayed_restarted) }
	od
}
