/*
 * One node that is killed at any step and started again, on either of two machines, with
 * its log and its catalog each taken from the present directory or from an earlier copy.
 * It skips recovery by the rules of internal/multiraft/restart.
 *
 * A promise is a vote, an acknowledgement or a catalog write that peers rely on. Recovery
 * is one step here, which learns every promise: model_recovery.pml justifies that.
 *
 * The witnesses are the two other coordinators, of which a restart reaches only one. A
 * store has one witness, the coordinators' group, which is the case in which both agree.
 */

#define MAX_START_COUNT 3
#define MAX_PROMISE_COUNT 2

/* A node that takes part in Raft has each of its promises on disk, or has learned of it. */
#define NO_FORGOTTEN_PROMISE 1

/* A set of promises has one bit for each. The catalog's set also serves as its tail. */
typedef Directory { byte salt, segment, length, log_promises, catalog_promises };
typedef Record { byte salt, next_salt, length, catalog_promises, incarnation, learned; bool is_recovered };

Directory disk, copy;
Record records[2];
byte witnessed[2];
byte machine, start_count, promise_count, promised, unsent, swapped;
bool has_copy;

mtype = { STOPPED, COMPARED, ANNOUNCED, ROTATED, OPEN, RECOVERING, SERVING, SYNCED, RECORDED };
mtype phase = STOPPED;

#define record records[machine]

#ifdef COMPARE_SEGMENT_NUMBER
#define NEW_SALT (disk.segment + 1)
#else
#define NEW_SALT start_count
#endif

#ifdef IGNORE_LENGTH
#define HAS_LENGTH true
#else
#define HAS_LENGTH (disk.length >= record.length)
#endif
#define HAS_LOG (disk.salt != 0 && ((disk.salt == record.salt && HAS_LENGTH) || disk.salt == record.next_salt))

#ifdef IGNORE_CATALOG
#define HAS_CATALOG true
#else
#define HAS_CATALOG ((record.catalog_promises & ~disk.catalog_promises) == 0)
#endif

#ifdef IGNORE_WITNESS
#define CONFIRMS(w) true
#else
#define CONFIRMS(w) (witnessed[w] == record.incarnation)
#endif

#ifdef REGISTER_WITH_ONE_WITNESS
#define IS_REGISTERED (witnessed[0] == record.incarnation || witnessed[1] == record.incarnation)
#else
#define IS_REGISTERED (witnessed[0] == record.incarnation && witnessed[1] == record.incarnation)
#endif

/* start_count stands for a number above all that the witnesses hold. */
inline discard_record() {
	record.is_recovered = false; record.learned = 0; record.incarnation = start_count
}

inline record_tails() {
	record.salt = disk.salt; record.length = disk.length; record.catalog_promises = disk.catalog_promises;
#ifndef KEEP_NEXT_SALT
	record.next_salt = 0
#endif
}

inline swap(first, second) {
	swapped = first; first = second; second = swapped; swapped = 0
}

inline sync_promise(promises) {
	unsent = 1 << promise_count; promise_count++; promises = promises | unsent; phase = SYNCED
}

#define WITNESS_STEPS(w) \
	:: d_step { phase == OPEN -> \
		if \
		:: CONFIRMS(w) \
		:: else -> discard_record() \
		fi; \
		phase = (record.is_recovered -> SERVING : RECOVERING) } \
	:: d_step { phase == RECOVERING && witnessed[w] < record.incarnation -> witnessed[w] = record.incarnation }

active proctype node() {
	do
	/* The start: compare the tails, begin a new segment, ask a witness. */
	:: d_step { phase == STOPPED && start_count < MAX_START_COUNT ->
		start_count++;
		if
		:: HAS_LOG && HAS_CATALOG ->
#ifdef TRUST_UNRECOVERED_REPLICA
			record.is_recovered = true
#endif
		:: else ->
#ifdef KEEP_STATE_AFTER_MISMATCH
			record.incarnation = (record.incarnation == 0 -> start_count : record.incarnation)
#else
			discard_record()
#endif
		fi;
		record_tails(); phase = COMPARED }
	:: d_step { phase == COMPARED -> record.next_salt = NEW_SALT; phase = ANNOUNCED }
	:: d_step { phase == ANNOUNCED -> disk.salt = NEW_SALT; disk.segment++; disk.length = 0; phase = ROTATED }
	:: d_step { phase == ROTATED -> record_tails(); phase = OPEN }
	WITNESS_STEPS(0)
	WITNESS_STEPS(1)
	:: d_step { phase == RECOVERING && IS_REGISTERED -> record.is_recovered = true; record.learned = promised; phase = SERVING }

	/* A promise is synced, recorded and sent. A term or a vote lengthens the log as an entry does. */
	:: d_step { phase == SERVING -> assert((promised & ~(disk.log_promises | disk.catalog_promises | record.learned)) == 0) }
	:: d_step { phase == SERVING && promise_count < MAX_PROMISE_COUNT -> disk.length++; sync_promise(disk.log_promises) }
#ifdef RECORD_ONLY_ENTRIES
	:: d_step { phase == SERVING && promise_count < MAX_PROMISE_COUNT -> sync_promise(disk.log_promises) }
#endif
	:: d_step { phase == SERVING && promise_count < MAX_PROMISE_COUNT -> sync_promise(disk.catalog_promises) }
#ifdef SEND_BEFORE_RECORD
	:: d_step { phase == SYNCED -> promised = promised | unsent }
#endif
	:: d_step { phase == SYNCED -> record_tails(); phase = RECORDED }
	:: d_step { phase == RECORDED -> promised = promised | unsent; unsent = 0; phase = SERVING }

	/* The faults. A machine on which the node has not run is one that has lost its record. */
	:: d_step { phase != STOPPED ->
#ifdef FORGET_LEARNED_STATE
		record.learned = 0;
#endif
		unsent = 0; phase = STOPPED }
	:: d_step { !has_copy ->
		has_copy = true; copy.salt = disk.salt; copy.segment = disk.segment; copy.length = disk.length;
		copy.log_promises = disk.log_promises; copy.catalog_promises = disk.catalog_promises }
	:: d_step { phase == STOPPED && has_copy ->
		swap(disk.salt, copy.salt); swap(disk.segment, copy.segment); swap(disk.length, copy.length); swap(disk.log_promises, copy.log_promises) }
	:: d_step { phase == STOPPED && has_copy -> swap(disk.catalog_promises, copy.catalog_promises) }
	:: d_step { phase == STOPPED -> machine = 1 - machine }
#ifdef WRITABLE_RECORD
	/* Another user's write, or the restore of a VM snapshot with its memory. */
	:: d_step { phase == STOPPED -> record_tails() }
#endif
	od
}
