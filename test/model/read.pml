/* The two steps of a read: the lock check, and later the iterator. */

#define LOCK_BOUND(t, row) (row == STABLE_ROW -> stable_row_bound[t] : start_timestamp[t])

#ifdef READ_IGNORES_STABLE_LIMIT
#define SKIPS_LOCK_CHECK(row, timestamp) (row == STABLE_ROW && stable_timestamp > 0)
#else
#define SKIPS_LOCK_CHECK(row, timestamp) (row == STABLE_ROW && timestamp <= stable_timestamp)
#endif

/* The reader may continue once awaited[reader] is 0. It ignores later locks. */
inline check_locks(reader, row, timestamp) {
	read_row[reader] = row;
#ifndef NO_READER_WAIT
	EACH_TRANSACTION(i) {
		if
		:: !SKIPS_LOCK_CHECK(row, timestamp) && HAS(locked_rows[i], row) && LOCK_BOUND(i, row) < timestamp ->
			awaited[reader] = awaited[reader] | BIT(i)
		:: else
		fi
	}
#endif
	skip
}

/* Sets result to the transactions whose versions are visible at timestamp. */
inline read_versions(row, timestamp, result) {
	result = 0;
	EACH_TRANSACTION(i) {
		if
		:: HAS(version_rows[i], row) && commit_timestamp[i] <= timestamp -> result = result | BIT(i)
		:: else
		fi
	}
	skip
}
