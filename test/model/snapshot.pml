/*
 * Transactions that start at any time, and a reader of any row in READABLE_ROWS
 * at any timestamp that has been allocated.
 *
 * The read is compared with the outcomes in every later state, so a commit that
 * should have been visible fails the check whenever it happens. Every single-row
 * read thus equals one global snapshot, and so does any set of them.
 */

byte read_timestamp;
byte read_result;
bool has_read;

active proctype start_transactions() {
	do
	:: d_step { phase[0] == IDLE -> allocate_timestamp(start_timestamp[0]); send_prewrites(0) }
	:: d_step { phase[1] == IDLE -> allocate_timestamp(start_timestamp[1]); send_prewrites(1) }
	od
}

active proctype read_snapshot() {
	byte row;
	atomic {
		if
		:: HAS(READABLE_ROWS, 0) -> row = 0
		:: HAS(READABLE_ROWS, 1) -> row = 1
		:: HAS(READABLE_ROWS, 2) -> row = 2
		fi;
		do
		:: read_timestamp < oracle -> read_timestamp++
		:: break
		od;
#ifdef ITERATOR_BEFORE_LOCK_CHECK
		d_step { skip; read_versions(row, read_timestamp, read_result) }
	}
	/* Only the case without a lock, in which the iterator would be kept. */
	d_step { check_locks(0, row, read_timestamp); has_read = (awaited[0] == 0) }
#else
		d_step { check_locks(0, row, read_timestamp) }
	}
	d_step {
		awaited[0] == 0 ->
		read_versions(row, read_timestamp, read_result);
		has_read = true
	}
#endif
}

active proctype check_invariants() {
	do
	:: d_step {
		oracle > 0 ->
		check_transactions();
		EACH_TRANSACTION(i) {
			REQUIRE(SNAPSHOT_READ, !has_read || HAS(read_result, i) ==
				(HAS(WRITE_SET(i), read_row[0]) && outcome[i] == COMMITTED && commit_timestamp[i] <= read_timestamp))
		}
		skip
	}
	od
}
